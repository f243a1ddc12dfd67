package catalog

// Once disks have been restored, two records of a name can each be the truth. One says that the service was deleted or
// recovered, and the other that it has restarted since, and perhaps taken writes. Nothing in them tells which of the
// two histories the operator wants, so the name is contested: nothing runs, and nothing is erased, until one is chosen.

import (
	"context"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// Contested reports whether the name has two histories: two unrelated services, or one that was ended in one history
// and lives in the other. Either may have acknowledged writes, and nothing tells which is the real one.
func (s Service) Contested() bool { return len(s.Rivals) > 0 }

// contests reports whether neither of two records of a name may replace the other.
func (s Service) contests(other Service) bool {
	bothReady := s.ID != other.ID && s.State == Ready && other.State == Ready
	return bothReady && !s.follows(other) && !other.follows(s) || s.disputes(other) || other.disputes(s)
}

// disputes reports whether s is of another history than the one whose end a record shows, and not merely older.
// A group that is restored commits a restart before any write, so one of the two has a restart that the other lacks.
func (s Service) disputes(other Service) bool {
	ending := other.EndingOf(s.ID)
	if s.State != Ready || ending.Incarnation == 0 || slices.Contains(other.Displaced, s.ID.Incarnation) {
		return false
	}
	if ending.Unready { // No one history both finishes a deploy and withdraws it. One that is abandoned gives way.
		return other.ShowsDeleted(s.ID)
	}
	wouldList := len(ending.Restarts) < maxEndingRestarts ||
		ending.RestartCount > 0 && s.Voting.Restarts.Count+maxEndingRestarts > ending.RestartCount
	return wouldList && !other.EndedAfter(s.ID, s.Voting.Lineage())
}

// hasLiveHead reports whether an incarnation is one of those between which an operator may choose.
func (s Service) hasLiveHead(service id.Service) bool {
	return s.Contested() && slices.ContainsFunc(s.heads(), func(head Service) bool { return head.Runs(service) })
}

// displacing returns s.Displaced with the incarnations of other heads, so that their records contest nothing.
// If s itself is known to have two histories, the operator's command ends both.
func (s Service) displacing(others ...Service) []id.Incarnation {
	displaced := slices.Clone(s.Displaced)
	for _, other := range others {
		displaced = slices.Concat(displaced, other.Displaced, other.Ancestors, []id.Incarnation{other.ID.Incarnation})
	}
	if s.Voting.Forked || len(others) > 0 {
		displaced = append(displaced, s.ID.Incarnation)
	}
	return displaced[max(len(displaced)-maxAncestors, 0):]
}

// ContestsDeletion reports whether the name is contested between one live service and its deletion.
func (s Service) ContestsDeletion() bool {
	return s.Contested() && !slices.ContainsFunc(s.Rivals, func(rival Service) bool { return rival.State != Deleted })
}

// ConfirmDeletion settles such a contest for the deletion. The tombstone is still of
// another history, so the nodes keep its copies for an operator, and erase none.
func (c *Catalog) ConfirmDeletion(ctx context.Context, service id.Service) (Service, error) {
	return c.apply(ctx, change{name: service.Name, needsOpen: true, edit: func(s *Service) error {
		if s.ID != service || !s.ContestsDeletion() {
			return errEnded(service)
		}
		heads := s.heads()
		*s = heads[1]
		// The live history has not confirmed it, whatever the tombstone says of its own.
		s.Forced = s.forcedWith(ForcedDeletion{Incarnation: service.Incarnation})
		s.Endings = slices.DeleteFunc(slices.Clone(s.Endings), func(e Ending) bool {
			return e.Incarnation == service.Incarnation && e.Unready
		})
		s.Displaced = s.displacing(slices.Delete(heads, 1, 2)...)
		return nil
	}})
}
