package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/id"
)

// maxForced bounds a record.
const maxForced = 4

// ForcedDeletion is a deletion that the service's members did not confirm. Some of them may have gone on serving.
type ForcedDeletion struct {
	Incarnation id.Incarnation `json:"incarnation"`
	// At is by the wall clock of the node that carried it out, so it is only ever a reason to keep a copy (I9).
	At time.Time `json:"at"`
	// Away are the nodes that it could not tell.
	Away []id.Node `json:"away"`
}

// DeleteDespite is [Catalog.Delete] for a service whose members may still be running at the nodes that are away, if any are.
// reported are the restarts that its group has told of, if it has confirmed the deletion.
func (c *Catalog) DeleteDespite(ctx context.Context, service id.Service, reported lineage.Restarts, away []id.Node) (Service, error) {
	return c.leaveTombstone(ctx, service, Ready, false, reported, away...)
}

// forcedWith returns the record's forced deletions, and the present one if any nodes are away.
func (s Service) forcedWith(away []id.Node) []ForcedDeletion {
	if len(away) == 0 {
		return s.Forced
	}
	kept := s.Forced[max(len(s.Forced)+1-maxForced, 0):]
	return append(slices.Clone(kept), ForcedDeletion{Incarnation: s.ID.Incarnation, At: time.Now().UTC(), Away: away})
}

// MissedDeletion returns when an incarnation was deleted, if that was by force, and while the node was away.
func (s Service) MissedDeletion(service id.Service, node id.Node) (at time.Time, missed bool) {
	for _, forced := range s.Forced {
		if service.Incarnation <= forced.Incarnation && slices.Contains(forced.Away, node) {
			return forced.At, true
		}
	}
	return time.Time{}, false
}
