package ledger

// A restore takes the ledger back with the rest of the state. The keys that ran since are carried over from the
// later ledger, or else a late retry would run its write a second time.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// WriteKeys writes the ledger in a view for [Ledger.RollBack]: its header, and then each table. Each has its length
// before it. A view without a ledger has a header of no bytes.
func WriteKeys(view *volume.View, w io.Writer) error {
	var h header
	dir := directory{view}
	found, err := h.load(dir)
	if err != nil {
		return err
	} else if !found {
		return binary.Write(w, binary.LittleEndian, int64(0))
	}
	encoded := h.encode()
	if _, err := w.Write(append(binary.LittleEndian.AppendUint64(nil, uint64(len(encoded))), encoded...)); err != nil {
		return err
	}
	block := make([]byte, volume.BlockSize)
	for _, table := range slices.Concat(h.keys, h.ownKeys) {
		size := table.size - table.size%volume.BlockSize
		err := binary.Write(w, binary.LittleEndian, size)
		for offset := int64(0); err == nil && offset < size; offset += volume.BlockSize {
			if err = dir.read(table.inode, block, offset); err == nil {
				_, err = w.Write(block)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RollBack records as [RolledBack] each key that a later ledger has and this one lacks. The later one is read as
// [WriteKeys] wrote it. It may be that of another service, which has had the same name.
func (l *Ledger) RollBack(r io.Reader) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	later, found, err := readHeader(r)
	if err != nil || !found {
		return err
	}
	if l.header.lastNumber == 0 { // It has no key yet, so any salt will do.
		l.header.salt = later.salt
	}
	for _, s := range later.salts() {
		if !slices.Contains(l.header.salts(), s) {
			l.header.foreignSalts = append(l.header.foreignSalts, s)
		}
	}
	if later.salt == l.header.salt {
		l.ageTo(later.age)
	}
	for _, table := range slices.Concat(later.keys, later.ownKeys) {
		if err := l.rollBackTable(&later, table, r); err != nil {
			return fmt.Errorf("carry over the keys that ran later: %w", err)
		}
	}
	// A gateway's key that the later ledger has forgotten may have run too.
	l.header.ownHorizon = max(l.header.ownHorizon, min(later.ownHorizon, 1))
	return l.save()
}

// ageTo lets the time pass that this ledger has since seen, so that it can forget what has expired.
// Otherwise it would need room for the records of both times.
func (l *Ledger) ageTo(age time.Duration) {
	lastWrite := l.header.age + time.Second // The age is saved only that often.
	if age <= lastWrite {
		return
	}
	for _, files := range l.header.series() {
		if f := files.writable(); f != nil {
			f.closed, f.closedAt = true, lastWrite
		}
	}
	l.header.age = age
}

// ForgetExpired follows the last [Ledger.RollBack], which would take a key that it misses for one that was undone.
func (l *Ledger) ForgetExpired() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.forgetExpired()
}

func readHeader(r io.Reader) (h header, found bool, _ error) {
	var size int64
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil || size == 0 {
		return h, false, err
	} else if size < 0 || size > maxHeaderBytes {
		return h, false, ErrCorrupt
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(r, encoded); err != nil {
		return h, false, err
	}
	return h, true, h.decode(encoded)
}

func (l *Ledger) rollBackTable(later *header, table *file, r io.Reader) error {
	if err := binary.Read(r, binary.LittleEndian, &table.size); err != nil {
		return err
	}
	// Most keys are where they were in this ledger's own, earlier form of the table, and need no search.
	own := slices.Concat(l.header.keys, l.header.ownKeys)
	twin := slices.IndexFunc(own, func(f *file) bool { return f.number == table.number && f.size == table.size })
	var theirs, ours [volume.BlockSize]byte
	for offset := int64(0); offset < table.size; offset += volume.BlockSize {
		if _, err := io.ReadFull(r, theirs[:]); err != nil {
			return err
		}
		if twin >= 0 {
			if err := l.dir.read(own[twin].inode, ours[:], offset); err != nil {
				return err
			}
		}
		for at := 0; at < slotsPerBucket*slotBytes && theirs[at] != 0; at += slotBytes {
			if bytes.Equal(theirs[at:at+hashBytes], ours[at:at+hashBytes]) {
				continue
			}
			if err := l.rollBackKey(later, table, decodeSlot(theirs[at:])); err != nil {
				return err
			}
		}
	}
	return nil
}

// rollBackKey keeps even a gateway's key among the clients', where those of an earlier incarnation are looked for.
func (l *Ledger) rollBackKey(later *header, from *file, s slot) error {
	for _, tables := range []series{l.header.keys, l.header.ownKeys} {
		for _, table := range tables {
			if own, found, err := findSlot(l.dir, table, s.hash); found || err != nil {
				// An earlier call made that table, and the ledger has been opened again since.
				if found && own.outcome == outcomeRolledBack && table.closed && table.takesOver == (tableName{}) &&
					s.outcome != outcomeRolledBack {
					table.takesOver = tableName{later.salt, from.number}
				}
				return err
			}
		}
	}
	s.outcome = outcomeRolledBack
	home, err := l.homeFor(later, from)
	if err != nil {
		return err
	}
	if fits, err := l.insertInto(home, l.accountOf(""), s); fits || err != nil {
		return err
	}
	return l.insert(&l.header.keys, l.accountOf(""), s)
}

// tableName names a table among those of all ledgers.
type tableName struct {
	salt   salt
	number uint64
}

// homeFor returns the table that takes the keys of a later ledger's. It is as large as that one, and expires no sooner.
// So the keys take the room that they had, for as long as they would have had it.
func (l *Ledger) homeFor(later *header, table *file) (home *file, err error) {
	name := tableName{later.salt, table.number}
	if i := slices.IndexFunc(l.header.keys, func(f *file) bool {
		return f.takesOver == name || name == tableName{l.header.salt, f.number} && f.size == table.size
	}); i >= 0 {
		home = l.header.keys[i]
	} else if home, err = l.extend(&l.header.keys, min(max(table.size, minTableBytes), maxTableBytes), 0); err == nil {
		home.takesOver, home.closed = name, true
	} else {
		return nil, err
	}
	closedAt := l.header.age
	if table.closed {
		closedAt -= max(later.age-table.closedAt, 0)
	}
	if home.closed {
		home.closedAt = max(home.closedAt, closedAt)
		home.openedAt = min(home.openedAt, home.closedAt)
	}
	return home, nil
}

// ExpireStamps makes the ledger refuse every queued write that has been accepted so far (I13). Such a write was meant
// for another state, and a later ledger may have run it and then forgotten its key.
func (l *Ledger) ExpireStamps() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.milestones = milestones{{Age: l.header.age}} // No stamp with an unknown name is worth more than this.
	l.header.age += time.Second
	l.header.keyHorizon = l.header.age
	if len(l.header.keys) == 0 { // The horizon is stored with the oldest table.
		if _, err := l.extend(&l.header.keys, minTableBytes, 0); err != nil {
			return err
		}
	}
	return l.passMilestone()
}
