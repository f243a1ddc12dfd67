// Package wake decides when a member's service has gone unused for long enough to sleep.
//
// A use that races with falling asleep is never lost: it either keeps the member
// awake or wakes it. Counting one takes no lock while the member is awake. The
// package reads no clock and starts no goroutines.
package wake

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// busynessHalfLife is in calls of [State.Doze], roughly.
const busynessHalfLife = 8

// State says whether a member's service is in use. Only one goroutine may
// call Doze. The zero value is asleep.
type State struct {
	awake atomic.Bool
	// changed is broadcast when awake is.
	changed notify.Signal

	engaged atomic.Int64 // requests and deploys in progress
	uses    atomic.Int64 // since the last tick
	earlier atomic.Int64 // uses before it, fading
	usedAt  time.Time
}

// Awake reports whether the service is in use.
func (w *State) Awake() bool { return w.awake.Load() }

// Changed returns a channel that is closed when Awake may next have changed.
func (w *State) Changed() <-chan struct{} { return w.changed.Wait() }

// Engage keeps a member that is awake from falling asleep until Disengage is called.
func (w *State) Engage() { w.engaged.Add(1) }

// Disengage undoes one Engage.
func (w *State) Disengage() { w.engaged.Add(-1) }

// Use counts signs of life, and reports whether they ended a sleep.
func (w *State) Use(count int64) (woke bool) {
	w.uses.Add(count)
	if woke = !w.awake.Load() && !w.awake.Swap(true); woke {
		w.changed.Broadcast()
	}
	return woke
}

// Busyness ranks members that wait for the same thing. It is zero for one that sleeps.
func (w *State) Busyness() int64 {
	if !w.awake.Load() {
		return 0
	}
	return 1 + w.uses.Load() + w.earlier.Load()
}

// Doze reports whether the member has now fallen asleep, which it never does if after is zero.
func (w *State) Doze(now time.Time, after time.Duration) (fell bool) {
	if !w.awake.Load() {
		return false
	}
	uses := w.uses.Swap(0)
	w.earlier.Store(w.earlier.Load()*(busynessHalfLife-1)/busynessHalfLife + uses)
	if uses > 0 || w.engaged.Load() > 0 {
		w.usedAt = now
	}
	if after == 0 || now.Sub(w.usedAt) < after {
		return false
	}
	// A use that came meanwhile either sees this, or is seen below.
	w.awake.Store(false)
	if fell = w.uses.Load() == 0; !fell {
		w.awake.Store(true)
	}
	w.changed.Broadcast()
	return fell
}

// Await reports whether the member was awake before ctx ended.
func (w *State) Await(ctx context.Context) bool {
	for ctx.Err() == nil {
		changed := w.changed.Wait()
		if w.awake.Load() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}
