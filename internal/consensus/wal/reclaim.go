package wal

import (
	"errors"
	"fmt"

	"github.com/driftwell/driftwell/internal/id"
)

// scanEntries bounds the entries that Reclaim looks at under one hold of the lock.
const scanEntries = 4096

// Reclaim gives back the space of dropped entries, and prepares the next
// segment. It may take a while, but other calls go on meanwhile. Afterwards the
// stream is at most 1.5 times its live records, plus a segment.
//
// Segments go oldest first, once their live records have been copied to the end.
// Keeping that order means that a record never outlives one that superseded it.
func (w *WAL) Reclaim() error {
	w.reclaiming.Lock()
	defer w.reclaiming.Unlock()
	err := w.beginPurge()
	var stop position
	if err == nil {
		stop, err = w.sealIfQuiet()
	}
	if err == nil {
		w.scrub()
	}
	for first := true; err == nil; first = false {
		end, due := w.oldestIsDue(first)
		if !due || end > stop {
			err = errors.Join(w.holdBallast(), w.prepareSpare())
			break
		}
		if err = w.evacuate(end); err == nil {
			err = w.deleteOldest()
		}
	}
	if err != nil {
		return fmt.Errorf("reclaim log space: %w", err)
	}
	return nil
}

// sealIfQuiet seals a stream that has stood still since the last call, and
// returns how far it is durable.
func (w *WAL) sealIfQuiet() (position, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reclaims++
	err := w.err
	if w.quietAt == w.end() {
		err = w.seal()
	}
	w.quietAt = w.durable
	return w.durable, err
}

// oldestIsDue returns the end of the oldest segment, and whether that segment is
// either cheap to free or in the way of too much garbage, or is to be purged.
func (w *WAL) oldestIsDue(purging bool) (end position, due bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.segments) < 2 {
		return 0, false
	}
	oldest, end := w.segments[0], w.segments[1].start
	if purging && oldest.start < w.purge.before {
		return end, true
	}
	garbage := w.streamBytes() - w.liveBytes
	return end, oldest.liveBytes <= int64(end-oldest.start)/8 || garbage > w.liveBytes/2+w.options.SegmentBytes
}

// evacuate makes sure that nothing before end is needed, even after a crash.
func (w *WAL) evacuate(end position) error {
	for _, name := range w.Names() {
		w.mu.Lock()
		l, remains := w.logs[name], w.segments[0].liveBytes
		w.mu.Unlock()
		if remains == 0 {
			break
		}
		if l == nil {
			continue
		}
		if err := l.evacuate(end); err != nil && !errors.Is(err, ErrRemoved) {
			return err
		}
	}
	return w.Sync()
}

func (l *Log) evacuate(end position) error {
	for next, more := id.Index(0), true; more; {
		var old []placed
		old, next, more = l.placedBefore(end, next)
		for _, p := range old {
			if err := l.move(p); err != nil {
				return err
			}
		}
	}
	return l.change(func() error {
		if l.key != 0 && l.summaryAt < end {
			l.writeSummary()
		}
		return nil
	})
}

// placed is where an entry was seen. It may have been dropped since.
type placed struct {
	index id.Index
	at    position
	size  int64
}

// placedBefore looks at some entries from an index on, for those that lie before end.
func (l *Log) placedBefore(end position, from id.Index) (old []placed, next id.Index, more bool) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	from = max(from, l.base+1)
	next = min(from+scanEntries, l.last()+1)
	for index := from; index < next; index++ {
		if i := l.offset(index); l.entries.slots[i].at < end {
			old = append(old, placed{index, l.entries.slots[i].at, l.entries.bytes(i, i+1)})
		}
	}
	return old, next, next <= l.last()
}

// move copies an entry out of the oldest segment. If it has rotted, the log loses
// it and all before it, rather than hold up the space of every other log.
func (l *Log) move(p placed) error {
	w := l.wal
	w.mu.Lock()
	oldest := w.segments[0]
	w.mu.Unlock()
	entry, readErr := w.read(extent{p.at, make([]byte, p.size), oldest})
	if readErr != nil && !errors.Is(readErr, ErrDamaged) {
		return readErr
	}
	return l.change(func() error {
		switch {
		case p.index <= l.base || p.index > l.last() || l.entries.slots[l.offset(p.index)].at != p.at:
		case readErr != nil:
			l.damaged = true
			l.compact(p.index)
		default:
			at, size := l.write(record{kind: kindMoved, Entry: entry})
			l.entries.slots[l.offset(p.index)].at = at
			w.account(p.at, -size)
			w.account(at, size)
		}
		return nil
	})
}

func (w *WAL) deleteOldest() error {
	w.reading.Lock()
	w.mu.Lock()
	oldest := w.segments[0]
	w.segments = w.segments[1:]
	w.mu.Unlock()
	w.reading.Unlock()

	err := errors.Join(oldest.file.Close(), w.fs.Remove(w.path(oldest.name())))
	if err == nil {
		err = w.fs.SyncDir(w.dir)
	}
	if err != nil {
		// Deleting a later segment while this one may remain would leave a gap.
		w.mu.Lock()
		defer w.mu.Unlock()
		for w.writing != nil && w.err == nil {
			w.flushed.Wait()
		}
		w.fail(err)
	}
	return err
}
