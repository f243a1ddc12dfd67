package restore

// Which state a time names. The archive proves what it can, and the primary and the catalog speak for its end.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
)

// At chooses a moment in the archive. Without force, it refuses one that may lack a write acknowledged by then.
func (o *Origin) At(ctx context.Context, at time.Time, force bool) (*Moment, error) {
	return o.choose(ctx, o.Flush(ctx), at, force)
}

// Now is [Origin.At] for the archive's last version, whatever the clocks say. It also returns a time that names it.
func (o *Origin) Now(ctx context.Context, now time.Time, force bool) (*Moment, time.Time, error) {
	o.AcceptsLastStored = true
	flushed := o.Flush(ctx)
	end, err := o.Archive.Plan(ctx, o.Name, archive.Latest)
	if _, isUnproven := errors.AsType[*archive.Unproven](err); err != nil && (!isUnproven || !force) {
		return nil, now, err
	}
	// The very time of the last version would name it without any proof that it is the last.
	justAfter := end.Time.Add(time.Nanosecond)
	if now.Before(justAfter) {
		now = justAfter
	}
	isEnd := func(m *Moment) bool { return m.Plan.IsNewest && m.Version >= end.Version }
	m, err := o.choose(ctx, flushed, now, force)
	if err == nil && isEnd(m) || flushed.Timeline == "" {
		return m, now, err
	}
	// The primary's clock may be far behind that of the one before it.
	if m, err = o.choose(ctx, flushed, justAfter, force); err == nil && !isEnd(m) {
		return nil, now, fmt.Errorf("%w: its times are out of order; `driftwell archive renew %s` mends that",
			archive.ErrNotArchived, o.Name)
	}
	return m, justAfter, err
}

func (o *Origin) choose(ctx context.Context, flushed operator.Flushed, at time.Time, force bool) (*Moment, error) {
	plan, err := o.Archive.Plan(ctx, o.Name, at)
	if err == nil && plan.EndsAt != 0 {
		err = o.proveEnd(ctx, plan, flushed, at)
	}
	m := &Moment{Origin: o, Point: plan.Point, Plan: &plan, asked: at}
	m.MayBeShort = plan.EndsAt != 0 && !plan.Retired && plan.Timeline.Name != flushed.Timeline
	plan.IsEndConfirmed = err == nil && !m.MayBeShort
	m.Unproven, _ = errors.AsType[*archive.Unproven](err)
	if m.Unproven != nil && !force {
		return nil, fmt.Errorf("%w; `restore --force` takes the state of %s all the same%s",
			err, archive.FormatTime(plan.Time), m.otherRiskOfForce(ctx))
	} else if err != nil && m.Unproven == nil {
		return nil, err
	}
	m.Code, err = plan.Timeline.Release(ctx, plan.Release)
	if err != nil {
		return nil, err
	}
	m.latest, err = m.findLatest(ctx)
	if err != nil {
		return nil, err
	}
	return m, m.keepSafeguards()
}

// otherRiskOfForce returns the end of a refusal, so that whoever then uses force has been told all that it accepts.
func (m *Moment) otherRiskOfForce(ctx context.Context) string {
	var err error
	m.Code, err = m.Plan.Timeline.Release(ctx, m.Release)
	if err == nil {
		_, err = m.findLatest(ctx)
	}
	if err != nil || !m.MayBeOutdated {
		return ""
	}
	return ". Also, " + Outdated
}

// proveEnd is for a time after the last entry that a timeline has.
func (o *Origin) proveEnd(ctx context.Context, plan archive.Plan, flushed operator.Flushed, at time.Time) error {
	t, last := plan.Timeline, archive.FormatTime(plan.Proven)
	hasRestarted := flushed.Timeline != "" && flushed.Timeline != t.Name
	hadBegun := func(later id.Incarnation) bool { return later > t.Service.Incarnation && catalog.DrawnBy(later, at) }
	hasMovedOn := t.Service != o.Record.ID || hasRestarted
	switch ended := o.Record.EndingOf(t.Service).Last; {
	case plan.IsNewest && hasMovedOn && o.Record.State == catalog.Ready:
		return fmt.Errorf("%w, whose last is %s: %s", archive.ErrNotArchived, last,
			cmp.Or(flushed.Problem, "all that the service has stored since is missing"))
	case !o.Owner.Remembers(t) && !plan.Retired:
		return o.judgeLostEnd(ctx, plan)
	case o.Owner.Remembers(t) && slices.ContainsFunc(o.Owner.Served(), hadBegun):
		return &archive.Unproven{Why: archive.WhyLater, Before: plan.Proven}
	case plan.Retired:
		return nil
	case t.Service == o.Record.ID && flushed.Problem != "":
		return fmt.Errorf("%w, whose last is %s: %s", archive.ErrNotArchived, last, flushed.Problem)
	case ended.Version > plan.Version:
		why := fmt.Sprintf("it ends at version %d, and the service was deleted at version %d", plan.Version, ended.Version)
		return &archive.Unproven{Why: why, Before: plan.Proven}
	case t.Name != flushed.Timeline:
		return &archive.Unproven{Why: "the end of that history is missing, and no primary speaks for it", Before: plan.Proven}
	case plan.EndsAt < flushed.Through:
		return fmt.Errorf("%w: the segments after %s are missing", archive.ErrDamaged, last)
	}
	return nil
}

// judgeLostEnd is [Origin.proveEnd] for a cluster of which nothing else is left.
func (o *Origin) judgeLostEnd(ctx context.Context, plan archive.Plan) error {
	switch end, err := plan.Timeline.End(ctx); {
	case err != nil:
		return err
	case end.Recorded > plan.EndsAt:
		return &archive.Unproven{Why: "the store has lost the last segments of that history", Before: plan.Proven}
	case !o.AcceptsLastStored || !plan.IsNewest:
		return &archive.Unproven{Why: "its cluster may have gone on after it last stored anything", Before: plan.Proven}
	}
	return nil
}
