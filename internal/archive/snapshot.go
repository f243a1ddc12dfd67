package archive

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Kind says what a [Snapshot] holds.
type Kind string

const (
	// Base is the whole volume.
	Base Kind = "base"
	// Increment is what has changed since an earlier entry.
	Increment Kind = "increment"
	// Start holds nothing. It says that segments begin here, anew or after a gap, and are of no use until a base follows.
	Start Kind = "start"
)

// Snapshot describes a volume at one point. Its object's name says all of this.
type Snapshot struct {
	Point
	Kind Kind
	// From is the entry that an increment extends.
	From     id.Index
	Bytes    int64
	Modified time.Time
}

const snapshotFormat = "%016x_%d_%d_%d_%d_%d_%s"

func (s Snapshot) name() string {
	quiet := 0
	if s.Quiet {
		quiet = 1
	}
	return fmt.Sprintf(snapshotFormat,
		uint64(s.Index), s.Time.UnixNano(), uint64(s.From), uint64(s.Version), uint64(s.Release), quiet, s.Kind)
}

func parseSnapshot(l backup.Listed) (Snapshot, bool) {
	s := Snapshot{Bytes: l.Bytes, Modified: l.Modified}
	var unixNano, quiet int64
	_, err := fmt.Sscanf(l.Name, snapshotFormat, &s.Index, &unixNano, &s.From, &s.Version, &s.Release, &quiet, &s.Kind)
	s.Time, s.Quiet = time.Unix(0, unixNano), quiet == 1
	known := s.Kind == Base || s.Kind == Increment || s.Kind == Start
	return s, err == nil && known && s.name() == l.Name
}

// snapshots returns them in the order of the log.
func (t Timeline) snapshots(ctx context.Context) ([]Snapshot, error) {
	return list(ctx, t.Archive, t.object("snapshots"), parseSnapshot)
}

func (t Timeline) snapshotObject(s Snapshot) string { return t.object("snapshots", s.name()) }

// PutStart stores a [Start].
func (t Timeline) PutStart(ctx context.Context, at Point) error {
	_, err := t.put(ctx, t.snapshotObject(Snapshot{Point: at, Kind: Start}), nil)
	return err
}

// SaveSnapshot stores a base or an increment, and returns its size. The object appears only once mayAppear is true.
func (t Timeline) SaveSnapshot(ctx context.Context, s Snapshot, l *volume.Leap, mayAppear func() bool) (int64, error) {
	const poll = 100 * time.Millisecond
	return t.save(ctx, t.snapshotObject(s), func(ctx context.Context, w io.Writer) error {
		if err := WriteLeap(w, l); err != nil {
			return err
		}
		for !mayAppear() && notify.Sleep(ctx, poll) {
			notify.Progress(ctx)()
		}
		return context.Cause(ctx)
	})
}

// End is what an archiver must know to go on with a timeline.
type End struct {
	// Through is the last entry that need not be stored. It is zero for a timeline that has not begun.
	Through id.Index
	// Cost is the last [Segment.Cost].
	Cost int64
	// BaseAt is the time of the last base. It is zero if there is none since the last start.
	BaseAt time.Time
	// BaseRelease is the release of the last base, or zero.
	BaseRelease id.Release
	// GapUntil is when the last gap ended, or zero if there has been none.
	GapUntil time.Time
	// First is the point of the first snapshot.
	First Point
	// Recorded is the last entry according to the record of the end, or zero.
	Recorded id.Index
	// IsRemoved says that the timeline's removal has begun.
	IsRemoved bool
}

// End takes three listings.
func (t Timeline) End(ctx context.Context) (end End, _ error) {
	snapshots, err := t.snapshots(ctx)
	if err != nil || len(snapshots) == 0 {
		return end, err
	}
	records, err := t.records(ctx)
	if err != nil {
		return end, err
	}
	end.Recorded, _ = records.last(ended)
	end.First, end.IsRemoved = snapshots[0].Point, records.isRemoved()
	base, start := lastOf(snapshots, Base, endOfLog), lastOf(snapshots, Start, endOfLog)
	end.BaseRelease = base.Release
	if base.Index >= start.Index {
		end.BaseAt = base.Time
	}
	if start.Index > 0 && lastOf(snapshots, Base, start.Index-1).Kind != "" {
		end.GapUntil = start.Time
	}
	// A later base may be ahead of the segments, which must still be stored.
	end.Through = max(start.Index, snapshots[0].Index)
	seen := 0
	err = t.visitSegments(ctx, endOfLog, func(s Segment) bool {
		seen++
		if seen == 1 && s.First > base.Index {
			end.Cost = s.Cost
		}
		end.Through = max(end.Through, s.Last)
		return seen < maxOverlaps
	})
	return end, err
}

// lastOf returns the last snapshot of a kind that is at or before an entry, or else the zero Snapshot.
func lastOf(snapshots []Snapshot, kind Kind, through id.Index) (last Snapshot) {
	for _, s := range snapshots {
		if s.Kind == kind && s.Index <= through {
			last = s
		}
	}
	return last
}
