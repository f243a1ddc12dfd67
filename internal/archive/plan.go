package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

// Latest is later than every point.
var Latest = time.Unix(0, 1<<63-1)

// Plan says how to rebuild one point.
type Plan struct {
	Timeline Timeline
	Point
	// EndsAt is set if nothing in the archive is known to come after the time that was asked for. It is the timeline's
	// last entry. Retired says that this is the group's tombstone. Otherwise the caller must prove that it is the last.
	EndsAt  id.Index
	Retired bool
	// IsEndConfirmed is for a caller that has had the timeline's primary say where it ends. That saves a whole listing.
	IsEndConfirmed bool
	// Proven is the last time, up to the one that was asked for, that needs no later entry as its proof.
	Proven time.Time
	// IsNewest is set if the archive has no later timeline of the name.
	IsNewest bool
	// Undated counts the cuts that follow, and may have committed by that time too, since nothing says when they did.
	Undated uint64
	// Bytes is how much must be fetched.
	Bytes int64

	steps []step
}

// step applies a snapshot, unless that is a start, and then the entries that follow it.
type step struct {
	timeline Timeline
	snapshot Snapshot
	segments []Segment
	through  id.Index
}

// Plan chooses the last cut that a name's service had committed at a time, whichever incarnation had the name then.
// With an [Unproven] error, it also returns the best plan that there is.
func (a Archive) Plan(ctx context.Context, name string, at time.Time) (Plan, error) {
	timelines, err := a.Timelines(ctx, name)
	if err != nil {
		return Plan{}, err
	}
	why := fmt.Errorf("%w: %s has nothing of %s under the key %s", ErrNotArchived, a.Store, name, a.Key.ID())
	var successor Timeline
	var resumed Snapshot
	for _, t := range timelines {
		snapshots, err := t.snapshots(ctx)
		if err != nil {
			return Plan{}, err
		} else if len(snapshots) == 0 {
			if err := t.checkEmpty(ctx); err != nil {
				return Plan{}, err
			}
			continue
		}
		if anchor := lastBefore(snapshots, at, func(s Snapshot) int64 { return s.Time.UnixNano() }); anchor >= 0 {
			p, err := t.plan(ctx, snapshots, anchor, at)
			p.IsNewest = successor.Name == ""
			if err == nil && p.EndsAt != 0 && !p.IsNewest {
				err = p.bridge(ctx, at, successor, resumed)
			}
			return p, err
		}
		successor, resumed = t, snapshots[0]
		why = fmt.Errorf("%w, which begins at %s", ErrNotArchived, FormatTime(snapshots[0].Time))
	}
	return Plan{}, why
}

// checkEmpty is for a timeline without snapshots. A first deploy that fails leaves one, and so does half a removal.
func (t Timeline) checkEmpty(ctx context.Context) error {
	records, err := t.records(ctx)
	if err != nil || records.isRemoved() {
		return err
	}
	if numbers, err := t.releases(ctx); err != nil || len(numbers) > 0 || slices.Contains(records, beginRecord) {
		return cmp.Or(err, t.damaged(t.object("snapshots"), ErrNoBase))
	}
	return nil
}

// WhyLater is the [Unproven.Why] for a time of an incarnation whose archive begins later, or is gone.
const WhyLater = "a later incarnation had the name, and its history of that time is missing"

// bridge judges a time between the end of the plan's timeline and the first snapshot of the next.
func (p *Plan) bridge(ctx context.Context, at time.Time, next Timeline, first Snapshot) error {
	began, err := next.Beginning(ctx)
	if err != nil {
		return err
	}
	switch hasRestarted := next.Service == p.Timeline.Service; {
	case began.Previous != "" && began.Previous != p.Timeline.Name:
		return &Unproven{WhyLater, p.Proven, first.Time}
	case hasRestarted && first.Version == p.Version:
		p.EndsAt = 0
	case hasRestarted && !p.Retired:
		return &Unproven{whyRestarted, p.Proven, first.Time}
	case hasRestarted:
	case p.Retired && at.Before(began.At):
		p.EndsAt = 0
	case catalog.DrawnBy(next.Service.Incarnation, at):
		return &Unproven{WhyLater, p.Proven, first.Time}
	}
	return nil
}

