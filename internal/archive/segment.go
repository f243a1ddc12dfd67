package archive

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// endOfLog is past every entry.
const endOfLog id.Index = math.MaxInt64

// Segment describes a run of committed entries. Its object's name says all of this.
type Segment struct {
	First, Last id.Index
	// From and To are the times of its first point and its last, in Unix nanoseconds. They are zero if it has none.
	From, To int64
	// Cost is for the next archiver: the work that it takes to rebuild the entry before First from the last base.
	Cost  int64
	Bytes int64
}

// The newest segment sorts first, so that one short listing finds the end of a timeline.
const segmentFormat = "%016x_%d_%d_%d_%d"

func (s Segment) name() string {
	return fmt.Sprintf(segmentFormat, ^uint64(s.First), uint64(s.Last), s.From, s.To, s.Cost)
}

func parseSegment(l backup.Listed) (Segment, bool) {
	s := Segment{Bytes: l.Bytes}
	_, err := fmt.Sscanf(l.Name, segmentFormat, &s.First, &s.Last, &s.From, &s.To, &s.Cost)
	s.First = ^s.First
	return s, err == nil && s.name() == l.Name && s.First <= s.Last && s.Last < endOfLog
}

// PutSegment stores consecutive entries, with the points among them. A plan takes the time of a point for that of its
// own primary if no later term follows in the segment.
func (t Timeline) PutSegment(ctx context.Context, entries []group.Entry, points []Point, cost int64) (Segment, error) {
	s := Segment{First: entries[0].Index, Last: entries[len(entries)-1].Index, Cost: cost}
	if len(points) > 0 {
		s.From, s.To = points[0].Time.UnixNano(), points[len(points)-1].Time.UnixNano()
	}
	var w wire.Writer
	w.Uint(uint64(len(points)))
	last := Point{Time: time.Unix(0, 0)}
	for _, p := range points {
		w.Uint(uint64(p.Index - last.Index))
		w.Uint(uint64(p.Version - last.Version))
		w.Int(p.Time.UnixNano() - last.Time.UnixNano())
		w.Uint(uint64(p.Release))
		w.Bool(p.Quiet)
		last = p
	}
	for _, e := range entries {
		w.Uint(uint64(e.Term))
		w.Bytes(e.Data)
	}
	var err error
	s.Bytes, err = t.put(ctx, t.object("segments", s.name()), w)
	return s, err
}

// content is what a segment holds.
type content struct {
	points  []Point
	entries []group.Entry
}

func (t Timeline) readSegment(ctx context.Context, s Segment) (c content, _ error) {
	name := t.object("segments", s.name())
	err := t.read(ctx, name, nil, func(r io.Reader) error {
		data, err := io.ReadAll(r)
		if err != nil {
			return err
		}
		if c, err = decodeSegment(s, data); err != nil {
			return t.damaged(name, err)
		}
		return nil
	})
	return c, err
}

func decodeSegment(s Segment, data []byte) (c content, _ error) {
	r, p := wire.NewReader(data), Point{Time: time.Unix(0, 0)}
	for range r.Count() {
		p.Index += id.Index(r.Uint())
		p.Version += id.Version(r.Uint())
		p.Time = time.Unix(0, p.Time.UnixNano()+r.Int())
		p.Release, p.Quiet = id.Release(r.Uint()), r.Bool()
		c.points = append(c.points, p)
	}
	for index := s.First; index <= s.Last && r.Err() == nil; index++ {
		e := group.Entry{Index: index, Term: id.Term(r.Uint())}
		if data := r.Bytes(); len(data) > 0 {
			e.Data = data
		}
		e.Mark = e.Position().Mark()
		c.entries = append(c.entries, e)
	}
	return c, r.Finish()
}

// Entry returns the stored entry of that index, or none if no segment has it.
func (t Timeline) Entry(ctx context.Context, index id.Index) (_ group.Entry, found bool, _ error) {
	segments, err := t.segments(ctx, index-1, index)
	if err != nil || len(segments) == 0 {
		return group.Entry{}, false, err
	}
	c, err := t.readSegment(ctx, segments[0])
	if err != nil {
		return group.Entry{}, false, err
	}
	return c.entries[index-segments[0].First], true, nil
}

// maxOverlaps is how many short segments a search passes, in case another archiver's longer one lies behind them.
const maxOverlaps = 64

// visitSegments shows the segments that begin at or before an entry, newest first, until see returns false.
func (t Timeline) visitSegments(ctx context.Context, through id.Index, see func(Segment) bool) error {
	return t.eachPage(ctx, through, func(page []Segment) (bool, error) {
		return !slices.ContainsFunc(page, func(s Segment) bool { return !see(s) }), nil
	})
}

// segments returns, oldest first, those that have any entry from one after the first index through the second.
func (t Timeline) segments(ctx context.Context, after, through id.Index) (found []Segment, _ error) {
	if after >= through {
		return nil, nil
	}
	passed := 0
	err := t.visitSegments(ctx, through, func(s Segment) bool {
		if s.Last > after {
			found = append(found, s)
		} else {
			passed++
		}
		return passed < maxOverlaps && len(found) <= maxHeld
	})
	if len(found) > maxHeld {
		return nil, errTooMany
	}
	slices.Reverse(found)
	return found, err
}

// chain returns those of some segments, which are oldest first, that go on from an entry without a break.
// It also returns the entry that they reach.
func chain(segments []Segment, after id.Index) (linked []Segment, reach id.Index) {
	for _, s := range segments {
		if s.First <= after+1 && s.Last > after {
			linked, after = append(linked, s), s.Last
		}
	}
	return linked, after
}
