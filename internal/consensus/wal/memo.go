package wal

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/wire"
)

// MemoFile is where a WAL keeps its logs' memos. A memo is a small value that outlives the process, but is given to
// the next one only if the disk is exactly as this one left it. So a member that finds its memo knows that its log
// has not gone back (I8).
//
// The file must be in the machine's memory, where no snapshot of a disk includes it. After each sync, and before
// anybody is told of that sync, the WAL writes into the file which frame it has made durable. Open discards all memos
// unless the stream ends with that frame, or with the one that was being written after it. A frame is known by all of
// its segment so far. Disks that have parted before that segment differ in its salt.
type MemoFile struct {
	FS   disk.FS
	Path string
	// Life tells apart the machine's boots, and its restores from snapshots of its memory.
	Life uint64
}

// The file is an array of slots, which never cross a page, so a kill cannot cut the write of one short:
//
//	slot   sum:8 length:2 content
//
// The first slot has the [frameID] of the latest frame twice, one after the other: in the short form, which is all that
// the first releases read and write, and in full. Each other slot is empty, or has a log's name and its memo.
const (
	slotBytes       = 512
	slotHeaderBytes = 10
)

// frameID identifies a frame that has records. Empty frames are not tracked, since they promise nothing.
type frameID struct {
	at  position
	sum uint64
	// chain sums up the frames from the start of its segment.
	segment position
	chain   uint64
}

// next identifies the frame that follows this one.
func (f frameID) next(frame []byte, at, segment position) frameID {
	if segment != f.segment {
		f.chain = 0
	}
	next := frameID{at: at, sum: xxh3.Hash(frame), segment: segment}
	next.chain = xxh3.HashSeed(next.short(), f.chain)
	return next
}

// memos is an open [MemoFile]. A nil one keeps nothing.
type memos struct {
	life uint64

	mu    sync.Mutex
	file  disk.File // nil once it is closed or given up
	last  frameID
	byLog map[string]memo
	slots int64   // in the file
	free  []int64 // slots that are empty
}

type memo struct {
	slot  int64
	value []byte
}

// openMemos reads the file, and empties it unless it names one of the stream's last two frames.
func openMemos(in *MemoFile, last [2]frameID) (*memos, error) {
	if in == nil {
		return nil, nil
	}
	file, err := in.FS.Create(in.Path)
	if err != nil {
		// The WAL can do without memos, but it must not leave old ones behind while it changes the disk.
		if err := in.FS.Remove(in.Path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("remove the memos: %w", err)
		}
		return nil, nil
	}
	m := &memos{life: in.Life, file: file, byLog: map[string]memo{}, slots: 1}
	content, holes, err := readFile(file, nil)
	if err == nil && holes == nil && (m.names(content, last[0]) || m.names(content, last[1])) {
		m.load(content)
	} else if err := file.Truncate(0); err != nil {
		return nil, errors.Join(fmt.Errorf("erase the memos: %w", err), file.Close())
	}
	if err := m.noteFrame(last[1]); err != nil {
		return nil, errors.Join(err, m.close())
	}
	return m, nil
}

func (f frameID) short() []byte { return le.AppendUint64(le.AppendUint64(nil, uint64(f.at)), f.sum) }
func (f frameID) full() []byte  { return le.AppendUint64(f.short(), f.chain) }

// names reports whether the first slot names a frame. A full form of another frame is from before a downgrade.
func (m *memos) names(content []byte, f frameID) bool {
	short := f.short()
	if !bytes.Equal(m.unpack(content), short) {
		return false
	}
	full := m.unpack(content[slotHeaderBytes+len(short):])
	return !bytes.HasPrefix(full, short) || bytes.Equal(full, f.full())
}

func (m *memos) load(content []byte) {
	for ; m.slots*slotBytes < int64(len(content)); m.slots++ {
		r := wire.NewReader(m.unpack(content[m.slots*slotBytes:]))
		if name, value := r.Text(), r.Bytes(); r.Finish() == nil {
			m.byLog[name] = memo{m.slots, bytes.Clone(value)}
		} else {
			m.free = append(m.free, m.slots)
		}
	}
}

