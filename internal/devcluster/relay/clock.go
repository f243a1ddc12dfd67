package relay

import (
	"container/heap"
	"context"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// clock wakes goroutines on time. Go's own timers wait in epoll, which counts
// whole milliseconds; this one is a timerfd, which epoll reports at once.
type clock struct {
	timer *os.File

	mu       sync.Mutex
	fd       int // negative once stopped
	sleepers sleepers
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
	var expirations [8]byte
	for {
		if _, err := c.timer.Read(expirations[:]); err != nil {
			return
		}
		c.mu.Lock()
		for now := time.Now(); len(c.sleepers) > 0 && !c.sleepers[0].until.After(now); {
			close(heap.Pop(&c.sleepers).(*sleeper).wake)
		}
		c.arm()
		c.mu.Unlock()
	}
}

func (c *clock) arm() {
	if len(c.sleepers) > 0 && c.fd >= 0 {
		wait := max(time.Until(c.sleepers[0].until), 1) // zero would disarm it
		// This can fail only on a bad descriptor or a bad time.
		_ = unix.TimerfdSettime(c.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil)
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
