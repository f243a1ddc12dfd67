package flusher

// A sound call can take any time, since it waits for the app's locks and for the mount. So none has a deadline.
// But a debugger or a frozen control group can hold the flusher itself, and its node would go on leading services
// that it cannot serve. So a caller that waits looks whether the flusher runs at all, and replaces one that does not.

import (
	"cmp"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A flusher is given up after maxHeldLooks in a row. They are counted and not timed, since the node may be paused too.
const lookGap, maxHeldLooks = time.Second, 10

// ErrHeld fails all links to a flusher that has stopped running. The next link gets another.
var ErrHeld = errors.New("the flusher does not run, and has been killed")

// watchedSocket is the node's end of a link.
type watchedSocket struct {
	file    *os.File
	flusher *child
	// thread serves the link. It is zero until the flusher has said so.
	thread uint32
}

func setTimeouts(socket *os.File) error {
	fd, gap := int(socket.Fd()), unix.NsecToTimeval(int64(lookGap))
	return errors.Join(unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &gap),
		unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &gap))
}

// Read and Write go past package os, which would hide a signal from await and begin the timeout again.
func (s *watchedSocket) Read(p []byte) (int, error) {
	n, err := s.transfer(unix.Read, p)
	if n == 0 && len(p) > 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (s *watchedSocket) Write(p []byte) (n int, err error) {
	for more := 0; n < len(p) && err == nil; n += more {
		more, err = s.transfer(unix.Write, p[n:])
	}
	return n, err
}

func (s *watchedSocket) transfer(call func(fd int, p []byte) (int, error), p []byte) (n int, err error) {
	raw, err := s.file.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(fd uintptr) {
		err = s.await(func() (err error) {
			n, err = call(int(fd), p)
			return err
		})
	})
	return max(n, 0), cmp.Or(closed, err)
}

// await repeats a call on the socket for as long as it times out or is interrupted, and the flusher runs.
func (s *watchedSocket) await(call func() error) error {
	for tracedLooks, lookedAt := 0, time.Now(); !s.flusher.abandoned.Load(); {
		switch err := call(); {
		case errors.Is(err, unix.EINTR) && time.Since(lookedAt) < lookGap:
			continue
		case !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.EAGAIN):
			return err
		}
		lookedAt = time.Now()
		tracedLooks++
		if !isTraced(s.thread) {
			tracedLooks = 0
		}
		if max(tracedLooks, s.flusher.pulse.missed(s.flusher.control)) >= maxHeldLooks {
			s.flusher.abandoned.Store(true)
			_ = s.flusher.process.Kill() // it fails only for one that has ended
		}
	}
	return ErrHeld
}

// isTraced reports whether a debugger has stopped a thread. It may let the others run.
func isTraced(thread uint32) bool {
	proc, err := procfs.NewProc(int(thread))
	if err != nil {
		return false
	}
	stat, err := proc.Stat()
	return err == nil && stat.State == "t"
}

// pulse sends messages without a link on a control socket. A flusher takes those at once, whatever its links wait for.
type pulse struct {
	mu       sync.Mutex
	lookedAt time.Time
	misses   int
}

// missed returns at how many looks in a row the flusher had left a message unread. All its links share the count.
func (p *pulse) missed(control *os.File) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.lookedAt) < lookGap*9/10 {
		return p.misses
	}
	p.lookedAt = time.Now()
	if unread, err := unix.IoctlGetInt(int(control.Fd()), unix.SIOCOUTQ); err == nil && unread > 0 {
		p.misses++
	} else {
		p.misses = 0
		_, _ = control.Write([]byte{0}) // The links of a dead flusher end by themselves.
	}
	return p.misses
}
