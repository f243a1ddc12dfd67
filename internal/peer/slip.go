package peer

// A peer that has restarted, or was out of reach, has not heard this process's later self. But its boot clock has run
// on, while a restore has put this machine's back. So the answer to each [question] has that clock, and a node whose
// memory may go back unannounced compares how far the two have moved since the last answer.
//
// A partition, a signal or a step of the wall clock moves neither. A hypervisor that stops this machine's clock looks
// the same as a restore, and one that sets it forward after a restore hides that.
//
// The peer's clock may also have leapt. A restore breaks every session, so one that has lasted throughout shows that.

import (
	"cmp"
	"sync"
	"time"
)

const (
	// askEvery keeps the time between two answers short, and with it the allowance for drift.
	askEvery = 10 * time.Second
	// A peer's clock may gain leastSlip, and a tenth of the time besides, since a time server may be slewing one.
	leastSlip, driftDivisor = 2 * time.Second, 10
	// clockUnit makes 32 bits last for 17 years.
	clockUnit = time.Second / 8
)

// A reading is of a peer's boot clock. Its upper half names the boot, and is never zero.
// A node of 0.5.0 gives one number that never changes in its place, and later some whose upper half is zero.
type reading uint64

func readingOf(boot uint64, clock time.Duration) reading {
	return reading((boot>>32|1)<<32 | uint64(uint32(clock/clockUnit)))
}

func (r reading) boot() uint64         { return uint64(r >> 32) }
func (r reading) clock() time.Duration { return time.Duration(uint32(r)) * clockUnit }

// clockWitness keeps a peer's last reading across sessions. It is safe for concurrent use.
type clockWitness struct {
	mu   sync.Mutex
	last reading
	// askedAt is this machine's clock before the peer took that reading.
	askedAt time.Duration
	// heardAt is when it came, and slippedAt when a later one first showed a slip, both on [Mesh.clock].
	heardAt, slippedAt time.Duration
}

// A verdict is what a peer's clock shows of this machine.
type verdict int

const (
	sound verdict = iota
	undecided
	slipped
)

// gains reports whether the peer's clock has gained on this machine's, up to a reading that had come by answeredAt.
// No delay can make it seem to have.
func (w *clockWitness) gains(now reading, answeredAt time.Duration) bool {
	own := answeredAt - w.askedAt
	return now.boot() == w.last.boot() && now.clock()-w.last.clock() > own+own/driftDivisor+leastSlip
}

// judge takes a reading that was asked for at a time on this machine's boot clock.
func (w *clockWitness) judge(m *Mesh, now reading, askedAt time.Duration) verdict {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.boot() == 0 {
		return sound
	}
	if w.gains(now, m.bootClock()) {
		w.slippedAt = cmp.Or(w.slippedAt, m.clock())
		if v := m.judgeBySessions(w.heardAt, w.slippedAt); v != sound {
			return v
		}
	}
	w.last, w.askedAt, w.heardAt, w.slippedAt = now, askedAt, m.clock(), 0
	return sound
}

// judgeBySessions looks for one that has worked from before one time until after another. Those that a restore has
// broken seem to be up until they time out, and the verdict waits for that.
func (m *Mesh) judgeBySessions(from, until time.Duration) verdict {
	v := slipped
	for _, r := range *m.published.Load() {
		s := r.session.Load()
		if s == nil || s.heartbeats == nil {
			continue
		}
		if began := s.heartbeats.start.Sub(m.started); began < from {
			if s.heartbeats.hasAnswered(until - began) {
				return sound
			}
			v = undecided
		}
	}
	return v
}
