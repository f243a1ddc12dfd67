package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// quietReach is how far a plan goes back for the sake of a cut at which no write was running.
const quietReach = 5 * time.Second

// Latest is later than every point.
var Latest = time.Unix(0, 1<<63-1)

// Plan says how to rebuild one point.
type Plan struct {
	Timeline Timeline
	Point
	// EndsAt is set if the timeline has no cut after the time that was asked for. It is the last entry that it has.
	EndsAt id.Index
	// IsNewest is set if the archive has no later timeline of the name.
	IsNewest bool
	// PassedOver counts the cuts that had committed by that time too, and at which a write was running.
	PassedOver uint64
	// Undated counts the cuts that follow, and may have committed by that time too, since nothing says when they did.
	Undated uint64
	// Bytes is how much must be fetched.
	Bytes int64

	steps []step
}

// step applies a snapshot, and then the entries that follow it.
type step struct {
	snapshot Snapshot
	segments []Segment
	through  id.Index
}

// Plan chooses the last cut that a name's service had committed at a time, whichever incarnation had the name then.
func (a Archive) Plan(ctx context.Context, name string, at time.Time) (Plan, error) {
	timelines, err := a.Timelines(ctx, name)
	if err != nil {
		return Plan{}, err
	}
	why := fmt.Errorf("%w: %s has nothing of %s under the key %s", ErrNotArchived, a.Store, name, a.Key.ID())
	isNewest := true
	for _, t := range timelines {
		snapshots, err := t.snapshots(ctx)
		if err != nil {
			return Plan{}, err
		} else if len(snapshots) == 0 {
			if numbers, err := t.releases(ctx); err != nil || len(numbers) > 0 {
				return Plan{}, cmp.Or(err, t.damaged(t.object("snapshots"), errNoBase))
			}
			continue // A first deploy that fails leaves an empty directory.
		}
		if anchor := lastBefore(snapshots, at, func(s Snapshot) int64 { return s.Time.UnixNano() }); anchor >= 0 {
			p, err := t.plan(ctx, snapshots, snapshots[anchor], at)
			p.IsNewest = isNewest
			return p, err
		}
		isNewest = false
		why = fmt.Errorf("%w, which begins at %s", ErrNotArchived, FormatTime(snapshots[0].Time))
	}
	return Plan{}, why
}

// PlanEnd chooses the timeline's last cut, whether or not it is quiet.
func (t Timeline) PlanEnd(ctx context.Context) (Plan, error) {
	snapshots, err := t.snapshots(ctx)
	if err != nil {
		return Plan{}, err
	} else if len(snapshots) == 0 {
		return Plan{}, t.damaged(t.object("snapshots"), errNoBase)
	}
	return t.plan(ctx, snapshots, snapshots[len(snapshots)-1], Latest)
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
func (t Timeline) plan(ctx context.Context, snapshots []Snapshot, anchor Snapshot, at time.Time) (Plan, error) {
	next := Snapshot{Point: Point{Index: endOfLog}}
	if i := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Index > anchor.Index }); i >= 0 {
		next = snapshots[i]
	}
	segments, err := t.segments(ctx, anchor.Index, next.Index)
	if err != nil {
		return Plan{}, err
	}
	chosen := lastBefore(segments, at, func(s Segment) int64 { return s.From })
	points, err := t.recentPoints(ctx, anchor.Point, segments[:chosen+1], at)
	if err != nil {
		return Plan{}, err
	}
	last := points[len(points)-1]
	p := Plan{Timeline: t, Point: last}

	// Only an unbroken log up to a later cut shows that nothing else had committed by then.
	linked, reach := chain(segments, last.Index)
	hasLaterCut := slices.ContainsFunc(linked, func(s Segment) bool { return time.Unix(0, s.To).After(at) })
	goesOn := next.Index != endOfLog || slices.ContainsFunc(segments, func(s Segment) bool { return s.Last > reach })
	switch {
	case hasLaterCut || reach >= next.Index || last.Time.Equal(at):
	case !goesOn:
		p.EndsAt = reach
	case lastOf(snapshots, Start, next.Index).Index == next.Index:
		return p, fmt.Errorf("%w, which has a gap from %s to %s; choose one of those times",
			ErrNotArchived, FormatTime(last.Time), FormatTime(next.Time))
	default:
		return p, fmt.Errorf("%w; the last moment before that is %s", t.lacks(reach+1), FormatTime(last.Time))
	}
	for _, earlier := range points {
		if earlier.Quiet && last.Time.Sub(earlier.Time) <= quietReach && !at.Equal(Latest) {
			p.Point, p.PassedOver = earlier, uint64(last.Version-earlier.Version)
		}
	}
	if p.Undated, err = t.undatedAfter(ctx, last, linked); err != nil {
		return p, err
	}
	return p, p.route(ctx, snapshots)
}

