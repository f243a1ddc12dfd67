package replica

// A member falls asleep when its service has gone unused for as long as the spec
// says. It then stops its app, shelves its copy, and keeps only its place in the
// group, which needs neither messages nor timers. Each member decides for itself,
// and no promise rests on the decision: to the app it is a kill -9 with nothing
// left to commit, and to the group it is nothing at all.

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// busynessHalfLife is in ticks of the host, roughly.
	busynessHalfLife = 8
	// A sleeping member keeps this much of its app's output.
	sleepingOutputBytes = 8 << 10
)

// wakefulness says whether a member's service is in use. Only the host's tick may
// call doze. The zero value is asleep.
type wakefulness struct {
	awake atomic.Bool
	// changed is broadcast when awake is.
	changed notify.Signal

	engaged atomic.Int64 // requests and deploys in progress
	uses    atomic.Int64 // since the last tick
	earlier atomic.Int64 // uses before it, fading
	usedAt  time.Time
}

// use counts signs of life, and reports whether they ended a sleep.
func (w *wakefulness) use(count int64) (woke bool) {
	w.uses.Add(count)
	if woke = !w.awake.Load() && !w.awake.Swap(true); woke {
		w.changed.Broadcast()
	}
	return woke
}

// busyness ranks members that wait for the same thing. It is zero for one that sleeps.
func (w *wakefulness) busyness() int64 {
	if !w.awake.Load() {
		return 0
	}
	return 1 + w.uses.Load() + w.earlier.Load()
}

// doze reports whether the member has now fallen asleep, which it never does if after is zero.
func (w *wakefulness) doze(now time.Time, after time.Duration) (fell bool) {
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

// await reports whether the member was awake before ctx ended.
func (w *wakefulness) await(ctx context.Context) bool {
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

// use keeps the member awake, or wakes it.
func (m *member) use(count int64) {
	if !m.wakefulness.use(count) {
		return
	}
	if s := m.stay.Load(); s != nil {
		s.heedMembers()
		s.machine.shelf.nudge()
	}
}

// engage wakes the member, and keeps it awake until done is called.
func (m *member) engage() (done func()) {
	m.wakefulness.engaged.Add(1)
	m.use(1)
	return func() { m.wakefulness.engaged.Add(-1) }
}

// tick is all that the passing of time does to a member.
func (m *member) tick(now time.Time, freeBytes int64) {
	s := m.stay.Load()
	if m.spec().Sleep == 0 || m.wakefulness.awake.Load() && s != nil && s.interrupted() {
		m.use(1)
	}
	fell := m.wakefulness.doze(now, m.spec().Sleep)
	if fell {
		m.output.Shrink(sleepingOutputBytes)
	}
	if s == nil {
		return
	}
	if m.wakefulness.awake.Load() {
		s.frugal = false
		s.heedMembers()
	} else {
		s.frugal = s.frugal || fell && s.allUp()
		s.machine.shelf.tick()
	}
	s.tendRoom(freeBytes)
	if err := s.logs.Err(); err != nil {
		s.fail(fmt.Errorf("the node's log failed: %w", err))
	}
}

// interrupted reports whether the app cannot be used just now, for an election or
// its own start. That is no sign of its being idle.
func (s *stay) interrupted() bool {
	t := s.machine.tenure.Load()
	if p := t.current(); p != nil {
		stats := p.Stats()
		return !stats.Healthy && stats.AppFailures == 0
	}
	return t != nil || s.driver.Status().Leader == ""
}

// heedMembers has the loss of another member's node noticed quickly.
func (s *stay) heedMembers() {
	for _, node := range *s.nodes.Load() {
		s.member.host.Peers.Heed(node)
	}
}

func (s *stay) allUp() bool {
	for _, m := range s.driver.Status().Members {
		if !m.Up {
			return false
		}
	}
	return true
}
