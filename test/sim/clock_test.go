package sim

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/testkit"
)

// pauseALeaseholder reads at the old leader as it wakes, after the new one has committed writes.
func pauseALeaseholder(t *testing.T, clocksStop bool) {
	s := newScene(t, 1)
	old := s.primary
	term := old.leading
	s.until("hold a lease", func() bool {
		old.step(func(g *group.Group) { g.WantLease(old.now()) })
		return old.group.Lease().Until > old.now()+50*time.Millisecond
	})
	pausedAt := old.now()
	old.paused = true
	s.network.changed(old)
	s.until("get a new primary", func() bool { return s.backup.leading != 0 })
	s.expectWrites()
	if clocksStop {
		old.rate = float64(pausedAt) / float64(s.now)
	}
	if old.group.Lease().Confirms(term, old.now(), old.now()) {
		t.Error("the old leader confirms a stale read")
	}
}

func TestALeaseRunsOutDuringAPause(t *testing.T) {
	t.Parallel()
	pauseALeaseholder(t, false)
}

// The driver notices if the wall clock has gone on. Here no clock has.
func TestALeaseRunsOutWhileAllOfAMachinesClocksAreStopped(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "confirms a stale read") {
		return
	}
	pauseALeaseholder(t, true)
}