// undatedAfter counts the cuts between a point and the next. An archiver has no time for those that it had yet to apply
// when its node restarted or its copy was made, and forgets some while its store is down.
func (t Timeline) undatedAfter(ctx context.Context, last Point, following []Segment) (uint64, error) {
	for _, s := range following {
		if s.From == 0 {
			continue
		}
		c, err := t.readSegment(ctx, s)
		if errors.Is(err, ErrDamaged) { // The point does not need it.
			break
		} else if err != nil {
			return 0, err
		}
		if i := slices.IndexFunc(c.points, func(p Point) bool { return p.Index > last.Index }); i >= 0 {
			return uint64(max(c.points[i].Version-last.Version, 1) - 1), nil
		}
	}
	return 0, nil
}

func (t Timeline) lacks(entry id.Index) error {
	return t.damaged(t.object("segments"), fmt.Errorf("the segment with entry %d is missing", entry))
}

// recentPoints returns, in order, the last points at or before a time. They go back to a quiet one if that is within
// reach, but not beyond anchor. There is at least one.
func (t Timeline) recentPoints(ctx context.Context, anchor Point, segments []Segment, at time.Time) ([]Point, error) {
	var points []Point
	for _, s := range slices.Backward(segments) {
		if s.From == 0 {
			continue
		}
		c, err := t.readSegment(ctx, s)
		if err != nil {
			return nil, err
		}
		if len(points) == 0 {
			c.points = c.points[:1+lastBefore(c.points, at, func(p Point) int64 { return p.Time.UnixNano() })]
		}
		points = append(slices.DeleteFunc(c.points, func(p Point) bool {
			return p.Index <= anchor.Index || len(points) > 0 && p.Index >= points[0].Index
		}), points...)
		farEnough := len(points) > 0 && points[len(points)-1].Time.Sub(points[0].Time) > quietReach
		if farEnough || slices.ContainsFunc(points, func(p Point) bool { return p.Quiet }) {
			return points, nil
		}
	}
	return append([]Point{anchor}, points...), nil
}

// route finds the steps to the plan's point: from the last base, by each increment that leads on.
func (p *Plan) route(ctx context.Context, snapshots []Snapshot) error {
	base, start := lastOf(snapshots, Base, p.Index), lastOf(snapshots, Start, p.Index)
	if base.Kind == "" || base.Index < start.Index {
		return fmt.Errorf("%w: the base that it needs is missing, or its upload has not finished; "+
			"`driftwell archive list %s` shows which moments can be restored", ErrNotArchived, p.Timeline.Service.Name)
	}
	p.steps = []step{{snapshot: base, through: p.Index}}
	for _, s := range snapshots {
		if last := &p.steps[len(p.steps)-1]; s.Kind == Increment && s.From >= last.snapshot.Index && s.Index <= p.Index {
			last.through = s.From
			p.steps = append(p.steps, step{snapshot: s, through: p.Index})
		}
	}
	for i := range p.steps {
		s := &p.steps[i]
		segments, err := p.Timeline.segments(ctx, s.snapshot.Index, s.through)
		if err != nil {
			return err
		}
		var reach id.Index
		if s.segments, reach = chain(segments, s.snapshot.Index); reach < s.through {
			return p.Timeline.lacks(reach + 1)
		}
		p.Bytes += s.snapshot.Bytes
		for _, segment := range s.segments {
			p.Bytes += segment.Bytes
		}
	}
	return nil
}
