package driver

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/bootclock"
)

// It makes no difference whether the wall clock shows it.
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
	c.form(1)
	term := old.machine.term()
	must(t, old.driver.Confirm(t.Context(), term))
	old.driver.mu.Lock() // From here on it takes no step.
	stoppedAt.Store(int64(bootclock.Now()))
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

// The boot clock leaps with it here, as after a suspend. Each read asks anew in any case.
func TestAStepOfTheWallClockCostsOnlyANewLease(t *testing.T) {
	t.Parallel()
	for f := range 2 {
		c := newCluster(t, 2*f+1, time.Millisecond)
		n := c.nodes[0]
		var step atomic.Int64
		n.clock = func() time.Duration { return bootclock.Now() + time.Duration(step.Load()) }
		c.form(f)
		term := n.machine.term()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		for _, by := range []time.Duration{0, time.Hour, time.Second} {
			step.Add(int64(by))
			must(t, n.driver.Confirm(ctx, term))
		}
		cancel()
	}
}

// Its peers still seem alive to it, and it has just been confirmed.
func TestALeaderWhoseClockStandsStillConfirmsNothingByItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, time.Millisecond)
	n := c.nodes[0]
	var stoppedAt atomic.Int64
	n.clock = func() time.Duration { return cmp.Or(time.Duration(stoppedAt.Load()), bootclock.Now()) }
	c.form(1)
	term := n.machine.term()
	must(t, n.driver.Confirm(t.Context(), term))
	stoppedAt.Store(int64(bootclock.Now()))
	for _, follower := range c.nodes[1:] {
		follower.driver.mu.Lock() // From here on it answers nothing.
		defer follower.driver.mu.Unlock()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if n.driver.Confirm(ctx, term) == nil {
		t.Error("it confirmed a read that no follower can have heard of")
	}
}
