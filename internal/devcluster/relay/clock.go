package relay

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// leastInterval lets a busy network deliver several pieces on one wake-up. On average
	// half of it is added to each delay, and so is the time that waking takes.
	leastInterval = 100 * time.Microsecond
	// With spareCores or more, the clock instead wakes spinFor early and waits awake. That
	// takes up to a core, and makes a round trip true to within the time of two writes.
	spareCores, spinFor = 16, 150 * time.Microsecond
)

// clock wakes many goroutines on time, with one alarm.
type clock struct {
	alarm *notify.Alarm
	spins bool

	mu       sync.Mutex
	sleepers []*sleeper // earliest first
	fired    time.Time
}

type sleeper struct {
	until time.Time
	first func() // or nil
	wake  chan struct{}
}

func newClock() (*clock, error) {
	alarm, err := notify.NewAlarm()
	return &clock{alarm: alarm, spins: runtime.NumCPU() >= spareCores}, err
}

func (c *clock) stop() { c.alarm.Close() }

func (c *clock) sleepUntil(ctx context.Context, until time.Time) error {
	return c.sleepThen(ctx, until, nil)
}

// sleepThen is sleepUntil, but if it has to sleep, a clock that is on time calls first
// then, sooner than the caller could wake. After an error that may yet happen.
func (c *clock) sleepThen(ctx context.Context, until time.Time, first func()) error {
	if time.Until(until) <= 0 {
		return nil
	}
	s := &sleeper{until: until, first: first, wake: make(chan struct{})}
	c.mu.Lock()
	i, _ := slices.BinarySearchFunc(c.sleepers, until, func(other *sleeper, until time.Time) int { return other.until.Compare(until) })
	c.sleepers = slices.Insert(c.sleepers, i, s)
	if i == 0 {
		c.arm()
	}
	c.mu.Unlock()
	if !notify.Await(ctx, s.wake) {
		return ctx.Err()
	}
	return nil
}

func (c *clock) run() {
	c.alarm.Until(func() bool {
		for s := c.next(); s != nil; s = c.next() {
			if s.first != nil && c.spins && time.Since(s.until) < spinFor {
				s.first()
			}
			close(s.wake)
		}
		return false
	})
}

// next returns a sleeper whose time has come, or else sets the alarm.
func (c *clock) next() *sleeper {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.sleepers) > 0 {
		c.fired = time.Now()
		first := c.sleepers[0]
		until := first.until
		if !until.After(c.fired) {
			c.sleepers = slices.Delete(c.sleepers, 0, 1)
			return first
		} else if !c.spins || until.Sub(c.fired) > spinFor {
			break
		}
		c.mu.Unlock()
		for now := time.Now(); now.Before(until); {
			now = time.Now()
		}
		c.mu.Lock()
	}
	c.arm()
	return nil
}

func (c *clock) arm() {
	switch {
	case len(c.sleepers) == 0:
	case c.spins:
		c.alarm.Set(c.sleepers[0].until.Add(-spinFor))
	default:
		c.alarm.Set(later(c.sleepers[0].until, c.fired.Add(leastInterval)))
	}
}
