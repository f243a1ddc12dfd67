package restore

// A restore of a whole service also undoes the instances that were made after its moment.

import (
	"context"
	"errors"
	"maps"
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

// OtherKeys looks in the archive for those that the directory of a filled moment does not list. The unlisted had an
// instance all the same, which a census had yet to find. The later had none, and their archives go on after the moment.
func (m *Moment) OtherKeys(ctx context.Context) (unlisted, later []string, _ error) {
	if then, err := spec.Parse("", []byte(m.Spec)); err != nil || m.Plan == nil || !then.OnlyListsInstances(m.Name) {
		return nil, nil, err
	}
	byService, err := m.Archive.Instances(ctx)
	if err != nil {
		return nil, nil, err
	}
	names, existed := slices.Sorted(slices.Values(byService[m.Name])), slices.Sorted(slices.Values(m.Keys))
	maps.DeleteFunc(m.Owed, func(key string, _ time.Time) bool { // An erased one must not fail every later restore.
		_, isArchived := slices.BinarySearch(names, id.InstanceOf(m.Name, key))
		return !isArchived
	})
	unlisted, later = make([]string, len(names)), make([]string, len(names))
	looking, ctx := errgroup.WithContext(ctx)
	looking.SetLimit(parallelLooks)
	for i, name := range names {
		key := id.KeyOf(name)
		if _, found := slices.BinarySearch(existed, key); found || !m.Owed[key].IsZero() || spec.CheckTarget(name) != nil {
			continue
		}
		looking.Go(func() error {
			if missed, err := m.hasMissed(ctx, name); missed || err != nil {
				unlisted[i] = key
				return err
			}
			instance := &Origin{Name: name, Archive: m.Archive}
			first, err := instance.firstAfter(ctx, m.asked, func(t id.Tenant) bool { return t == m.Code.Tenant })
			if first == nil && !errors.Is(err, archive.ErrDamaged) { // Damage is reported when the keys are carried.
				return err
			}
			later[i] = key
			return nil
		})
	}
	err = looking.Wait()
	isNone := func(key string) bool { return key == "" }
	return slices.DeleteFunc(unlisted, isNone), slices.DeleteFunc(later, isNone), err
}

// hasMissed reports whether the moment's directory may lack rows, and an instance of its service had begun and not
// ended. If that state cannot be proved, the instance's own restore says so.
func (m *Moment) hasMissed(ctx context.Context, instance string) (bool, error) {
	if m.WholeIn == m.Plan.Timeline.Service.Incarnation {
		return false, nil
	}
	plan, err := m.Archive.Plan(ctx, instance, m.asked)
	switch _, isUnproven := errors.AsType[*archive.Unproven](err); {
	case isUnproven:
	case errors.Is(err, archive.ErrNotArchived) || errors.Is(err, archive.ErrDamaged):
		return false, nil
	case err != nil:
		return false, err
	}
	if isOwn := m.Since != 0 && plan.Timeline.Service.Incarnation > m.Since; plan.EndsAt != 0 && (plan.Retired || !isOwn) {
		return false, nil
	}
	code, err := plan.Timeline.Release(ctx, plan.Release)
	return code.Tenant == m.Code.Tenant, err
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
