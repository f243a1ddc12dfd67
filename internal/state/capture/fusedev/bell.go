package fusedev

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// bell rings once when the device has a request, and not again until it is reset.
// If the runtime's poller watched the device itself, every request would wake a
// thread for nothing while the last was still being answered, at the app's expense.
type bell struct {
	epoll  *os.File
	device int
}

var ringOnce = unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}

// newBell needs a device that is mounted, because until then it has no queue to wait on.
func newBell(device int) (*bell, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create", err)
	}
	if err := errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, device, &ringOnce)); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_ctl", err), unix.Close(fd))
	}
	return &bell{os.NewFile(uintptr(fd), "bell"), device}, nil
}

// attend calls answer now and after each ring, until it returns false or the bell is closed.
func (b *bell) attend(answer func() bool) {
	raw, _ := b.epoll.SyscallConn() // fails only for a nil file
	_ = raw.Read(func(fd uintptr) (done bool) {
		var events [1]unix.EpollEvent
		_, _ = unix.EpollWait(int(fd), events[:], 0) // taking the event is what silences it
		return !answer() || unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, b.device, &ringOnce) != nil
	})
}

func (b *bell) close() error { return b.epoll.Close() }