// PlanEnd chooses the timeline's last cut.
func (t Timeline) PlanEnd(ctx context.Context) (Plan, error) {
	snapshots, err := t.snapshots(ctx)
	if err != nil {
		return Plan{}, err
	} else if len(snapshots) == 0 {
		return Plan{}, t.damaged(t.object("snapshots"), ErrNoBase)
	}
	return t.plan(ctx, snapshots, len(snapshots)-1, Latest)
}

// lastBefore returns the place of the item whose time is nearest before at, or -1. A time of zero is none.
// The times need not be in order, so one clock that was wrong for a while hides no other moment.
func lastBefore[T any](items []T, at time.Time, unixNano func(T) int64) int {
	best := -1
	for i, item := range items {
		isBefore := unixNano(item) != 0 && !time.Unix(0, unixNano(item)).After(at)
		if isBefore && (best < 0 || unixNano(item) >= unixNano(items[best])) {
			best = i
		}
	}
	return best
}

// plan looks for the point between a snapshot and the next.
func (t Timeline) plan(ctx context.Context, snapshots []Snapshot, anchor int, at time.Time) (Plan, error) {
	p := Plan{Timeline: t}
	s, err := t.newSearch(ctx, snapshots, anchor, at)
	if err != nil {
		return p, err
	}
	doubt, err := s.walk(ctx, &p)
	for errors.Is(err, errReachedNext) {
		if err = s.passNext(ctx); err == nil {
			doubt, err = s.walk(ctx, &p)
		}
	}
	if storeAnswered := err == nil || errors.Is(err, ErrDamaged) || errors.Is(err, ErrNotArchived); storeAnswered &&
		s.isSettled() {
		doubt, err, p.EndsAt, p.Retired = "", nil, 0, false
	}
	if err == nil {
		err = s.lookBack(ctx, &p)
	}
	if err == nil {
		err = p.route(ctx, snapshots)
	}
	if err == nil && doubt != "" {
		err = s.explain(ctx, &p, doubt)
	}
	return p, err
}

func (t Timeline) lacks(entry id.Index) error {
	return t.damaged(t.object("segments"), fmt.Errorf("the segment with entry %d is missing", entry))
}

// stepsTo goes from the last base, by each increment that leads on. With no base, it uses the timeline before.
func (t Timeline) stepsTo(ctx context.Context, snapshots []Snapshot, through id.Index) (steps []step, _ error) {
	first := lastOf(snapshots, Base, through)
	if first.Kind == "" {
		previous, at, err := t.joinedTo(ctx)
		if err != nil || at == 0 || at > through {
			return nil, cmp.Or(err, t.lacksBase())
		}
		earlier, err := previous.snapshots(ctx)
		if err != nil {
			return nil, err
		}
		if steps, err = previous.stepsTo(ctx, earlier, at); err != nil {
			return nil, err
		}
		first = Snapshot{Point: Point{Index: at}, Kind: Start}
	}
	steps = append(steps, step{timeline: t, snapshot: first, through: through})
	for _, s := range snapshots {
		if last := &steps[len(steps)-1]; s.Kind == Increment && s.From >= last.snapshot.Index && s.Index <= through {
			last.through = s.From
			steps = append(steps, step{timeline: t, snapshot: s, through: through})
		}
	}
	return steps, nil
}

func (t Timeline) lacksBase() error {
	return fmt.Errorf("%w: the base that it needs is missing, or its upload has not finished; "+
		"`driftwell archive list %s` shows which moments can be restored", ErrNotArchived, t.Service.Name)
}

// route finds the steps to the plan's point, and their segments.
func (p *Plan) route(ctx context.Context, snapshots []Snapshot) (err error) {
	p.steps, err = p.Timeline.stepsTo(ctx, snapshots, p.Index)
	if err != nil {
		return err
	}
	held := 0
	for i := range p.steps {
		s := &p.steps[i]
		segments, err := s.timeline.segments(ctx, s.snapshot.Index, s.through)
		if err != nil {
			return err
		}
		var reach id.Index
		s.segments, reach = chain(segments, s.snapshot.Index)
		if reach < s.through {
			if lastOf(snapshots, Start, p.Index).Index > reach {
				return p.Timeline.lacksBase()
			}
			return s.timeline.lacks(reach + 1)
		}
		if held += len(s.segments); held > maxHeld {
			return errTooMany
		}
		p.Bytes += s.snapshot.Bytes
		for _, segment := range s.segments {
			p.Bytes += segment.Bytes
		}
	}
	return nil
}