// unpack returns the content of the slot at the start of b, or nil if that is not whole or is of another life.
func (m *memos) unpack(b []byte) []byte {
	if len(b) < slotHeaderBytes {
		return nil
	}
	end := slotHeaderBytes + int(le.Uint16(b[8:]))
	if end > min(len(b), slotBytes) || le.Uint64(b) != xxh3.HashSeed(b[8:end], m.life) {
		return nil
	}
	return b[slotHeaderBytes:end]
}

func (m *memos) pack(content []byte) []byte {
	b := append(le.AppendUint16(make([]byte, 8, slotHeaderBytes+len(content)), uint16(len(content))), content...)
	le.PutUint64(b, xxh3.HashSeed(b[8:], m.life))
	return b
}

// write fills a slot. If memory is full it gives up all memos, since the ones in the file would no longer be true.
func (m *memos) write(slot int64, packed []byte) error {
	if m.file == nil {
		return nil
	}
	if _, err := m.file.WriteAt(packed, slot*slotBytes); err == nil {
		return nil
	}
	if err := m.file.Truncate(0); err != nil {
		return fmt.Errorf("erase the memos: %w", err)
	}
	_ = m.file.Close() // it is empty
	m.file = nil
	clear(m.byLog)
	return nil
}

func (m *memos) noteFrame(frame frameID) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.last = frame
	return m.write(0, append(m.pack(frame.short()), m.pack(frame.full())...))
}

// noteSynced records a frame that has just become durable. Only one is written at a time.
func (m *memos) noteSynced(frame []byte, at, segment position) error {
	if m == nil || len(frame) == frameHeaderBytes {
		return nil
	}
	return m.noteFrame(m.last.next(frame, at, segment))
}

func (m *memos) get(name string) []byte {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return bytes.Clone(m.byLog[name].value)
}

func (m *memos) set(name string, value []byte) error {
	if m == nil {
		return nil
	}
	var content wire.Writer
	content.Text(name)
	content.Bytes(value)
	m.mu.Lock()
	defer m.mu.Unlock()
	kept, known := m.byLog[name]
	erase := len(value) == 0 || len(content) > slotBytes-slotHeaderBytes
	switch {
	case m.file == nil:
		return m.closedErr()
	case erase && !known, bytes.Equal(value, kept.value):
		return nil
	case erase:
		delete(m.byLog, name)
		m.free = append(m.free, kept.slot)
		return m.write(kept.slot, m.pack(nil))
	case !known:
		kept.slot = m.takeSlot()
	}
	m.byLog[name] = memo{kept.slot, bytes.Clone(value)}
	return m.write(kept.slot, m.pack(content))
}

// closedErr refuses a change after close, since the file may be another WAL's by then.
func (m *memos) closedErr() error {
	if m.byLog == nil {
		return ErrClosed
	}
	return nil
}

func (m *memos) takeSlot() (slot int64) {
	if n := len(m.free); n > 0 {
		slot, m.free = m.free[n-1], m.free[:n-1]
		return slot
	}
	m.slots++
	return m.slots - 1
}

func (m *memos) close() (err error) {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.file != nil {
		err = m.file.Close()
	}
	m.file, m.byLog = nil, nil
	return err
}

// Memo returns the value last given to [Log.SetMemo], by this process or by an earlier one. It returns nil if there
// is none, or if the disk may have changed since in any way but through a WAL. See [MemoFile].
func (l *Log) Memo() []byte { return l.wal.memos.get(l.name) }

// SetMemo replaces the log's memo at once, ahead of any changes that await a sync. It does not wait for the disk.
// A memo that is empty, or that has more than about 400 bytes, is erased.
func (l *Log) SetMemo(memo []byte) error { return l.wal.memos.set(l.name, memo) }
