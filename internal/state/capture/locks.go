package capture

import (
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

// releaseGrace is how long the release of a closed file may take to arrive: the
// kernel sends it in the background, after close has returned. Too short a
// grace refuses a free lock on a busy machine; too long a one only delays a refusal.
const releaseGrace = 500 * time.Millisecond

// requestsBeforeRelease is how much writeback a release can be queued behind: a request for each dirty page.
// A slow machine takes longer than any fixed grace to answer those, so the grace also lasts that many answers.
const requestsBeforeRelease = maxDirtyBytes / (4 << 10)

// lockState is what a Mount knows of locks. Its flushMu guards it.
type lockState struct {
	// report is as of the last pass's start. While an empty pass starts, the app's
	// files stand still, so a store in mid-change holds its lock throughout.
	// Later it may have finished and unlocked, with its writes still in the cache.
	report    locks.Report
	reported  []locks.Lock // held, by the last report
	relisting relisting
	unsure    bool            // a write lock has been taken since the last listing began
	owners    locks.Owners    // see [Mount.LockOwners]
	watch     *locks.Watch    // on a primary's mount
	proxies   []locks.Lock    // on a reader's
	locker    *flusher.Locker // which holds them
}

func (m *Mount) watchLocks() {
	var root unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, m.dir, unix.AT_STATX_DONT_SYNC, 0, &root) // asks the server nothing
	if err == nil {
		m.locks.watch, err = locks.NewWatch(root.Dev_major, root.Dev_minor)
	}
	if err != nil {
		m.fs.opts.Logger.Warn("file locks cannot be traced, so live readers will wait for `health` after each change, and restart if they hold any", "error", err)
	}
}

// noteTakenLocks takes in the write locks that have been taken since the last call.
func (m *Mount) noteTakenLocks() {
	if !m.fs.opts.Locks || m.fs.opts.Follow {
		return
	}
	traced := m.locks.note(m.locks.watch.Taken()) && m.locks.watch != nil
	m.locks.unsure = m.locks.note(m.fs.flocks.Taken()) || traced || m.locks.unsure
}

func (s *lockState) note(taken locks.History, by locks.Owners) (some bool) {
	s.report.Taken.Merge(taken)
	s.owners.Merge(by)
	s.relisting.taken.Merge(taken)
	return !taken.Empty()
}

// heldFlocks wakes the probe for a lock on a directory, since no request tells of its release.
func (m *Mount) heldFlocks() []locks.Lock {
	onDirectories := m.locks.watch.HeldOnDirectories()
	if len(onDirectories) > 0 {
		m.fs.nodes.opened.raise()
	}
	return append(m.fs.flocks.Held(), onDirectories...)
}

// LockOwners returns the processes that have taken write locks since the last call, and whether any such lock is held. Call it inside seal.
func (m *Mount) LockOwners() (owners locks.Owners, held bool) {
	owners, m.locks.owners = m.locks.owners, locks.Owners{}
	return owners, m.locks.report.WriteHeld() || m.locks.unsure
}

// LockOwnersSoFar is LockOwners between cuts.
func (m *Mount) LockOwnersSoFar() (owners locks.Owners, held bool) {
	m.flushMu.Lock()
	defer m.flushMu.Unlock()
	_ = m.flush() // a failure raises Activity, and the next cut reports it
	return m.LockOwners()
}

// Locks returns the encoded [locks.Report] of the cut being sealed, or nil
// without [Options.Locks]. Call it inside seal, and only if the report will be
// sent, because the next one starts where this one ends.
func (m *Mount) Locks() []byte {
	if !m.fs.opts.Locks {
		return nil
	}
	report := m.locks.report
	m.locks.report.Taken, m.locks.reported = locks.History{}, report.Held
	return report.Encode()
}

// LocksDue reports, inside seal, whether the report is worth sending even if no
// file has changed: the last one listed a lock that has been let go, and for which
// live readers may be waiting. [Mount.Activity] receives when that comes about.
func (m *Mount) LocksDue() bool {
	now := m.locks.report
	return !now.WriteHeld() && slices.ContainsFunc(m.locks.reported, func(l locks.Lock) bool { return !now.Covers(l) })
}

// SetLkw serves flock. The kernel keeps fcntl locks to itself.
func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	for retry := fs.flock(in); retry != nil; retry = fs.flock(in) {
		select {
		case <-retry:
		case <-cancel:
			return fuse.EINTR
		case <-fs.unmounted:
			return fuse.EIO
		}
	}
	return fuse.OK
}

// SetLk serves flock with LOCK_NB. The lock in the way may belong to a file that is
// closed already, so it refuses only when no release can still be on its way.
func (fs *fileSystem) SetLk(_ <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fs.tryFlock(in, fs.server.Idle, fs.server.Answered)
}

func (fs *fileSystem) tryFlock(in *fuse.LkIn, idle func() bool, answered func() int64) fuse.Status {
	const recheck = 50 * time.Microsecond
	began, answeredBefore := time.Now(), answered()
	for {
		graceIsOver := time.Since(began) > releaseGrace && answered()-answeredBefore > requestsBeforeRelease
		settled := idle() || graceIsOver
		if fs.flock(in) == nil {
			return fuse.OK
		} else if settled {
			return fuse.EAGAIN
		}
		time.Sleep(recheck)
	}
}

func (fs *fileSystem) flock(in *fuse.LkIn) (retry <-chan struct{}) {
	if in.Lk.Typ == syscall.F_UNLCK {
		fs.flocks.Release(in.NodeId, in.Fh)
		return nil
	}
	if in.Lk.Typ == syscall.F_WRLCK { // A cut begins another pass if one is taken.
		fs.waitWhileStill()
	}
	fs.entryGate.RLock()
	defer fs.entryGate.RUnlock()
	return fs.flocks.Acquire(in.NodeId, in.Fh, int(in.Lk.Pid), in.Lk.Typ == syscall.F_WRLCK)
}
