package locks

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/state/capture/bpf"
)

// Watch records the write locks that the kernel grants on one filesystem: those of fcntl, and flock's on directories.
// It writes each to a ring in shared memory before the app's call returns, and wakes nobody.
// A Watch is safe for concurrent use.
type Watch struct {
	tracer *tracer
	device uint32
	// mayHoldDirectory spares most apps the search in [Watch.HeldOnDirectories].
	mayHoldDirectory atomic.Bool

	// The tracer's mu guards the rest.
	taken History
	by    Owners
	// gaps is what [Watch.countGaps] said last.
	gaps uint64
}

// NewWatch watches the filesystem with a device number. It needs a kernel with BPF and BTF, and the right to use them.
func NewWatch(major, minor uint32) (*Watch, error) {
	t, err := machineTracer()
	if err != nil {
		return nil, err
	}
	return t.watch(major, minor)
}

// watch replaces any other watch of the device, whose number can pass to a new mount before the old one is closed.
func (t *tracer) watch(major, minor uint32) (*Watch, error) {
	if major != 0 || minor >= maxDevices {
		return nil, fmt.Errorf("the locks on device %d:%d cannot be watched", major, minor)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	w := &Watch{tracer: t, device: minor}
	gaps, err := w.countGaps()
	if err := errors.Join(err, t.drain(), t.forgetHolders(minor)); err != nil {
		return nil, err
	}
	w.gaps, t.watches[minor] = gaps, w
	atomic.StoreInt32(&t.accounts[minor].room, maxWaiting)
	atomic.StoreUint32(&t.accounts[minor].isWatched, 1)
	return w, nil
}

// countGaps returns a number that rises whenever a lock on the device may have got no record.
func (w *Watch) countGaps() (uint64, error) {
	skips, err := bpf.Skips(w.tracer.programs...)
	return skips + atomic.LoadUint64(&w.tracer.accounts[w.device].lost), err
}

func (w *Watch) add(r *record) {
	const byFlock, ofOpenFile = 2, 1024 // the kernel's FL_FLOCK and FL_OFDLCK. Children inherit such locks.
	isFlock := r.flags&byFlock != 0
	w.taken.add(Lock{Inode: r.inode, Start: r.start, End: r.end, Write: true, Flock: isFlock})
	if isFlock {
		w.mayHoldDirectory.Store(true)
	}
	if isFlock || r.flags&ofOpenFile != 0 {
		w.by.AddShared(int(r.pid))
	} else {
		w.by.Add(int(r.pid))
	}
}

// Taken returns the write locks granted since the last call, and to whom. A nil or closed
// Watch, or one that may have missed some, returns [Everything], and owners that are not all known.
func (w *Watch) Taken() (History, Owners) {
	if w == nil {
		return Everything(), Owners{unknown: true}
	}
	t := w.tracer
	t.mu.Lock()
	defer t.mu.Unlock()
	unread := t.drain()
	gaps, uncounted := w.countGaps()
	taken, by := w.taken, w.by
	isWhole := unread == nil && uncounted == nil && gaps == w.gaps && t.watches[w.device] == w
	if !isWhole || by.unknown {
		taken, by.unknown = Everything(), true
		w.mayHoldDirectory.Store(true)
	}
	w.taken, w.by, w.gaps = History{}, Owners{}, gaps
	return taken, by
}

// Close stops watching. The Watch may be nil.
func (w *Watch) Close() {
	if w == nil {
		return
	}
	t := w.tracer
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.watches[w.device] == w {
		delete(t.watches, w.device)
		atomic.StoreUint32(&t.accounts[w.device].isWatched, 0)
	}
}
