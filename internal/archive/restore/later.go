package restore

// A restore of a whole service also undoes the instances that were made after its moment.

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/spec"
)

// parallelLooks is how many instances' archives are looked into at once.
const parallelLooks = 16

// LaterKeys returns those that had no instance at a moment that has been filled, and whose archives go on after at.
func (m *Moment) LaterKeys(ctx context.Context, at time.Time) ([]string, error) {
	if then, err := spec.Parse("", []byte(m.Spec)); err != nil || m.Plan == nil || !then.OnlyListsInstances(m.Name) {
		return nil, err
	}
	byService, err := m.Archive.Instances(ctx)
	if err != nil {
		return nil, err
	}
	names, existed := byService[m.Name], slices.Sorted(slices.Values(m.Keys))
	keys := make([]string, len(names))
	looking, ctx := errgroup.WithContext(ctx)
	looking.SetLimit(parallelLooks)
	for i, name := range names {
		if _, found := slices.BinarySearch(existed, id.KeyOf(name)); found || spec.CheckTarget(name) != nil {
			continue
		}
		looking.Go(func() error {
			instance := &Origin{Name: name, Archive: m.Archive}
			first, err := instance.firstAfter(ctx, at, func(t id.Tenant) bool { return t == m.Code.Tenant })
			if first == nil && !errors.Is(err, archive.ErrDamaged) { // Damage is reported when the keys are carried.
				return err
			}
			keys[i] = id.KeyOf(name)
			return nil
		})
	}
	err = looking.Wait()
	return slices.DeleteFunc(keys, func(key string) bool { return key == "" }), err
}

// CarryKeysAfter is [Moment.CarryKeys] for a name that had no state at the time.
func (o *Origin) CarryKeysAfter(
	ctx context.Context, at time.Time, mayRead func(id.Tenant) bool, into *ledger.Ledger,
	progress func(operator.Progress),
) error {
	first, err := o.firstAfter(ctx, at, mayRead)
	if first == nil {
		return err
	}
	return errors.Join(err, first.CarryKeys(ctx, into, progress))
}

// firstAfter returns the beginning of the oldest timeline that has a state from after a time, or nil.
// The result serves only for [Moment.CarryKeys].
func (o *Origin) firstAfter(ctx context.Context, at time.Time, mayRead func(id.Tenant) bool) (first *Moment, _ error) {
	timelines, err := o.Archive.Timelines(ctx, o.Name)
	if err != nil {
		return nil, err
	}
	for _, t := range timelines {
		r, err := t.LastRelease(ctx)
		if err != nil {
			return first, err
		} else if r.Number == 0 || !mayRead(r.Tenant) {
			continue
		}
		switch end, err := t.PlanEnd(ctx); {
		case errors.Is(err, archive.ErrNoBase): // It ended before it had stored anything.
		case err != nil || !end.Time.After(at):
			return first, err
		default:
			first = &Moment{Origin: o, Code: r, Plan: &archive.Plan{Timeline: t}}
		}
	}
	return first, nil
}
