package capture

// The pages that hold a killed write's stray bytes (see strays.go) are clean, so the kernel may drop them before a cut
// takes them. The app may have read them by then, and the mount hears of neither. So no cut may follow such a write:
// the mount fails, and the primary starts again from its last commit. Nothing that the app said since has left (I2).
//
// A withdrawn request says neither what it was nor whose. But the thread of such a write has made itself known. It has
// asked to clear a file's set-ID bits, or its direct write has fallen short. Its call is open from then until its last
// bytes arrive, and a cut fails if some request was withdrawn and the thread of an open call has been killed.
//
// A race can send a write through with no such word: a store that keeps a direct write from dropping a page, or another
// call that clears the set-ID bit first. So the cut also asks package unanswered, on the kernels where that works.

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/procstat"
	"github.com/driftwell/driftwell/internal/state/capture/unanswered"
	"github.com/driftwell/driftwell/internal/state/volume"
)

var errKilledWrite = errors.New("a process was killed as it wrote, and the kernel may have dropped bytes of that " +
	"write which the app has read")

// anyLength is the length of a call whose arguments do not give it.
const anyLength = math.MaxInt64

var writingCalls = []int{
	unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_SENDFILE,
	unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE, unix.SYS_IO_SUBMIT,
}

// openCall is a write that the kernel is sending through its cache.
type openCall struct {
	inode     volume.Inode
	leftBytes int64
}

// openCalls has them by thread. It is safe for concurrent use, and the zero value is ready.
type openCalls struct {
	// hasAny spares other mounts the lock.
	hasAny atomic.Bool

	mu       sync.Mutex
	byThread map[uint32]*openCall
}

func (o *openCalls) edit(change func(map[uint32]*openCall)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byThread == nil {
		o.byThread = map[uint32]*openCall{}
	}
	change(o.byThread)
	o.hasAny.Store(len(o.byThread) > 0)
}

func (o *openCalls) begin(thread uint32, inode volume.Inode, bytes int64) {
	o.edit(func(calls map[uint32]*openCall) { calls[thread] = &openCall{inode, bytes} })
}

func (o *openCalls) list() (all map[uint32]*openCall) {
	if o.hasAny.Load() {
		o.edit(func(calls map[uint32]*openCall) { all = maps.Clone(calls) })
	}
	return all
}

// noteSetIDWrite looks for the request that sets nothing, which the kernel makes before it sends a write through.
func (fs *fileSystem) noteSetIDWrite(in *fuse.SetAttrIn) {
	inode := volume.Inode(in.NodeId)
	if in.Valid&^(fuse.FATTR_FH|fuse.FATTR_KILL_SUIDGID) != 0 || fs.opts.Follow {
		return
	}
	if attr, _ := fs.view.GetAttr(inode); !hasSetID(attr) { // The change itself reports a failure.
		return
	}
	switch call, args := callOf(in.Pid); {
	case call == unix.SYS_WRITE, call == unix.SYS_PWRITE64:
		fs.openCalls.begin(in.Pid, inode, int64(min(args[2], maxCallBytes)))
	case call < 0, slices.Contains(writingCalls, call):
		fs.openCalls.begin(in.Pid, inode, anyLength)
	}
}

// noteWrite takes a request that is no writeback, and how much of it was taken.
func (o *openCalls) noteWrite(in *fuse.WriteIn, taken uint32) {
	if !isFromCache(in) {
		if taken < in.Size { // The kernel may send the rest of the call through its cache.
			o.begin(in.Pid, volume.Inode(in.NodeId), anyLength)
		}
		return
	}
	// The kernel ends a request early only at the end of a page, if it is full or has begun in a page that it lacks.
	end := int64(in.Offset) + int64(in.Size)
	isPartOfPage := int64(in.Size) < pageBytes
	mayHaveMore := taken == in.Size && end == pageEnd(end) && (mayGoOn(in) || isPartOfPage)
	o.edit(func(calls map[uint32]*openCall) {
		call := calls[in.Pid]
		if call == nil { // It has come with no word, and may be followed by more.
			call = &openCall{volume.Inode(in.NodeId), anyLength}
		}
		call.leftBytes -= int64(in.Size)
		isKnown := call.leftBytes <= maxCallBytes
		calls[in.Pid] = call
		if call.leftBytes <= 0 || taken < in.Size || !isKnown && !mayHaveMore {
			delete(calls, in.Pid)
		}
	})
}

// endedCalls returns the open calls whose threads are dead, or are waiting in a call that does not write.
// They can make no further request of that call.
func (o *openCalls) endedCalls() map[uint32]*openCall {
	calls := o.list()
	maps.DeleteFunc(calls, func(thread uint32, _ *openCall) bool {
		call, isBlocked := procstat.BlockedIn(int(thread))
		hasMovedOn := isBlocked && !slices.Contains(writingCalls, int(call))
		return !hasMovedOn && !procstat.Exiting(int(thread))
	})
	return calls
}

// forget takes calls that have ended, and have lost no request.
func (o *openCalls) forget(ended map[uint32]*openCall) {
	if len(ended) == 0 {
		return
	}
	o.edit(func(calls map[uint32]*openCall) {
		maps.DeleteFunc(calls, func(thread uint32, call *openCall) bool { return ended[thread] == call })
	})
}

// watchUnanswered begins the watch, once. Most apps never have a file that can be written through.
func (fs *fileSystem) watchUnanswered() {
	fs.beginsUnanswered.Do(func() {
		watch, err := unanswered.NewWatch(fs.device)
		if err != nil {
			fs.opts.Logger.Debug("the kernel cannot tell which withdrawn requests were writes", "error", err)
		}
		fs.unanswered.Store(watch)
	})
}

// failIfAWriteWasKilled follows the finding that some request was withdrawn.
func (m *Mount) failIfAWriteWasKilled() error {
	unarrived, err := m.fs.unanswered.Load().Writers()
	if err != nil {
		m.fs.fail(fmt.Errorf("look for withdrawn writes: %w", err))
		return m.fs.err()
	}
	writers := map[uint32]volume.Inode{}
	for thread, node := range unarrived {
		writers[thread] = volume.Inode(node)
	}
	for thread, call := range m.fs.openCalls.list() {
		writers[thread] = call.inode
	}
	for thread, inode := range writers {
		if procstat.Killed(int(thread)) {
			m.fs.fail(fmt.Errorf("save %s: %w", m.fs.describe(inode), errKilledWrite))
			return m.fs.err()
		}
	}
	return nil
}
