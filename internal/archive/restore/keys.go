package restore

// The keys that ran after a moment are carried into the restored ledger, so that none of them runs again.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/spec"
)

// CarryLiveKeys takes them from the service's primary.
func (m *Moment) CarryLiveKeys(ctx context.Context, into *ledger.Ledger) error {
	return m.Operator.ReadFromPrimary(ctx, m.Name, operator.MethodKeys, m.Record.ID.String(), func(r io.Reader) error {
		return archive.Decompress(r, into.RollBack)
	})
}

// CarryKeys takes them from every service that has had the name since the moment: from the primary of one that answers,
// and otherwise from the archive. It takes all that it can, even if it fails.
func (m *Moment) CarryKeys(
	ctx context.Context, into *ledger.Ledger, progress func(operator.Progress),
) (failures error) {
	note := func(err error) { failures = errors.Join(failures, err) }
	// The moment's own service goes first, since an empty ledger takes on the first way of hashing that it meets.
	if !m.isServing(m.Plan.Timeline.Service) {
		lives, err := m.endedLives(ctx)
		note(err)
		for _, life := range lives {
			note(m.carryKeysOf(ctx, life, into, progress))
		}
		note(m.checkDeletions(ctx, slices.Concat(lives...)))
	}
	if m.Answers() {
		note(m.CarryLiveKeys(ctx, into))
		// Without an answer, all of the original's keys count as inherited.
		m.keysThrough, _ = m.Operator.CommittedVersion(ctx, m.Record.ID)
	}
	return failures
}

// Sources returns those of a new service that begins at the moment, once [Moment.CarryKeys] has been called.
func (m *Moment) Sources() catalog.Sources {
	if m.keysThrough == 0 {
		return m.Code.Sources
	}
	return m.Code.Sources.Parting(m.Record.ID.Incarnation, m.keysThrough)
}

// ContinuedBy returns another cluster's moment as the past of a service that this cluster has deleted. The result
// serves only for [Moment.CarryKeys].
func (m *Moment) ContinuedBy(deleted catalog.Service, in spec.Archive, secrets map[string]string) (*Moment, error) {
	here := *m
	own, err := m.Stores.Open(deleted.Tenant, in, secrets)
	here.Origin = &Origin{Restorer: m.Restorer, Name: m.Name, Record: deleted, Archive: own}
	here.Code.Tenant = deleted.Tenant
	return &here, err
}

// continues reports whether an incarnation is known to have the keys of an earlier one. Across a deletion nothing
// ensures that, even if both ledgers have one origin.
func (m *Moment) continues(later, earlier id.Service) bool {
	return archive.OwnerOf(m.Record).Continues(later.Incarnation, earlier.Incarnation)
}

func (m *Moment) isServing(earlier id.Service) bool {
	return m.Answers() && m.continues(m.Record.ID, earlier)
}

// endedLives returns the timelines from the moment's on that no primary speaks for, oldest first. Those that continue
// each other make one life.
func (m *Moment) endedLives(ctx context.Context) (lives [][]archive.Timeline, _ error) {
	timelines, failures := m.timelinesSince(ctx)
	var previous id.Service
	for _, t := range slices.Backward(timelines) {
		if m.isServing(t.Service) {
			break
		}
		r, err := t.LastRelease(ctx)
		if failures = errors.Join(failures, err); err != nil || !m.sharesTenant(r) {
			continue
		}
		if len(lives) == 0 || !m.continues(t.Service, previous) {
			lives = append(lives, nil)
		}
		lives[len(lives)-1], previous = append(lives[len(lives)-1], t), t.Service
	}
	return lives, failures
}

// carryKeysOf takes them from the last cut of a life. Failing that, it takes what an earlier timeline has.
func (m *Moment) carryKeysOf(
	ctx context.Context, life []archive.Timeline, into *ledger.Ledger, progress func(operator.Progress),
) (failure error) {
	for _, t := range slices.Backward(life) {
		end, err := t.PlanEnd(ctx)
		if isMoment := t.Name == m.Plan.Timeline.Name && end.Version == m.Version; err == nil && !isMoment {
			err = m.carryKeysAt(ctx, end, into, progress)
		}
		if failure = cmp.Or(failure, err); err == nil {
			break
		}
	}
	return failure
}

func (m *Moment) carryKeysAt(
	ctx context.Context, end archive.Plan, into *ledger.Ledger, progress func(operator.Progress),
) error {
	last, err := m.Stage(m.Record.Tenant)
	if err != nil {
		return err
	}
	defer last.Discard()
	if err := end.Rebuild(ctx, last.Volume, Meter("reading the keys that ran later", end.Bytes, progress)); err != nil {
		return err
	}
	view := last.Volume.View()
	defer view.Close()
	r, w := io.Pipe()
	var writing sync.WaitGroup
	defer writing.Wait()
	defer func() { _ = r.Close() }() // which ends the writer
	writing.Go(func() { w.CloseWithError(ledger.WriteKeys(view, w)) })
	return into.RollBack(r)
}

// HasPredecessorsEnd reports whether the archive has all of the incarnation that the present one replaced.
func (o *Origin) HasPredecessorsEnd(ctx context.Context) bool {
	timelines, err := o.Archive.Timelines(ctx, o.Name)
	ancestors := o.Record.Ancestors
	if err != nil || len(ancestors) == 0 {
		return false
	}
	for _, t := range timelines {
		if t.Service.Incarnation == ancestors[len(ancestors)-1] {
			end, err := t.PlanEnd(ctx)
			return err == nil && end.Retired
		}
	}
	return false
}
