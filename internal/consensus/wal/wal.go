// Package wal keeps the Raft logs of all of a node's groups in one stream of
// records, so that one sync serves them all.
//
// A change is visible at once and durable after the next [WAL.Sync]. A crash
// keeps a prefix of all changes, in the order in which they were made. After a
// write or a sync fails, so does every later change, until the WAL is closed and
// opened again.
//
// Changes gather in memory, and each sync writes them as one frame. A frame is
// written only when the one before it is durable, so nothing but the last can be
// torn, and a bad checksum anywhere else is damage (I5). Damage is charged to the
// logs that it may have touched and never returned as data. Two losses cannot be
// told from an older disk, which callers must survive anyway (I8): rot in the
// last frame before a crash, and rot in every record that names a log.
//
// A read that fails may succeed once the disk is back, so it is damage only when it
// has been failing for a while, on a disk that reads other things. Even then its file is
// kept. See [Opener], [ErrUnreadable] and [SetAside].
//
// A WAL and its logs are safe for concurrent use. They start no goroutines and
// read no clock: the owner calls [WAL.Reclaim] about once a second.
package wal

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/disk"
)

// Errors that callers are expected to tell apart.
var (
	ErrDamaged     = errors.New("log is damaged")
	ErrUnreadable  = errors.New("log cannot be read for now")
	ErrCompacted   = errors.New("entry has been compacted")
	ErrUnavailable = errors.New("entry is beyond the end of the log")
	ErrRemoved     = errors.New("log has been removed")
	ErrClosed      = errors.New("write-ahead log is closed")
)

const (
	defaultSegmentBytes = 16 << 20

	// A change that leaves more than this in memory syncs before it returns.
	maxPendingBytes = 4 << 20
)

// Options configure a WAL. The zero value suits a node.
type Options struct {
	// SegmentBytes is the unit in which space is taken and given back. Smaller
	// segments waste less, and cost a directory sync more often.
	SegmentBytes int64
	// Salt keeps tenants from forging frames inside their entries, for recovery
	// to find. Zero draws it at random; a fixed one makes the files repeatable.
	Salt uint32
	// Mend, if set, may change the logs that replace those with a sector that cannot be read. No crash leaves them in
	// place without those changes, although only this Open will know of the sector.
	Mend func(*WAL) error
	// Memos, if set, lets the logs have memos.
	Memos *MemoFile
	// patient makes Open fail with [ErrUnreadable], rather than take a sector that cannot be read for damage.
	patient bool
}

// WAL is the set of logs in one directory.
type WAL struct {
	fs      disk.FS
	dir     string
	options Options

	memos       *memos
	unreadPages int
	// remnants is nil unless the WAL is only being inspected.
	remnants map[string][]event

	hasBallast bool     // guarded by reclaiming
	scrubNext  position // likewise
	hasSpare   atomic.Bool
	// readFailed spares reads the lock until one has failed.
	readFailed atomic.Bool
	probing    sync.Mutex
	// lostPatience is set if the WAL has failed for a sector that has long been unreadable.
	lostPatience atomic.Bool

	// The locks are taken in this order.
	reclaiming sync.Mutex   // held throughout Reclaim and Close
	reading    sync.RWMutex // keeps segments open while they are read without mu
	mu         sync.Mutex   // guards what follows, and every Log; never held for I/O

	flushed    sync.Cond
	logs       map[string]*Log
	segments   []*segment // oldest first; the last one will hold the pending frame
	durable    position   // the stream before this is on the disk
	writing    []byte     // the frame at durable, while it is being synced
	pending    []byte     // the frame after that, which changes are added to
	idle       []byte     // a buffer for the next pending frame
	sealed     bool       // the last durable frame is empty
	quietAt    position   // durable, as the previous Reclaim saw it
	purge      purge
	endSegment bool // with the next frame, however short that leaves it
	err        error
	liveBytes  int64 // of records that are still needed
	// reclaims counts the calls of Reclaim, and unreadable has that count at the first failed read of each record that has not been read since.
	reclaims   int64
	unreadable map[position]int64
}

// Log returns the log of that name, which is empty if it has never been written.
func (w *WAL) Log(name string) *Log {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.logs[name] == nil {
		w.logs[name] = &Log{wal: w, name: name}
	}
	return w.logs[name]
}

