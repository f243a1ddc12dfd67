//go:build linux

package socket

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// HangUps tells when the other ends of connections have closed, without reading from them. A read
// that waited for that would cost each request a goroutine, a system call and two wake-ups.
type HangUps struct {
	epoll *os.File

	mu      sync.Mutex
	last    int32
	watched map[int32]func()
}

// WatchHangUps starts a goroutine, which lasts until [HangUps.Close].
func WatchHangUps() (*HangUps, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(fd, true) // so that the runtime's poller takes it; this fails only for a bad descriptor
	h := &HangUps{epoll: os.NewFile(uintptr(fd), "hang-ups"), watched: map[int32]func(){}}
	raw, _ := h.epoll.SyscallConn() // fails only for a nil file
	go func() { _ = raw.Read(h.tellAll) }()
	return h, nil
}

// tellAll always asks to be called again.
func (h *HangUps) tellAll(fd uintptr) (done bool) {
	for events := make([]unix.EpollEvent, 64); ; {
		n, _ := unix.EpollWait(int(fd), events, 0) // It does not wait, and so is not interrupted.
		if n <= 0 {
			return false
		}
		for _, event := range events[:n] {
			h.tell(event.Fd)
		}
	}
}

func (h *HangUps) tell(number int32) {
	h.mu.Lock()
	gone := h.watched[number]
	delete(h.watched, number)
	h.mu.Unlock()
	if gone != nil {
		gone()
	}
}

// add numbers a connection. Its descriptor would not do, since that may be another's by the time that an event is read.
func (h *HangUps) add(gone func()) (number int32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for h.last++; h.watched[h.last] != nil; {
		h.last++
	}
	h.watched[h.last] = gone
	return h.last
}

// Close ends the watching.
func (h *HangUps) Close() error { return h.epoll.Close() }

// OnHangUp has gone called once, when the other end stops sending, the connection fails or c is closed. It is
// called at once if c cannot be watched. gone must not block, and a connection takes only one.
func (c *Conn) OnHangUp(h *HangUps, gone func()) {
	number := h.add(gone)
	c.onClose.Store(new(func() { h.tell(number) }))
	epoll, _ := h.epoll.SyscallConn() // fails only for a nil file
	isWatched := false
	_ = epoll.Control(func(epoll uintptr) { // Neither runs for a descriptor that is closed.
		_ = c.raw.Control(func(fd uintptr) {
			event := unix.EpollEvent{Events: unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: number}
			isWatched = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, int(fd), &event) == nil
		})
	})
	if !isWatched {
		h.tell(number)
	}
}
