package catalog

// Members that were cut off through a recovery or a forced deletion serve until their mirror shows it. So nodes also
// offer each other the records that end an incarnation, which works while the catalog is down.

import "github.com/driftwell/driftwell/internal/id"

// Misses reports whether the mirror shows neither that an incarnation is ready, nor what became of it.
func (m *Mirror) Misses(service id.Service) bool {
	if record := m.record(service.Name); record != nil && record.ID == service && record.State == Ready {
		return false // saves unpacking
	}
	known, _ := m.Service(service.Name)
	return !known.Supersedes(service) || known.ID == service && known.Abandoned
}

// LearnEnding takes a peer's record if it stops the incarnation that this mirror shows, is the ready form of
// a deploy that the mirror had yet to see through, or follows the deletion that it shows.
func (c *Catalog) LearnEnding(s Service) error {
	known, listed := c.Service(s.ID.Name)
	both, _ := known.with(s)
	stops := known.Runs(known.ID) && !both.Runs(known.ID)
	finishesDeploy := known.State == Creating && known.ID == s.ID && s.State == Ready
	completes := finishesDeploy && both.State == Ready && !both.Contested()
	// Even one that does not run is taken, or another peer's earlier record would be.
	followsDeletion := known.State == Deleted && known.ID != s.ID && both.ID == s.ID && s.follows(known)
	if wanted := stops || completes || followsDeletion; !listed || !wanted {
		return nil
	}
	if both.Contested() && !s.Contested() && known.related(s) && (known.lacksAncestry() || s.lacksAncestry()) {
		return nil // one may well have come from the other
	}
	return c.Learn(s)
}