// State is like [Log.State], but does not make a log that is not there.
func (w *WAL) State(name string) []byte {
	w.mu.Lock()
	l := w.logs[name]
	w.mu.Unlock()
	if l == nil {
		return nil
	}
	return l.State()
}

// Names returns the sorted names of the logs that have been written.
func (w *WAL) Names() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.logs)), func(name string) bool {
		return w.logs[name].key == 0
	})
}

// Remove deletes a log, if it exists. Its [Log] fails from then on, and the name
// is free for a new one. Later calls of [WAL.Reclaim] take its records off the disk.
func (w *WAL) Remove(name string) error {
	if err := w.memos.set(name, nil); err != nil {
		return err
	}
	return w.change(func() error {
		if l := w.logs[name]; l != nil {
			l.remove()
			w.purge.wanted = w.purge.wanted || l.key != 0
			delete(w.logs, name)
		}
		return nil
	})
}

// change runs edit under the lock, unless the WAL has failed.
func (w *WAL) change(edit func() error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return w.err
	}
	if err := edit(); err != nil || len(w.pending) <= maxPendingBytes {
		return err
	}
	return w.sync()
}

// Backlogged reports whether so much awaits a sync that a small change might have to wait for the disk.
func (w *WAL) Backlogged() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.pending) > maxPendingBytes/4
}

// Sync makes all earlier changes durable. Concurrent callers share the work.
func (w *WAL) Sync() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sync()
}

func (w *WAL) sync() error {
	for target := w.end(); w.durable < target && w.err == nil; {
		if w.writing != nil {
			w.flushed.Wait()
		} else {
			w.flush()
		}
	}
	return w.err
}

// end returns the position of the next byte to be added to the stream.
func (w *WAL) end() position { return w.durable + position(len(w.writing)+len(w.pending)) }

// openFrame makes sure that there is a pending frame, with room for its header.
func (w *WAL) openFrame() {
	if len(w.pending) == 0 {
		w.pending, w.idle = append(w.idle[:0], make([]byte, frameHeaderBytes)...), nil
	}
}

// flush writes and syncs the pending frame, releasing the lock meanwhile.
func (w *WAL) flush() {
	frame, at, target := w.pending, w.durable, w.segments[len(w.segments)-1]
	putFrameHeader(frame, at, target.salt)
	w.writing, w.pending = frame, nil
	if w.endSegment || int64(w.end()-target.start) >= w.options.SegmentBytes {
		w.endSegment = false
		w.segments = append(w.segments, w.newSegment(w.end()))
	}

	w.mu.Unlock()
	err := w.writeFrame(target, frame, at)
	if err == nil {
		err = w.memos.noteSynced(frame, at, target.start)
	}
	w.mu.Lock()

	defer w.flushed.Broadcast()
	if err != nil {
		w.fail(err)
		return
	}
	w.durable += position(len(frame))
	w.writing, w.sealed = nil, len(frame) == frameHeaderBytes
	// A flood fills each frame past the limit. Its buffer goes at the seal that follows, and is not grown anew each time.
	if cap(frame) <= maxPendingBytes || !w.sealed && cap(frame) <= 2*maxPendingBytes {
		w.idle = frame
	}
}

// fail stops the WAL. No frame may be on its way to the disk.
func (w *WAL) fail(err error) {
	w.err = fmt.Errorf("write-ahead log has failed and must be reopened: %w", err)
}

// seal syncs, and then writes an empty frame. That proves to a later Open that
// the frame before it was whole, so that rot in it is not taken for a tear.
func (w *WAL) seal() error {
	if err := w.sync(); err != nil || w.sealed {
		return err
	}
	w.openFrame()
	return w.sync()
}

// Err returns the failure that has stopped the WAL, if there is one.
func (w *WAL) Err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

func (w *WAL) streamBytes() int64 { return int64(w.end() - w.segments[0].start) }

// Close syncs and closes the WAL. It releases the files even if that fails.
func (w *WAL) Close() error {
	w.reclaiming.Lock()
	defer w.reclaiming.Unlock()
	w.reading.Lock()
	defer w.reading.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	if errors.Is(w.err, ErrClosed) {
		return nil
	}
	err := w.seal()
	for w.writing != nil && w.err == nil {
		w.flushed.Wait()
	}
	w.err = ErrClosed
	return errors.Join(err, w.closeSegments(), w.memos.close())
}
