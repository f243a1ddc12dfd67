package archive

// A point is the state of a time only if something shows that the next version came after that time, or never.
// The absence of an object shows nothing. See journal/proving-a-restore.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// maxSkew is how far the clocks of two primaries may differ. Times that fall back by more prove nothing.
const maxSkew = time.Minute

// Unproven refuses a time at which the archive's best state may lack acknowledged writes. It is an [ErrNotArchived].
type Unproven struct {
	Why string
	// Before and After are the nearest times that the archive can prove. After may be zero.
	Before, After time.Time
}

func (u *Unproven) Error() string {
	nearest := "time that it can prove is " + FormatTime(u.Before)
	if !u.After.IsZero() {
		nearest = "times that it can prove are " + FormatTime(u.Before) + " and " + FormatTime(u.After)
	}
	return fmt.Sprintf("the archive may lack writes that were acknowledged by then, since %s; the nearest %s",
		u.Why, nearest)
}

func (*Unproven) Unwrap() error { return ErrNotArchived }

const (
	whyUndated    = "the next version has no time"
	whySecondHand = "the primary of that time did not store the next version itself"
	whyRestarted  = "the members restarted before they had stored every version"
	whyClock      = "a clock was set back after that"
)

var errReachedNext = errors.New("no later version precedes the next snapshot")

// search looks for the point of one time, between a snapshot and the next.
type search struct {
	*storedLog
	asked     time.Time
	snapshots []Snapshot
	anchor    Snapshot
	// next is at endOfLog if there is none.
	next Snapshot
	// last is the best point so far.
	last logged
}

func (t Timeline) newSearch(ctx context.Context, snapshots []Snapshot, anchor int, at time.Time) (*search, error) {
	for anchor+1 < len(snapshots) && followsBy(snapshots[anchor].Time, snapshots[anchor+1].Time, at) {
		anchor++
	}
	s := &search{asked: at, snapshots: snapshots, anchor: snapshots[anchor], next: snapshots[anchor]}
	s.storedLog, s.last = t.logOf(nil), logged{Point: s.anchor.Point, byPrimary: true}
	if err := s.passNext(ctx); err != nil {
		return nil, err
	}
	return s, s.leap(ctx)
}

// passNext widens the search to the following snapshot. The time of a snapshot is only when it was pinned, by a member
// that may have been deposed, so a cut after it in the log may be older.
func (s *search) passNext(ctx context.Context) (err error) {
	i := slices.IndexFunc(s.snapshots, func(later Snapshot) bool { return later.Index > s.next.Index })
	s.next = (Snapshot{Point: Point{Index: endOfLog}})
	if i >= 0 {
		s.next = s.snapshots[i]
	}
	s.segments, err = s.timeline.segments(ctx, s.anchor.Index, s.next.Index)
	return err
}

// followsBy reports whether the later of two points in the log had also come by the time that was asked for.
func followsBy(earlier, later, asked time.Time) bool {
	return asked.Equal(Latest) || !later.After(asked) && earlier.Sub(later) <= maxSkew
}

// leap goes to the point nearest before the time, in the segment that begins nearest before it.
func (s *search) leap(ctx context.Context) error {
	chosen := lastBefore(s.segments, s.asked, func(segment Segment) int64 { return segment.From })
	if chosen < 0 {
		return nil
	}
	segment := s.segments[chosen]
	for index := max(segment.First, s.anchor.Index+1); index <= min(segment.Last, s.next.Index); index++ {
		e, err := s.at(ctx, index)
		if err != nil {
			return err
		}
		if e.isDated() && !e.Time.After(s.asked) && !e.Time.Before(s.last.Time) {
			s.last = e
		}
	}
	return nil
}

// isExact reports that the time is the very one which a primary gave to the point. All later cuts came after that.
func (s *search) isExact() bool { return s.last.byPrimary && s.last.Time.Equal(s.asked) }

// isSettled reports that the point needs no later entry as its proof.
func (s *search) isSettled() bool {
	return s.isExact() || slices.ContainsFunc(s.snapshots, func(later Snapshot) bool {
		return later.Version == s.last.Version && later.Time.After(s.asked)
	})
}

// walk goes on through the log, until it comes to a later version or to the end, which it notes in the plan.
// It returns why the last point is not proven, if the log says so.
func (s *search) walk(ctx context.Context, p *Plan) (doubt string, _ error) {
	for index := s.last.Index + 1; index <= s.next.Index; index++ {
		e, err := s.at(ctx, index)
		goesOn := s.next.Index != endOfLog || len(s.segments) > 0 && s.segments[len(s.segments)-1].First > index
		switch {
		case errors.Is(err, errNoEntry) && !goesOn:
			p.EndsAt = index - 1
			return doubt, nil
		case errors.Is(err, errNoEntry) && lastOf(s.snapshots, Start, s.next.Index).Index == s.next.Index:
			return "", fmt.Errorf("%w, which has a gap from %s to %s; choose one of those times",
				ErrNotArchived, FormatTime(s.last.Time), FormatTime(s.next.Time))
		case errors.Is(err, errNoEntry):
			return "", fmt.Errorf("%w; the last moment before that is %s", s.timeline.lacks(index), FormatTime(s.last.Time))
		case errors.Is(err, ErrDamaged):
			return "", fmt.Errorf("%w; the last moment before that is %s", err, FormatTime(s.last.Time))
		case err != nil:
			return "", err
		case e.isTombstone:
			p.EndsAt, p.Retired = index, true
			return doubt, nil
		case !e.isDated() && !e.endsCut:
		case !e.isDated() && s.asked.Equal(Latest): // A later point would still do.
			doubt = whyUndated
		case !e.isDated():
			return whyUndated, nil
		case s.isExact() && !e.Time.Equal(s.asked):
			return "", nil
		case followsBy(s.last.Time, e.Time, s.asked):
			s.last, doubt = e, ""
		case !e.Time.After(s.asked):
			return whyClock, nil
		case e.byPrimary:
			return "", nil
		case e.endsCut:
			return whySecondHand, nil
		}
	}
	return "", errReachedNext
}

// explain refuses the last point.
func (s *search) explain(ctx context.Context, p *Plan, why string) error {
	following, err := s.seek(ctx, s.last.Index+1, 1, func(e logged) bool { return e.Version > s.last.Version })
	if err != nil {
		return err
	}
	if why == whyUndated {
		p.Undated = uint64(max(following.Version, s.last.Version+1) - s.last.Version)
		if following.endsCut {
			p.Undated--
		}
	}
	after, err := s.seek(ctx, s.last.Index+1, 1, func(e logged) bool { return e.byPrimary })
	if err != nil {
		return err
	} else if !after.isDated() {
		after.Time = s.next.Time
	}
	return &Unproven{why, p.Proven, after.Time}
}

// lookBack gives the plan the last point, and the time of the last that its own primary has dated.
func (s *search) lookBack(ctx context.Context, p *Plan) error {
	p.Point, p.Proven = s.last.Point, s.last.Time
	if s.last.byPrimary {
		return nil
	}
	e, err := s.seek(ctx, s.last.Index, -1, func(e logged) bool { return e.byPrimary })
	p.Proven = e.Time
	if e.Index <= s.anchor.Index {
		p.Proven = s.anchor.Time
	}
	return err
}
