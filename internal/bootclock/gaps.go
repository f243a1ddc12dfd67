package bootclock

import (
	"sync"
	"sync/atomic"
	"time"
)

// tolerance is the least jump that counts. Smaller ones add up until they do.
const tolerance = time.Millisecond

// Gaps notices when the boot clock may have stood still, as it does under some hypervisors: the wall clock
// has then jumped against it. Slewing moves both alike. Anybody may step a wall clock, so a gap must only
// ever make a node ask again, and never shorten what it has promised. A nil Gaps sees none.
type Gaps struct {
	boot func() time.Duration
	wall func() time.Time
	mu   sync.Mutex
	last atomic.Pointer[gap]
}

type gap struct {
	offset time.Duration // of the wall clock, since
	missed time.Duration
}

// NewGaps compares two clocks, which outside tests are [Now] and [time.Now].
func NewGaps(boot func() time.Duration, wall func() time.Time) *Gaps {
	g := &Gaps{boot: boot, wall: wall}
	g.last.Store(&gap{offset: g.measure()})
	return g
}

// Missed returns how much time the boot clock may have missed in all.
func (g *Gaps) Missed() time.Duration {
	if g == nil {
		return 0
	}
	// In this order a delay between the readings can hide no gap.
	last, boot := g.last.Load(), g.boot()
	if (time.Duration(g.wall().UnixNano()) - boot - last.offset).Abs() > tolerance {
		last = g.recheck()
	}
	return last.missed
}

func (g *Gaps) recheck() *gap {
	g.mu.Lock()
	defer g.mu.Unlock()
	last := g.last.Load()
	offset := g.measure()
	switch jump := offset - last.offset; {
	case jump > tolerance:
		last = &gap{offset, last.missed + jump}
	case jump < -tolerance:
		last = &gap{offset, last.missed}
	}
	g.last.Store(last)
	return last
}

// measure returns the wall clock's offset. It tries again if it was interrupted between its readings.
func (g *Gaps) measure() time.Duration {
	for tries := 1; ; tries++ {
		before, wall := g.boot(), g.wall()
		if g.boot()-before < tolerance/4 || tries == 10 {
			return time.Duration(wall.UnixNano()) - before
		}
	}
}
