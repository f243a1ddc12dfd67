package flusher

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// errLeased reports that a file cannot be opened until its app gives up a lease. The app has now been
// asked to, and has 45 s. No answer may wait for that.
const errLeased = unix.EWOULDBLOCK

// errOnlyPath is what most calls say of a descriptor made with O_PATH.
const errOnlyPath = unix.EBADF

// Synced is how the server must refuse a request of the flusher's to set a file's atime, if the mount has the writeback cache.
// Without that, the kernel writes nothing out for it.
const Synced = unix.ECANCELED

func (m *mount) openUnlessLeased(node uint64) (int, error) {
	return m.open(node, unix.O_RDONLY|unix.O_NONBLOCK)
}

// openPastLease opens a file to read, or else with O_PATH, which no lease holds up.
func (m *mount) openPastLease(node uint64) (int, error) {
	fd, err := m.openUnlessLeased(node)
	if errors.Is(err, errLeased) {
		return m.open(node, unix.O_PATH)
	}
	return fd, err
}

// openAfterLease opens a file to read. A plain open would go on waiting after an abort.
func (m *mount) openAfterLease(node uint64) (int, error) {
	for {
		fd, err := m.openUnlessLeased(node)
		if !errors.Is(err, errLeased) {
			return fd, err
		}
		if err := unix.Fstatfs(m.root, new(unix.Statfs_t)); errors.Is(err, unix.ENOTCONN) {
			return notOpen, err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// syncFile is fsync, also for a descriptor made with O_PATH. Before the kernel asks the server to set a
// time, it takes the file's lock, writes out its pages and times, and waits for them, just as for fsync.
func syncFile(fd int) error {
	err := unix.Fsync(fd)
	for errors.Is(err, unix.EINTR) { // The kernel keeps that for the next fsync, if a thread was killed as it sent times.
		err = unix.Fsync(fd)
	}
	if !errors.Is(err, errOnlyPath) {
		return err
	}
	if err := unix.UtimesNanoAt(fd, "", []unix.Timespec{{}, {Nsec: unix.UTIME_OMIT}}, unix.AT_EMPTY_PATH); !errors.Is(err, Synced) {
		return errors.Join(errors.New("the kernel did not sync a leased file"), err)
	}
	return nil
}
