package wal

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/id"
)

// Entry is one entry of a log. The WAL gives Type and Data no meaning.
type Entry struct {
	Index id.Index
	Term  id.Term
	Type  byte
	Data  []byte
}

// Log is one group's entries and state. A new one is empty, with First at 1.
type Log struct {
	wal  *WAL
	name string

	summary
	entries      table
	key          position // zero until the first record is written
	newest       position
	entriesEnd   position // of the last record of an entry, even one that has been dropped
	summaryAt    position
	summaryBytes int64
	removed      bool

	// outlined is nil after a change to the entries, until somebody asks about them.
	outlined atomic.Pointer[outline]
}

// outline is what a group asks of its log many times for each entry. Reading it takes no lock,
// since the one lock is shared by all of a node's groups.
type outline struct {
	base, last id.Index
	// The entries from termFrom to last have one term.
	termFrom id.Index
	term     id.Term
}

func (l *Log) outline() *outline {
	if o := l.outlined.Load(); o != nil {
		return o
	}
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	o := &outline{base: l.base, last: l.last(), termFrom: l.base, term: l.baseTerm}
	if l.entries.len() > 0 {
		from, term := l.entries.lastRun()
		o.termFrom, o.term = l.base+1+id.Index(from), term
	}
	l.outlined.Store(o)
	return o
}

// Append adds consecutive entries, in place of any at or after the first one's
// index. It keeps no reference to them, and waits for the disk only when several
// megabytes have built up unsynced.
func (l *Log) Append(entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	return l.change(func() error {
		first := entries[0].Index
		if err := l.checkRange(first, first); err != nil {
			return err
		}
		for i, e := range entries {
			if e.Index != first+id.Index(i) || len(e.Data) > maxDataBytes {
				return fmt.Errorf("log %s: entry %d is out of order or too large", l.name, e.Index)
			}
		}
		if l.key == 0 {
			l.writeSummary()
		}
		l.truncate(l.offset(first))
		for _, e := range entries {
			at, size := l.write(record{kind: kindEntry, Entry: e})
			l.push(at, size, e.Term)
		}
		return nil
	})
}

// SetState replaces the log's state, a small value that is ordered with its entries.
func (l *Log) SetState(state []byte) error {
	return l.change(func() error {
		l.state = bytes.Clone(state)
		l.writeSummary()
		return nil
	})
}

// Compact drops the entries up to and including index, but remembers its term.
func (l *Log) Compact(index id.Index) error {
	return l.change(func() error {
		if index <= l.base {
			return nil
		}
		err := l.checkRange(index, index+1)
		if err == nil {
			l.compact(index)
		}
		return err
	})
}

// Reset drops all entries, so that the log goes on after the given one. It keeps
// the state, and clears [Log.Damaged].
func (l *Log) Reset(index id.Index, term id.Term) error {
	return l.change(func() error {
		l.truncate(0)
		l.entries = table{}
		l.summary = summary{base: index, baseTerm: term, state: l.state}
		l.writeSummary()
		return nil
	})
}

// State returns the value last given to [Log.SetState], or nil.
func (l *Log) State() []byte {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	return bytes.Clone(l.state)
}

// First returns the index of the oldest entry, or of the next if there are none.
func (l *Log) First() id.Index { return l.outline().base + 1 }

// Last returns the index of the newest entry, or First-1 if there are none.
func (l *Log) Last() id.Index { return l.outline().last }

// Term returns the term of an entry from First-1 to Last, without reading the disk.
func (l *Log) Term(index id.Index) (id.Term, error) {
	if o := l.outline(); o.termFrom <= index && index <= o.last {
		return o.term, nil
	}
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	if index == l.base {
		return l.baseTerm, nil
	}
	if err := l.checkRange(index, index+1); err != nil {
		return 0, err
	}
	return l.entries.term(l.offset(index)), nil
}

// Bytes returns the space on disk of the entries at and after an index.
func (l *Log) Bytes(from id.Index) int64 {
	if from > l.Last() {
		return 0
	}
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	from = min(max(from, l.base+1), l.last()+1)
	return l.entries.bytes(l.offset(from), l.entries.len())
}

