package driver

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/bootclock"
)

func TestNoLeaseOutlastsAStopOfTheBootClockThatTheWallClockShows(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, time.Millisecond)
	old := c.nodes[0]
	var stoppedAt atomic.Int64
	old.clock = func() time.Duration {
		if at := stoppedAt.Load(); at != 0 {
			return time.Duration(at)
		}
		return bootclock.Now()
	}
	old.gaps = bootclock.NewGaps(old.clock, time.Now)
	c.form(1)
	term := old.machine.term()
	c.await("a lease", func() bool {
		must(t, old.driver.Confirm(t.Context(), term))
		old.driver.mu.Lock() // From here on it takes no step.
		if now := bootclock.Now(); now < old.driver.lease.Load().Until {
			stoppedAt.Store(int64(now))
			return true
		}
		old.driver.mu.Unlock()
		return false
	})
	defer old.driver.mu.Unlock()

	c.mu.Lock()
	old.isolated = true
	c.mu.Unlock()
	for _, n := range c.nodes[1:] {
		n.driver.LivenessChanged(old.name)
	}
	c.write(1, 100)

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if old.driver.Confirm(ctx, term) == nil {
		t.Error("the old leader confirmed a read after the new one's write")
	}
}

func TestAStepOfTheWallClockCostsOnlyANewLease(t *testing.T) {
	t.Parallel()
	for f := range 2 {
		c := newCluster(t, 2*f+1, time.Millisecond)
		n := c.nodes[0]
		var step atomic.Int64
		n.gaps = bootclock.NewGaps(bootclock.Now, func() time.Time { return time.Now().Add(time.Duration(step.Load())) })
		c.form(f)
		term := n.machine.term()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		for _, by := range []time.Duration{0, time.Hour, -2 * time.Hour, time.Second} {
			step.Add(int64(by))
			must(t, n.driver.Confirm(ctx, term))
		}
		cancel()
	}
}
