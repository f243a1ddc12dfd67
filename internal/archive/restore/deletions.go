package restore

// A deleted service's keys are read from the end of its archive. So a restore must know that this is the service's end.

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// checkDeletions fails if a service or an instance of the name has been deleted since the moment, and none of the
// timelines has its end. It may have left this store, or never have used it, or its deletion may have been forced.
func (m *Moment) checkDeletions(ctx context.Context, timelines []archive.Timeline) error {
	then, _ := spec.Parse("", []byte(m.Code.Spec)) // A spec that cannot be read fails the restore later.
	for _, ending := range m.deletions(timelines) {
		mayLackInstances := ending.Last.Version == 0 || ending.Last.InstancesUnarchived
		if then.OnlyListsInstances(m.Name) && mayLackInstances {
			return fmt.Errorf("%s may lack the last writes of the instances of %s before a deletion", m.Archive.Store, m.Name)
		}
		hasEnd := func(t archive.Timeline) bool {
			if t.Service.Incarnation != ending.Incarnation {
				return false
			}
			end, err := t.PlanEnd(ctx)
			return err == nil && (end.Retired || ending.Last.Version != 0 && end.Version >= ending.Last.Version)
		}
		if !slices.ContainsFunc(timelines, hasEnd) {
			return fmt.Errorf("%s lacks the last writes of %s before a deletion, or cannot show that it has them",
				m.Archive.Store, m.Name)
		}
	}
	return nil
}

// deletions returns the endings, since the moment, of the incarnations that are not known to have handed their keys on.
// The record of an instance goes with its service, so a timeline of this cluster may be all that tells of one.
func (m *Moment) deletions(timelines []archive.Timeline) []catalog.Ending {
	var endings []catalog.Ending
	if m.Record.Tenant == m.Code.Tenant {
		endings = slices.Clone(m.Record.Endings)
	}
	for _, t := range timelines {
		isOwn := m.Owner.Remembers(t) || archive.OwnerOf(m.Record).Remembers(t)
		if isOwn && m.Record.EndingOf(t.Service).Incarnation == 0 {
			endings = append(endings, catalog.Ending{Incarnation: t.Service.Incarnation})
		}
	}
	return slices.DeleteFunc(slices.CompactFunc(endings, isSameEnding), func(e catalog.Ending) bool {
		isBefore := e.Incarnation < m.Plan.Timeline.Service.Incarnation
		return isBefore || e.Unready || e.HandedOn || m.livesOn(e.Incarnation)
	})
}

func isSameEnding(a, b catalog.Ending) bool { return a.Incarnation == b.Incarnation }

// livesOn reports whether the incarnation is one of the service that has the name now.
func (m *Moment) livesOn(i id.Incarnation) bool {
	r := m.Record
	return r.State != catalog.Deleted && (i == r.ID.Incarnation || r.DeployedAs != 0 && i >= r.DeployedAs)
}