// Damaged returns an error that wraps [ErrDamaged] if the log may have lost
// synced changes. What it still holds is then a run of entries that were once in
// it together, and a state that it once had. That can help to recover a service
// but must not be voted on. The mark lasts until Reset or Remove.
func (l *Log) Damaged() error {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	if l.damaged {
		return fmt.Errorf("%w: %s", ErrDamaged, l.name)
	}
	return nil
}

// Entries returns the entries in [lo, hi), stopping before their data exceeds
// maxBytes but not before the first. The caller owns the result.
func (l *Log) Entries(lo, hi id.Index, maxBytes int) ([]Entry, error) {
	l.wal.reading.RLock()
	defer l.wal.reading.RUnlock()
	extents, err := l.locate(lo, hi, int64(maxBytes))
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(extents))
	for i, e := range extents {
		entries[i], err = l.wal.read(e)
		if err != nil {
			l.noteDamage(err)
			return nil, fmt.Errorf("log %s: read entry %d: %w", l.name, lo+id.Index(i), err)
		}
	}
	return entries, nil
}

func (l *Log) locate(lo, hi id.Index, maxBytes int64) (extents []extent, err error) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	switch {
	case errors.Is(l.wal.err, ErrClosed):
		return nil, ErrClosed
	case l.removed:
		return nil, ErrRemoved
	}
	if err := l.checkRange(lo, hi); err != nil {
		return nil, err
	}
	for index := lo; index < hi; index++ {
		i := l.offset(index)
		size := l.entries.bytes(i, i+1)
		if maxBytes -= size - recordHeaderBytes; maxBytes < 0 && index > lo {
			break
		}
		extents = append(extents, l.wal.locate(l.entries.slots[i].at, size))
	}
	return extents, nil
}

func (l *Log) noteDamage(err error) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	if errors.Is(err, ErrDamaged) && !l.damaged && !l.removed {
		l.damaged = true
		l.writeSummary()
	}
}

func (l *Log) change(edit func() error) error {
	return l.wal.change(func() error {
		if l.removed {
			return ErrRemoved
		}
		return edit()
	})
}

// The remaining methods need the WAL's lock.

func (l *Log) last() id.Index { return l.base + id.Index(l.entries.len()) }

func (l *Log) offset(index id.Index) int { return int(index - l.base - 1) }

func (l *Log) checkRange(lo, hi id.Index) error {
	switch {
	case lo <= l.base:
		return ErrCompacted
	case lo > l.last()+1 || hi > l.last()+1:
		return ErrUnavailable
	}
	return nil
}

// write adds a record to the pending frame.
func (l *Log) write(r record) (at position, size int64) {
	w := l.wal
	w.openFrame()
	at = w.end()
	if l.key == 0 {
		l.key = at
	}
	r.log, r.previous, l.newest = l.key, l.newest, at
	w.pending = r.appendTo(w.pending, at)
	if r.kind != kindSummary {
		l.entriesEnd = w.end()
	}
	return at, r.size()
}

func (l *Log) writeSummary() {
	l.releaseSummary()
	r := record{kind: kindSummary, Entry: Entry{Index: l.last(), Data: l.encode(l.name)}}
	l.summaryAt, l.summaryBytes = l.write(r)
	l.wal.account(l.summaryAt, l.summaryBytes)
}

func (l *Log) releaseSummary() {
	if l.summaryBytes > 0 {
		l.wal.account(l.summaryAt, -l.summaryBytes)
	}
}

func (l *Log) push(at position, size int64, term id.Term) {
	l.outlined.Store(nil)
	l.entries.push(at, size, term)
	l.wal.account(at, size)
}

func (l *Log) releaseEntries(from, to int) {
	for i := from; i < to; i++ {
		l.wal.account(l.entries.slots[i].at, -l.entries.bytes(i, i+1))
	}
}

func (l *Log) truncate(keep int) {
	l.outlined.Store(nil)
	l.releaseEntries(keep, l.entries.len())
	l.entries.keep(keep)
}

func (l *Log) compact(index id.Index) {
	l.outlined.Store(nil)
	n := l.offset(index) + 1
	l.base, l.baseTerm = index, l.entries.term(n-1)
	l.releaseEntries(0, n)
	l.entries.drop(n)
	l.writeSummary()
}

func (l *Log) remove() {
	if l.key != 0 {
		l.write(record{kind: kindRemove})
	}
	l.truncate(0)
	l.releaseSummary()
	l.summary, l.entries, l.removed = summary{}, table{}, true
}
