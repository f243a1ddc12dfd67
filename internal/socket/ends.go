//go:build linux

package socket

import (
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// breakage keeps a failure that the kernel has reported to a write. It reports each only once, and a read would
// then be given what looks like a clean end.
type breakage struct {
	// mu is held from the beginning of a system call that writes until its failure is in errno.
	mu    sync.Mutex
	errno syscall.Errno
	// isLate is set once a failure is known to have come after the other end had finished.
	isLate atomic.Bool
}

func (b *breakage) write(fd uintptr, p []byte) (int, syscall.Errno) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n, errno := write(fd, p)
	switch errno {
	case 0, unix.EAGAIN:
	case unix.EPIPE: // The other end had finished before it failed, or the failure has been reported already.
	default:
		b.errno = errno
	}
	return n, errno
}

func (b *breakage) cause() syscall.Errno {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.errno
}

// HasReadEnd reports whether a read has returned [io.EOF].
func (c *Conn) HasReadEnd() bool { return c.hasReadEnd.Load() }

// HasFailed reports whether the connection is closed, or has a failure that no read has been told of.
func (c *Conn) HasFailed() bool {
	events, err := c.poll(0)
	return err != nil || events&unix.POLLERR != 0 || c.broken.cause() != 0 || c.broken.isLate.Load()
}

// FailedAfterItsEnd reports whether the other end had finished before it failed, so that all it sent can still be read.
func (c *Conn) FailedAfterItsEnd() bool {
	b := &c.broken
	b.mu.Lock()
	defer b.mu.Unlock()
	err := c.raw.Control(func(fd uintptr) {
		switch errno, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ERROR); syscall.Errno(errno) {
		case 0:
		case unix.EPIPE:
			b.isLate.Store(true)
		default:
			b.errno = syscall.Errno(errno)
		}
	})
	return err == nil && b.isLate.Load()
}

// Undelivered returns how many written bytes the other end has yet to acknowledge, or zero if it never will.
func (c *Conn) Undelivered() (bytes int) {
	if c.info().State != unix.BPF_TCP_CLOSE {
		_ = c.raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return bytes
}

// Delivered returns how many bytes the other end has acknowledged.
func (c *Conn) Delivered() uint64 { return c.info().Bytes_acked }

// AwaitRoom returns once a small write would not wait.
func (c *Conn) AwaitRoom() {
	_ = c.raw.Write(func(fd uintptr) bool { return ready(fd, unix.POLLOUT) != 0 }) // The write meets any failure again.
}
