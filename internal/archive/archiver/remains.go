package archiver

// A restore in place goes on even if the store fails as the old group stops. That group's last entries are then only
// in its quarantined copies, from which they are stored later. See journal/stand-ins.md.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// ErrCannotArchive reports writes in a quarantined copy that no further try will store.
var ErrCannotArchive = errors.New("its last writes cannot be archived")

// Remains is the log of a member whose group has ended.
type Remains struct {
	Service id.Service
	// Committed is the last entry that is known to have committed.
	Committed id.Index
	// Scan shows all the log's entries in order. Some may be missing.
	Scan func(visit func(group.Entry) error) error
}

// StoreRemains adds the committed entries to their timeline. It returns nil only if the archive then has every write
// that the log may have acknowledged.
func StoreRemains(ctx context.Context, in archive.Archive, r Remains) error {
	timeline, end, err := lastTimeline(ctx, in, r.Service)
	if err != nil || end.IsRemoved {
		return err
	}
	last, isStored, err := timeline.Entry(ctx, end.Through)
	if err != nil {
		return err
	}
	if !isStored || !archive.IsTombstone(last) {
		latest, err := timeline.LastRelease(ctx)
		if err != nil {
			return err
		}
		w := &remainsWriter{ctx: ctx, Remains: r, timeline: timeline, End: end, last: last, release: latest.Number}
		if err := errors.Join(r.Scan(w.add), w.flush()); err != nil {
			return err
		}
	}
	if end.BaseAt.IsZero() {
		return fmt.Errorf("%w, since the archive has no base for them", ErrCannotArchive)
	}
	return nil
}

func lastTimeline(ctx context.Context, in archive.Archive, of id.Service) (archive.Timeline, archive.End, error) {
	timelines, err := in.Timelines(ctx, of.Name)
	if err != nil {
		return archive.Timeline{}, archive.End{}, err
	}
	for _, t := range timelines {
		if t.Service != of {
			continue
		}
		if end, err := t.End(ctx); err != nil || end.Through != 0 {
			return t, end, err
		}
	}
	return archive.Timeline{}, archive.End{}, fmt.Errorf("%w, since the archive has nothing of it", ErrCannotArchive)
}

// remainsWriter makes segments of the entries that follow a timeline's end.
type remainsWriter struct {
	Remains
	archive.End
	ctx      context.Context
	timeline archive.Timeline
	// last is the timeline's last entry, unless that is only in a snapshot. release is the last that it has.
	last    group.Entry
	release id.Release

	entries []group.Entry
	points  []archive.Point
	bytes   int
	// isOver is set once no later entry can matter.
	isOver bool
}

func (w *remainsWriter) add(e group.Entry) error {
	point, isStamped := archive.StampOf(e)
	differs := e.Index == w.last.Index && (e.Term != w.last.Term || !bytes.Equal(e.Data, w.last.Data))
	next := w.Through + 1 + id.Index(len(w.entries))
	switch {
	case w.isOver:
		return nil
	case differs && e.Index <= w.Committed:
		return fmt.Errorf("%w, since the archive has another history of it", ErrCannotArchive)
	case differs: // The log is that of a deposed leader, and no entry from here on has committed.
		w.isOver = true
		return nil
	case e.Index < next:
		return nil
	case e.Index > w.Committed && archive.EndsCut(e):
		return fmt.Errorf("%w, since nothing shows whether they have committed", ErrCannotArchive)
	case e.Index > w.Committed:
		return nil
	case e.Index > next:
		return fmt.Errorf("%w, since its log had moved on without the archive", ErrCannotArchive)
	case point.Release > w.release:
		return fmt.Errorf("%w, since the archive lacks their release", ErrCannotArchive)
	}
	w.entries, w.bytes, w.isOver = append(w.entries, e), w.bytes+len(e.Data), archive.IsTombstone(e)
	if isStamped {
		w.points = append(w.points, point)
	}
	if w.bytes >= segmentBytes {
		return w.flush()
	}
	return nil
}

func (w *remainsWriter) flush() error {
	entries, points := w.entries, w.points
	if len(entries) == 0 {
		return nil
	}
	w.entries, w.points, w.bytes = nil, nil, 0
	segment, err := w.timeline.PutSegment(w.ctx, entries, points, w.Cost)
	if err != nil {
		return err
	}
	w.Through = segment.Last
	if slices.ContainsFunc(entries, archive.IsTombstone) {
		return w.timeline.PutEnd(w.ctx, segment.Last)
	}
	return nil
}
