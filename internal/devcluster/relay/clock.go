package relay

import (
	"container/heap"
	"context"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// leastInterval lets a busy network deliver several pieces on one wake-up. On average
// half of it is added to each delay.
const leastInterval = 100 * time.Microsecond

// clock wakes goroutines on time. Go's own timers wait in epoll, which counts
// whole milliseconds; this one is a timerfd, which epoll reports at once.
type clock struct {
	timer *os.File

	mu       sync.Mutex
	fd       int // negative once stopped
	sleepers sleepers
	fired    time.Time
}

type sleeper struct {
	until time.Time
	wake  chan struct{}
}

func newClock() (*clock, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &clock{timer: os.NewFile(uintptr(fd), "timerfd"), fd: fd}, nil
}

func (c *clock) stop() {
	c.mu.Lock()
	c.fd = -1
	c.mu.Unlock()
	_ = c.timer.Close()
}

func (c *clock) sleepUntil(ctx context.Context, until time.Time) error {
	if time.Until(until) <= 0 {
		return nil
	}
	s := &sleeper{until: until, wake: make(chan struct{})}
	c.mu.Lock()
	if heap.Push(&c.sleepers, s); c.sleepers[0] == s {
		c.arm()
	}
	c.mu.Unlock()
	select {
	case <-s.wake:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *clock) run() {
	raw, err := c.timer.SyscallConn()
	if err != nil { // it has been stopped already
		return
	}
	// Called on each expiry until the timer is closed. Arming it anew resets it, so it need not be read.
	_ = raw.Read(func(uintptr) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.fired = time.Now()
		for len(c.sleepers) > 0 && !c.sleepers[0].until.After(c.fired) {
			close(heap.Pop(&c.sleepers).(*sleeper).wake)
		}
		c.arm()
		return false
	})
}

func (c *clock) arm() {
	if len(c.sleepers) > 0 && c.fd >= 0 {
		next := later(c.sleepers[0].until, c.fired.Add(leastInterval))
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(time.Until(next)), 1))} // zero would disarm it
		// Raw for the same reason as transmit. It can fail only on a bad descriptor or a bad time.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(c.fd), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}
}

// sleepers is a heap, earliest first.
type sleepers []*sleeper

func (s sleepers) Len() int           { return len(s) }
func (s sleepers) Less(i, j int) bool { return s[i].until.Before(s[j].until) }
func (s sleepers) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }
func (s *sleepers) Push(x any)        { *s = append(*s, x.(*sleeper)) }

func (s *sleepers) Pop() any {
	last := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return last
}
