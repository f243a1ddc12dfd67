package relay

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// leastInterval lets a busy network deliver several pieces on one wake-up. On average
// half of it is added to each delay.
const leastInterval = 100 * time.Microsecond

// clock wakes many goroutines on time, with one alarm.
type clock struct {
	alarm *notify.Alarm

	mu       sync.Mutex
	sleepers sleepers
	fired    time.Time
}

type sleeper struct {
	until time.Time
	wake  chan struct{}
}

func newClock() (*clock, error) {
	alarm, err := notify.NewAlarm()
	return &clock{alarm: alarm}, err
}

func (c *clock) stop() { c.alarm.Close() }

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
	c.alarm.Until(func() bool {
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
	if len(c.sleepers) > 0 {
		c.alarm.Set(later(c.sleepers[0].until, c.fired.Add(leastInterval)))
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
