package flusher

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

// Locker takes fcntl locks on a following mount from the node's own process, which
// saves a live reader two trips to the flusher in every move. The kernel keeps such locks
// to itself, and closes these files without waiting for the server, so only opening them is
// left to the flusher. Its calls must not overlap those of its Link.
type Locker struct {
	link  *Link
	files fileSet
}

// NewLocker returns a Locker with no files. It must be closed.
func NewLocker(link *Link) *Locker { return &Locker{link: link, files: fileSet{}} }

// Track replaces the set of files that Fence and Flush cover.
func (l *Locker) Track(files []File) { l.files.track(files) }

// Fence lists the locks that others hold on the tracked files, and write-locks all the rest of each
// until Hold. It fails with EAGAIN if somebody takes a lock in between.
func (l *Locker) Fence() (all []locks.Lock, err error) {
	if err := l.files.openAll(l.link.borrow); err != nil {
		return nil, err
	}
	for node, f := range l.files.opened {
		if !f.tracked {
			continue
		}
		held, err := othersLocks(f.fd, node)
		if err == nil {
			f.locked, f.fenced = true, true
			err = setLocks(f.fd, unix.F_WRLCK, gaps(held))
		}
		if err != nil {
			return nil, err
		}
		all = append(all, held...)
	}
	return all, nil
}

// Hold makes the Locker's own locks just these read locks, which must be sorted
// and merged. Those that it has already never lapse.
func (l *Locker) Hold(wanted []locks.Lock) error {
	byNode := make(map[uint64][]locks.Lock)
	for _, lock := range wanted {
		byNode[lock.Inode] = append(byNode[lock.Inode], lock)
		l.files.get(lock.Inode)
	}
	for node, f := range l.files {
		f.locked = len(byNode[node]) > 0
	}
	if err := l.files.openAll(l.link.borrow); err != nil {
		return err
	}
	// Closing would not do: a child that is being forked shares the descriptor, and so its locks.
	for node, f := range l.files.opened {
		if !f.fenced && slices.Equal(f.held, byNode[node]) {
			continue
		}
		f.fenced = true // until both calls have succeeded
		if err := setLocks(f.fd, unix.F_RDLCK, byNode[node]); err != nil {
			return err
		}
		if err := setLocks(f.fd, unix.F_UNLCK, gaps(byNode[node])); err != nil {
			return err
		}
		f.fenced, f.held = false, byNode[node]
	}
	l.files.closeUnused()
	return nil
}

// Flush does what a pass does, for those of the writable files that wanted chooses. For a clean file it waits for nobody.
// A file that is likely to be dirty is better left to the flusher: if the node is killed together with
// its flusher while it waits here, nothing aborts the mount.
// restOf, if set, returns what tells that a descriptor's file needs no flush.
func (l *Locker) Flush(wanted func(node uint64) bool, restOf func(fd int) func() bool) error {
	if err := l.files.openAll(l.link.borrow); err != nil {
		return err
	}
	for node, f := range l.files.opened {
		if !f.writable || !wanted(node) || restOf != nil && l.IsAtRest(node, restOf) {
			continue
		}
		if err := unix.Fsync(f.fd); err != nil {
			return err
		}
	}
	return nil
}

// IsAtRest reports whether a file is open here, and is known to need no flush.
func (l *Locker) IsAtRest(node uint64, restOf func(fd int) func() bool) bool {
	f := l.files[node]
	if f == nil || f.fd == notOpen {
		return false
	}
	if f.isAtRest == nil {
		f.isAtRest = restOf(f.fd)
	}
	return f.isAtRest()
}

// Close lets go of the files. Call it while the Link is open: the last file of a mount
// frees its page cache, which takes a while.
func (l *Locker) Close() { l.files.close() }

// WithPath calls use with a descriptor that only names a tracked file, and so makes no request as it is closed.
func (l *Link) WithPath(node uint64, use func(fd int)) error {
	fd, err := l.borrowBy(opLendPath, node)
	if err != nil {
		return err
	}
	use(fd)
	return unix.Close(fd)
}

func (l *Link) borrow(node uint64) (fd int, err error) { return l.borrowBy(opLend, node) }

// borrowBy has the flusher open a file. One byte, with the descriptor if there is one, precedes its reply.
func (l *Link) borrowBy(op op, node uint64) (fd int, err error) {
	if err := l.send(request{op: op, files: []File{{Node: node}}}); err != nil {
		return notOpen, err
	}
	rights, rightsLen := make([]byte, unix.CmsgSpace(4)), 0
	err = l.socket.await(func() error {
		_, rightsLen, _, _, err = unix.Recvmsg(int(l.conn.file.Fd()), make([]byte, 1), rights, unix.MSG_CMSG_CLOEXEC)
		return err
	})
	if err != nil {
		return notOpen, fmt.Errorf("hear from the flusher: %w", err)
	}
	fd, arrived := descriptorIn(rights[:rightsLen])
	if _, err = l.conn.readReply(); err == nil && !arrived {
		err = syscall.EMFILE
	} else if err != nil && arrived {
		_ = unix.Close(fd)
	}
	return fd, err
}

// lend is the flusher's side of borrow.
func (m *mount) lend(c conn, node uint64, flags int) error {
	var rights []byte
	fd, err := m.open(node, flags)
	if err == nil {
		defer func() { _ = unix.Close(fd) }()
		rights = unix.UnixRights(fd)
	}
	return errors.Join(err, unix.Sendmsg(int(c.file.Fd()), []byte{0}, rights, nil, unix.MSG_NOSIGNAL))
}

func descriptorIn(rights []byte) (fd int, ok bool) {
	if messages, err := unix.ParseSocketControlMessage(rights); err == nil && len(messages) == 1 {
		if fds, err := unix.ParseUnixRights(&messages[0]); err == nil && len(fds) == 1 {
			return fds[0], true
		}
	}
	return notOpen, false
}
