package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/bootclock"
	"github.com/driftwell/driftwell/internal/id"
)

// maxForced bounds a record. It lasts for as long as the record shows the incarnation as deleted.
const maxForced = maxAncestors + 1

// ForcedDeletion is a deletion that the members of an incarnation, and of any before it, did not confirm. Some of them may have gone on serving.
type ForcedDeletion struct {
	Incarnation id.Incarnation `json:"incarnation"`
	// At is by the wall clock of the node that carried it out, and Instant by its boot clock. An earlier version leaves that out.
	At      time.Time         `json:"at"`
	Instant bootclock.Instant `json:"instant,omitzero"`
	// Away are the nodes that it could not tell.
	Away []id.Node `json:"away"`
}

// DeleteDespite is [Catalog.Delete] for a service whose members may still be running at the nodes that are away, if any are.
// reported is what its group has said, or nil if that has not confirmed the deletion.
func (c *Catalog) DeleteDespite(ctx context.Context, service id.Service, reported *Retired, now bootclock.Instant, away []id.Node) (Service, error) {
	forced := ForcedDeletion{At: time.Now().UTC(), Instant: now, Away: away}
	if reported == nil {
		forced.Incarnation, reported = service.Incarnation, &Retired{}
	}
	return c.leaveTombstone(ctx, service, Ready, false, *reported, forced)
}

// forcedWith returns the record's forced deletions, and the present one if any nodes are away. If that names no incarnation,
// the record's own has confirmed it. One from which the service was recovered never has, and its quorum may still be cut off.
func (s Service) forcedWith(present ForcedDeletion) []ForcedDeletion {
	if n := len(s.Ancestors); present.Incarnation == 0 && n > 0 && !s.ShowsDeleted(id.Service{Name: s.ID.Name, Incarnation: s.Ancestors[n-1]}) {
		present.Incarnation = s.Ancestors[n-1]
	}
	if len(present.Away) == 0 || present.Incarnation == 0 {
		return s.Forced
	}
	return append(slices.Clone(s.Forced[max(len(s.Forced)+1-maxForced, 0):]), present)
}

// MissedDeletion returns the deletion of an incarnation, if its members did not confirm that, and the node was away.
func (s Service) MissedDeletion(service id.Service, node id.Node) (_ ForcedDeletion, missed bool) {
	for _, forced := range s.Forced {
		if service.Incarnation <= forced.Incarnation && slices.Contains(forced.Away, node) {
			return forced, true
		}
	}
	return ForcedDeletion{}, false
}
