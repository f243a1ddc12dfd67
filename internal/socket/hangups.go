package socket

import (
	"cmp"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// HangUps tells when the other ends of connections close, without reading from them. So a connection costs nothing
// while it carries data. The zero value is ready. It has a goroutine for as long as it watches any connection.
type HangUps struct {
	mu sync.Mutex
	// poller is an epoll instance, and pollerFD its descriptor.
	poller   *os.File
	pollerFD int
	// watched is keyed by numbers that are not reused at once, as descriptors are.
	watched map[int32]func()
	last    int32
}

// Watch calls hungUp once the other end of c has stopped sending, or the connection has failed. hungUp must not block.
// Call stop when done with c, even after an error.
func (h *HangUps) Watch(c *Conn, hungUp func()) (stop func(), err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.poller == nil {
		if err := h.start(); err != nil {
			return func() {}, err
		}
	}
	for h.last++; h.watched[h.last] != nil; {
		h.last++
	}
	number := h.last
	h.watched[number] = hungUp
	closed := c.raw.Control(func(fd uintptr) {
		event := unix.EpollEvent{Events: unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: number}
		err = os.NewSyscallError("epoll_ctl", unix.EpollCtl(h.pollerFD, unix.EPOLL_CTL_ADD, int(fd), &event))
	})
	return sync.OnceFunc(func() { h.forget(number) }), cmp.Or(closed, err)
}

// start needs mu.
func (h *HangUps) start() error {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(fd, true) // so that the runtime's poller takes it. Neither this nor the next call can fail.
	h.poller, h.pollerFD, h.watched = os.NewFile(uintptr(fd), "hang-ups"), fd, map[int32]func(){}
	raw, _ := h.poller.SyscallConn()
	go func() { _ = raw.Read(h.tell) }() // until the poller is closed
	return nil
}

// tell passes on all the events that there are, and asks to be called again when there are more.
func (h *HangUps) tell(poller uintptr) (done bool) {
	var events [64]unix.EpollEvent
	for {
		n, err := unix.EpollWait(int(poller), events[:], 0)
		if n <= 0 && err != unix.EINTR {
			return false
		}
		for _, event := range events[:max(n, 0)] {
			h.mu.Lock()
			hungUp := h.watched[event.Fd]
			h.mu.Unlock()
			if hungUp != nil {
				hungUp()
			}
		}
	}
}

func (h *HangUps) forget(number int32) {
	var unused *os.File
	h.mu.Lock()
	if delete(h.watched, number); len(h.watched) == 0 {
		unused, h.poller = h.poller, nil
	}
	h.mu.Unlock()
	if unused != nil {
		_ = unused.Close() // It waits for tell, which may need mu.
	}
}

// HasUnread reports whether bytes have arrived that have not been read.
func (c *Conn) HasUnread() (has bool) {
	_ = c.raw.Control(func(fd uintptr) { // A closed connection has none.
		bytes, _ := unix.IoctlGetUint32(int(fd), unix.SIOCINQ)
		has = bytes > 0
	})
	return has
}
