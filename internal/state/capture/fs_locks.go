package capture

import (
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

// releaseGrace is how long the release of a closed file may take to arrive: the
// kernel sends it in the background, after close has returned.
const releaseGrace = 20 * time.Millisecond

// Locks returns the encoded [locks.Report] of the cut being sealed, or nil
// without [Options.Locks]. Call it inside seal, and only if the report will be
// sent, because the next one starts where this one ends.
func (m *Mount) Locks() []byte {
	if !m.fs.opts.Locks {
		return nil
	}
	encoded, writeHeld := m.report.Encode(), m.report.WriteHeld()
	m.report.Taken = locks.History{}
	m.fs.writeHeld.Store(writeHeld)
	m.fs.noteUnlock() // it may have gone since the cut's instant
	return encoded
}

// LocksDue reports, inside seal, whether the report is worth sending even if no
// file has changed: the last one kept live readers waiting, and this one would not.
func (m *Mount) LocksDue() bool { return m.fs.writeHeld.Load() && !m.report.WriteHeld() }

// noteLocks samples the locks at the start of a pass. That is the instant which
// an empty pass captures; by its end the app may have finished a transaction
// and unlocked, with the writes still in the page cache.
func (m *Mount) noteLocks() {
	if m.fs.opts.Locks {
		report := m.fs.locks.Report()
		m.report.Held = report.Held
		m.report.Taken.Merge(report.Taken)
	}
}

// noteUnlock asks for a cut if LocksDue may have become true.
func (fs *fileSystem) noteUnlock() {
	if fs.writeHeld.Load() && !(locks.Report{Held: fs.locks.Held()}).WriteHeld() {
		fs.activity.raise()
	}
}

func holding(in *fuse.LkIn) locks.Holding {
	return locks.Holding{
		Lock: locks.Lock{
			Inode: in.NodeId,
			Start: in.Lk.Start,
			End:   in.Lk.End,
			Write: in.Lk.Typ == syscall.F_WRLCK,
			Flock: in.LkFlags&fuse.LK_FLOCK != 0,
		},
		Holder: locks.Holder{Owner: in.Owner, Handle: in.Fh, PID: in.Lk.Pid},
	}
}

func (fs *fileSystem) GetLk(_ <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	out.Lk.Typ = syscall.F_UNLCK
	if h, found := fs.locks.Conflict(holding(in)); found {
		out.Lk = fuse.FileLock{Start: h.Start, End: h.End, Typ: syscall.F_RDLCK, Pid: h.PID}
		if h.Write {
			out.Lk.Typ = syscall.F_WRLCK
		}
	}
	return fuse.OK
}

func (fs *fileSystem) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	status := fs.setLock(cancel, in, closedTimer)
	if status == fuse.EAGAIN && fs.blockedByClosedFile(in) {
		// A lock that ends with its file must not seem to outlive close.
		status = fs.setLock(nil, in, time.After(releaseGrace))
	}
	return status
}

func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fs.setLock(cancel, in, nil)
}

// closedTimer has always expired.
var closedTimer = func() <-chan time.Time {
	expired := make(chan time.Time)
	close(expired)
	return expired
}()

func (fs *fileSystem) setLock(cancel <-chan struct{}, in *fuse.LkIn, giveUp <-chan time.Time) fuse.Status {
	defer fs.noteUnlock() // a lock may also be downgraded
	if in.Lk.Typ == syscall.F_UNLCK {
		return fs.status(fs.locks.Release(holding(in)))
	}
	for {
		fs.lockGate.RLock()
		retry, err := fs.locks.Acquire(holding(in))
		fs.lockGate.RUnlock()
		if !errors.Is(err, syscall.EAGAIN) {
			return fs.status(err)
		}
		select {
		case <-retry:
		case <-giveUp:
			return fuse.EAGAIN
		case <-cancel:
			if giveUp != nil {
				return fuse.EAGAIN
			}
			return fuse.EINTR
		}
	}
}

func (fs *fileSystem) blockedByClosedFile(in *fuse.LkIn) (closed bool) {
	h, found := fs.locks.Conflict(holding(in))
	fs.nodes.withHandle(h.Handle, func(h *handle) { closed = h.closed })
	return closed || !found
}

// Flush is how the kernel says that a process closed a file, which ends that
// process's fcntl locks on it.
func (fs *fileSystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if !fs.opts.Locks {
		return fuse.ENOSYS
	}
	defer fs.noteUnlock()
	fs.nodes.withHandle(in.Fh, func(h *handle) { h.closed = true })
	return fs.status(fs.locks.Release(locks.Holding{
		Lock:   locks.Lock{Inode: in.NodeId, End: locks.EndOfFile},
		Holder: locks.Holder{Owner: in.LockOwner},
	}))
}
