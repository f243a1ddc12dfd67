package archive

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/state/patch"
)

// logged is all that a timeline's segments say of one entry.
type logged struct {
	// Point has the earliest time that any segment gives, or none.
	Point
	// byPrimary says that the entry's own primary has dated it, and so before any of its writes was acknowledged.
	byPrimary bool
	// isStamped says that the entry itself has that time.
	isStamped bool
	// endsCut says that the entry makes a new version, and isTombstone that no entry after it does.
	endsCut, isTombstone bool
}

func (e logged) isDated() bool { return !e.Time.IsZero() }

// storedLog merges segments, which may overlap, by the indexes of their entries. It reads each when it is first needed.
type storedLog struct {
	timeline Timeline
	segments []Segment
	// opened has those that have been read, each with its damage or nil.
	opened  map[Segment]error
	entries map[id.Index]logged
}

// errNoEntry reports an entry that no segment has.
var errNoEntry = errors.New("no segment has that entry")

func (t Timeline) logOf(segments []Segment) *storedLog {
	return &storedLog{t, segments, map[Segment]error{}, map[id.Index]logged{}}
}

// at fails with [ErrDamaged] only if no sound segment has the entry.
func (l *storedLog) at(ctx context.Context, index id.Index) (logged, error) {
	var damage error
	for _, s := range l.segments {
		if s.First > index {
			break
		} else if s.Last < index {
			continue
		}
		if err := l.open(ctx, s); errors.Is(err, ErrDamaged) {
			damage = err
		} else if err != nil {
			return logged{}, err
		}
	}
	if e, ok := l.entries[index]; ok {
		return e, nil
	}
	return logged{}, cmp.Or(damage, errNoEntry)
}

func (l *storedLog) open(ctx context.Context, s Segment) error {
	if damage, opened := l.opened[s]; opened {
		return damage
	}
	c, err := l.timeline.readSegment(ctx, s)
	l.opened[s] = err
	if err != nil {
		return err
	}
	for _, stored := range c.entries {
		e := l.entries[stored.Index]
		e.endsCut, e.isTombstone = classify(stored.Data)
		if p, ok := StampOf(stored); ok {
			e.Point, e.byPrimary, e.isStamped = p, true, true
		}
		l.entries[stored.Index] = e
	}
	lastTerm := c.entries[len(c.entries)-1].Term
	for _, p := range c.points {
		e := l.entries[p.Index]
		if e.isStamped {
			continue
		}
		if !e.isDated() || p.Time.Before(e.Time) {
			e.Point = p
		}
		e.byPrimary = e.byPrimary || c.entries[p.Index-s.First].Term == lastTerm
		l.entries[p.Index] = e
	}
	return nil
}

// StampOf returns the point that an entry's primary has put in it, if any.
func StampOf(stored group.Entry) (_ Point, ok bool) {
	e, err := entry.Decode(stored.Data)
	if err != nil || e.Stamp.UnixNano == 0 {
		return Point{}, false
	}
	return Point{stored.Index, e.Stamp.Version, e.Stamp.Release, time.Unix(0, e.Stamp.UnixNano), e.Moment.Quiet}, true
}

// IsTombstone reports whether the entry ends its group.
func IsTombstone(stored group.Entry) bool {
	_, isTombstone := classify(stored.Data)
	return isTombstone
}

// EndsCut reports whether the entry may make a new version.
func EndsCut(stored group.Entry) bool {
	endsCut, _ := classify(stored.Data)
	return endsCut
}

// classify counts an entry that it cannot read as a cut, since it may be one.
func classify(data []byte) (endsCut, isTombstone bool) {
	if data == nil {
		return false, false
	}
	e, err := entry.Decode(data)
	if err != nil || e.Kind != entry.Part {
		return err != nil, err == nil && e.Kind == entry.Tombstone
	}
	header, err := patch.Describe(e.Payload)
	return err != nil || header.Last, false
}

// seek returns the first point that fits, going from an entry by a step of 1 or -1. It returns none if the log breaks
// off first, or if the search would read too much.
func (l *storedLog) seek(ctx context.Context, from id.Index, step int64, fits func(logged) bool) (logged, error) {
	const maxSegments = 64
	limit := len(l.opened) + maxSegments
	for index := int64(from); len(l.opened) < limit; index += step {
		switch e, err := l.at(ctx, id.Index(index)); {
		case errors.Is(err, errNoEntry), errors.Is(err, ErrDamaged):
			return logged{}, nil
		case err != nil, e.isDated() && fits(e):
			return e, err
		}
	}
	return logged{}, nil
}
