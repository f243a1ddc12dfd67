package archive

// A timeline's records say what it ought to hold, so that any other absence is known to be damage.
// See journal/proving-a-restore.md.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/id"
)

// Beginning is the first record of a timeline.
type Beginning struct {
	Terms
	// First is the entry of its first snapshot.
	First id.Index `json:"first"`
	// Adopted is the last entry that it had by then, if it began without records.
	Adopted id.Index `json:"adopted,omitempty"`
	// Previous names its owner's last timeline before it, if the store had one.
	Previous string `json:"previous,omitempty"`
	// At is when its incarnation took the name over from that of Previous. It had answered no request by then.
	// It is zero if nothing says when that was.
	At time.Time `json:"at,omitzero"`
	// IsLate says that a later leader than the one of that time has begun the timeline, which may lack the first writes.
	IsLate bool `json:"is_late,omitempty"`
}

type recordKind string

// Each record is of one entry. Only a beginning has any content.
const (
	begun recordKind = "begin"
	// ended says that the timeline reaches that entry, and that its group has stopped or gone on in another timeline.
	ended recordKind = "end"
	// pruned is stored before anything that precedes the entry is removed. With the entry 0, that is only
	// [Beginning.Previous].
	pruned recordKind = "pruned"
	// joined says that [Beginning.Previous] has this history's log through the entry, and so can stand in for a base.
	joined recordKind = "joined"
	// resumed says that the service's spec kept the time before the entry out of this store.
	resumed recordKind = "resumed"
	// unserved says that the incarnation answered no request before the entry, so no gap lies before its base.
	unserved recordKind = "unserved"
)

type record struct {
	index id.Index
	kind  recordKind
}

const recordFormat = "%016x_%s"

func (r record) name() string { return fmt.Sprintf(recordFormat, uint64(r.index), r.kind) }

func parseRecord(l backup.Listed) (r record, ok bool) {
	_, err := fmt.Sscanf(l.Name, recordFormat, &r.index, &r.kind)
	return r, err == nil && r.name() == l.Name
}

// beginRecord has one name in every timeline, so that two leaders make only one.
var beginRecord = record{0, begun}

// records are those of one timeline, in the order of the log. One of cluster version 3 has none.
type records []record

func (t Timeline) records(ctx context.Context) (records, error) {
	return list(ctx, t.Archive, t.object("records"), parseRecord)
}

// last returns the greatest entry that a record of the kind is of.
func (all records) last(kind recordKind) (_ id.Index, found bool) {
	for _, r := range slices.Backward(all) {
		if r.kind == kind {
			return r.index, true
		}
	}
	return 0, false
}

// isRemoved reports that the removal of the whole timeline has begun.
func (all records) isRemoved() bool { return slices.Contains(all, record{endOfLog, pruned}) }

func (t Timeline) recordObject(r record) string { return t.object("records", r.name()) }

func (t Timeline) putRecord(ctx context.Context, r record, content []byte) error {
	_, err := t.put(ctx, t.recordObject(r), content)
	return err
}

// PutBeginning stores the timeline's first record.
func (t Timeline) PutBeginning(ctx context.Context, b Beginning) error {
	encoded, _ := json.Marshal(b) // plain data
	return t.putRecord(ctx, beginRecord, encoded)
}

// PutEnd records that the timeline has all its entries through that one, and needs no more.
func (t Timeline) PutEnd(ctx context.Context, last id.Index) error {
	return t.putRecord(ctx, record{last, ended}, nil)
}

// PutJoined records that the previous timeline leads to the first snapshot of this one, which is at that entry.
func (t Timeline) PutJoined(ctx context.Context, first id.Index) error {
	return t.putRecord(ctx, record{first, joined}, nil)
}

// joinedTo returns the timeline that leads into this one, and at which entry. That is zero if there is none.
func (t Timeline) joinedTo(ctx context.Context) (Timeline, id.Index, error) {
	all, err := t.records(ctx)
	at, isJoined := all.last(joined)
	if err != nil || !isJoined {
		return Timeline{}, 0, err
	}
	b, err := t.Beginning(ctx)
	previous, exists := t.TimelineNamed(t.Service.Name, b.Previous)
	if !exists || previous.Name >= t.Name {
		return Timeline{}, 0, err
	}
	return previous, at, nil
}

// PutResumed records that the service's spec is the cause of the gap before a start.
func (t Timeline) PutResumed(ctx context.Context, start id.Index) error {
	return t.putRecord(ctx, record{start, resumed}, nil)
}

// PutUnserved records that the incarnation had answered no request by the entry.
func (t Timeline) PutUnserved(ctx context.Context, base id.Index) error {
	return t.putRecord(ctx, record{base, unserved}, nil)
}

// LateBase returns the timeline's first base, if that lies after an entry and is not its founder's.
// Otherwise it returns the zero Point. It fails with [ErrNoBase] while there is none.
func (t Timeline) LateBase(ctx context.Context, after id.Index) (Point, error) {
	snapshots, err := t.snapshots(ctx)
	i := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Kind == Base })
	if err != nil || i < 0 {
		return Point{}, cmp.Or(err, ErrNoBase)
	} else if snapshots[i].Index <= after {
		return Point{}, nil
	}
	b, err := t.Beginning(ctx)
	if err != nil || b.First == 0 {
		return Point{}, cmp.Or(err, ErrNoBase)
	} else if !b.IsLate && snapshots[i].Index <= b.First {
		return Point{}, nil
	}
	all, err := t.records(ctx)
	needsNone := func(r record) bool { return r.kind == joined || r.kind == resumed || r.kind == pruned && r.index != 0 }
	if err != nil || slices.ContainsFunc(all, needsNone) {
		return Point{}, err
	}
	return snapshots[i].Point, nil
}

// Beginning returns the zero Beginning if the timeline has none that is sound.
func (t Timeline) Beginning(ctx context.Context) (b Beginning, _ error) {
	decode := func(in io.Reader) error { return json.NewDecoder(in).Decode(&b) }
	err := t.read(ctx, t.recordObject(beginRecord), nil, decode)
	if errors.Is(err, ErrDamaged) {
		return Beginning{}, nil
	}
	return b, err
}

// notePruned leaves a timeline without records as it is, since a program that knows of none may yet erase it.
func (t Timeline) notePruned(ctx context.Context, before id.Index) error {
	all, err := t.records(ctx)
	if last, found := all.last(pruned); err != nil || len(all) == 0 || found && last >= before {
		return err
	}
	return t.putRecord(ctx, record{before, pruned}, nil)
}

// removeRecords removes those that say nothing of the timeline from an entry on.
func (t Timeline) removeRecords(ctx context.Context, before id.Index) error {
	all, err := t.records(ctx)
	for _, r := range all {
		if err == nil && (before == endOfLog || r.index < before && r != beginRecord) {
			err = t.remove(ctx, t.recordObject(r))
		}
	}
	return err
}

// unlink records, in each timeline that stays, that the one before it is removed on purpose.
func unlink(ctx context.Context, removed []kept) error {
	isRemoved := func(name string) bool {
		return slices.ContainsFunc(removed, func(t kept) bool { return t.Name == name })
	}
	timelines, err := removed[0].Timelines(ctx, removed[0].Service.Name)
	for _, t := range timelines {
		if err != nil || isRemoved(t.Name) {
			continue
		}
		var b Beginning
		if b, err = t.Beginning(ctx); err == nil && isRemoved(b.Previous) {
			err = t.notePruned(ctx, 0)
		}
	}
	return err
}
