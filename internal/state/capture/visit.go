package capture

import (
	"os"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
)

// Visit holds an app that runs on a standby before its promotion. Whatever would show it anything of the
// state waits, as on a slow disk. So it can have cached nothing that changes meanwhile.
//
// The kernel knows no names on a standby, and keeps none of its root's attributes, so each such call makes
// a request about the root. A Visit outlasts the promotion, and is safe for concurrent use.
type Visit struct {
	fs      *fileSystem
	isApp   func(thread int) bool
	decide  sync.Once
	decided chan struct{}
	// refused may be read once decided is closed.
	refused bool
	calls   atomic.Int64
}

// Expect begins the visit of an app that has yet to run. isApp tells its threads from all others,
// such as an operator's df, which never wait. The last visit must have ended.
func (s *Standby) Expect(isApp func(thread int) bool) *Visit {
	v := &Visit{fs: s.mount.fs, isApp: isApp, decided: make(chan struct{})}
	v.fs.visit.Store(v)
	return v
}

// Reached reports whether the app has tried to look at its state.
func (v *Visit) Reached() bool { return v.Calls() > 0 }

// Calls counts those of the app's that have had to wait.
func (v *Visit) Calls() int64 { return v.calls.Load() }

// Refuse fails the app's calls, those that are waiting included. Until then it cannot be killed.
func (v *Visit) Refuse() { v.decide.Do(func() { v.refused = true; close(v.decided) }) }

// End lets the app's calls go on. The mount must have been promoted, or else the app be dead.
func (v *Visit) End() {
	v.fs.visit.CompareAndSwap(v, nil)
	v.decide.Do(func() { close(v.decided) })
}

// mayHoldVisitor reports whether such a request may wait in [fileSystem.admitsVisitor].
func (fs *fileSystem) mayHoldVisitor(op fusedev.Op) bool {
	switch op {
	case fusedev.OpGetAttr, fusedev.OpLookup, fusedev.OpSetAttr, fusedev.OpStatFs, fusedev.OpOpenDir,
		fusedev.OpStatx, fusedev.OpListXattr:
		return fs.visit.Load() != nil
	}
	return false
}

// admitsVisitor reports whether a request may go on. One of a visiting app first waits for that to be decided.
func (fs *fileSystem) admitsVisitor(in *fuse.InHeader) bool {
	v := fs.visit.Load()
	const outsideNamespace = 0 // the ID of a thread that this process cannot see, and so did not start
	if v == nil || fs.fromFlusher(in) || in.Pid == outsideNamespace {
		return true
	}
	if ownThread := unix.Tgkill(os.Getpid(), int(in.Pid), 0) == nil; ownThread || !v.isApp(int(in.Pid)) {
		return true
	}
	v.calls.Add(1)
	select {
	case <-v.decided:
		return !v.refused
	case <-fs.unmounted:
		return false
	}
}
