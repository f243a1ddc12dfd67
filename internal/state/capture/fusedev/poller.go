package fusedev

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// poller reports once that the device has a request, and not again until it is rearmed.
// If the runtime's poller watched the device itself, every request would wake a
// thread for nothing while the last was still being answered, at the app's expense.
type poller struct {
	epoll  *os.File
	device int
}

var oneShot = unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}

// newPoller needs a device that is mounted, because until then it has no queue to wait on.
func newPoller(device int) (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create", err)
	}
	if err := errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, device, &oneShot)); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_ctl", err), unix.Close(fd))
	}
	return &poller{os.NewFile(uintptr(fd), "poller"), device}, nil
}

// run calls answer now and whenever the device has a request, until it returns false or the poller is closed.
func (p *poller) run(answer func() bool) {
	raw, _ := p.epoll.SyscallConn() // fails only for a nil file
	_ = raw.Read(func(fd uintptr) (done bool) {
		var events [1]unix.EpollEvent
		_, _ = unix.EpollWait(int(fd), events[:], 0) // taking the event is what clears it
		return !answer() || unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, p.device, &oneShot) != nil
	})
}

func (p *poller) close() error { return p.epoll.Close() }
