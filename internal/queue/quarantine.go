package queue

// A site that misses a deletion goes on accepting writes, and a holder cannot tell those from earlier ones. So it keeps
// them until it hears the command itself, or an operator purges them.

import (
	"errors"

	"github.com/driftwell/driftwell/internal/id"
)

// unknownTenantMark replaces a [tenantMark] that was lost, and is no tenant's.
const unknownTenantMark = "?"

func (s Service) spares(service id.Service) bool {
	return s.Spares != nil && s.ShowsDeleted(service) && s.Spares(service)
}

// mayFollowDeletion reports whether a write in this state may have been accepted after its service's group had
// confirmed a deletion. Any other state is the ledger's word, and so is from before.
func (s State) mayFollowDeletion() bool { return s == Waiting || s == Orphaned }

// isQuarantined reports whether the backlog is only kept: nothing is delivered, copied, shown or erased. It ceases to
// be when its tenant uses the name again, and then sees its writes as [Orphaned].
func (b *backlog) isQuarantined(svc Service) bool {
	deleted, spared := svc.ShowsDeleted(b.service), svc.spares(b.service)
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.closed || len(b.entries) == 0:
		return false
	case !deleted: // A further holder would take a copy for that of the tenant who has the name now.
		return svc.ID.Incarnation > b.service.Incarnation && !b.mayShow(svc)
	case !svc.Deleted && b.mayShow(svc):
		return false
	}
	for e := range b.inOrder {
		if spared || e.state.mayFollowDeletion() {
			return true
		}
	}
	return false
}

// Leftover is what a node holds for an incarnation that was deleted, or whose name another tenant has.
type Leftover struct {
	Depth
	Deleted bool
}

// Leftovers returns what only [Queue.Purge] is sure to erase.
func (q *Queue) Leftovers() (map[id.Service]Leftover, error) {
	left := map[id.Service]Leftover{}
	for _, r := range q.asideLogs() {
		for _, service := range r.services {
			if r.isWhole && q.cfg.Service(service.Name).isGone(service) {
				left[service] = Leftover{Deleted: true}
			}
		}
	}
	for _, b := range q.all() {
		svc := q.cfg.Service(b.service.Name)
		if d, deleted := b.depth(), svc.ShowsDeleted(b.service); d.Bytes > 0 && (deleted || b.isQuarantined(svc)) {
			left[b.service] = Leftover{d, deleted}
		}
	}
	return left, q.known()
}

// Purge erases the writes of an incarnation, durably, if they are among the [Queue.Leftovers].
func (q *Queue) Purge(service id.Service) error {
	var aside error
	if q.cfg.Service(service.Name).isGone(service) { // This comes first, or its writes could be taken back from there.
		aside = q.purgeAside(service)
	}
	return errors.Join(aside, q.purgeBacklog(service))
}

func (q *Queue) purgeBacklog(service id.Service) error {
	b, svc := q.find(service), q.cfg.Service(service.Name)
	switch {
	case b == nil:
		return q.known()
	case svc.ShowsDeleted(service):
	case svc.Contested:
		return errors.New("its queued writes may still run, until an operator has chosen among the name's histories")
	case !b.isQuarantined(svc):
		return nil
	}
	return errors.Join(q.erase(b), b.wal.Sync())
}

func (q *Queue) erase(b *backlog) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.backlogs[b.service] != b {
		return nil
	}
	b.close()
	delete(q.backlogs, b.service)
	return q.wal.Remove(b.service.String())
}
