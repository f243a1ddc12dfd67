package replica

// A member falls asleep when its service has gone unused for as long as the spec
// says. It then stops its app, shelves its copy, and keeps only its place in the
// group, which needs neither messages nor timers. Each member decides for itself,
// and no promise rests on the decision: to the app it is a kill -9 with nothing
// left to commit, and to the group it is nothing at all.

import (
	"fmt"
	"time"
)

// A sleeping member keeps this much of its app's output.
const sleepingOutputBytes = 8 << 10

// use keeps the member awake, or wakes it.
func (m *member) use(count int64) {
	if !m.wakefulness.Use(count) {
		return
	}
	if s := m.stay.Load(); s != nil {
		s.heedMembers()
		s.machine.shelf.nudge()
	}
}

// engage wakes the member, and keeps it awake until done is called.
func (m *member) engage() (done func()) {
	m.wakefulness.Engage()
	m.use(1)
	return m.wakefulness.Disengage
}

// tick is all that the passing of time does to a member.
func (m *member) tick(now time.Time, freeBytes int64) {
	s := m.stay.Load()
	if m.spec().Sleep == 0 || m.wakefulness.Awake() && s != nil && s.interrupted() {
		m.use(1)
	}
	fell := m.wakefulness.Doze(now, m.spec().Sleep)
	if fell {
		m.output.Shrink(sleepingOutputBytes)
	}
	if s == nil {
		return
	}
	if m.wakefulness.Awake() {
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
