package sim

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
)

// read begins a read at a node, and returns whether that is confirmed yet.
func (s *scene) read(n *node) (confirmed func() bool) {
	term, ask := n.leading, n.group.Confirmation().Next
	n.step(func(g *group.Group) { g.WantConfirmation(n.now()) })
	return func() bool { return n.group.Confirmation().Confirms(term, ask) }
}

// pauseALeaseholder reads at the old leader as it wakes, after the new one has committed writes.
// Its followers had just promised not to vote, and their last grants reach it only after the read.
func pauseALeaseholder(t *testing.T, clocksStop bool) {
	s := newScene(t, 1)
	old := s.primary
	s.until("hold a lease", func() bool {
		s.read(old)
		return s.checker.record(old).lease.until > old.now()+50*time.Millisecond
	})
	pausedAt := old.now()
	old.paused = true
	s.network.changed(old)
	s.until("get a new primary", func() bool { return s.backup.leading != 0 })
	s.expectWrites()
	if clocksStop {
		old.rate = float64(pausedAt) / float64(s.now)
		s.checker.record(old).lease.until = 0 // No promise can keep an earlier version safe from this.
	}
	confirmed := s.read(old)
	backlog := old.backlog
	old.paused, old.backlog = false, nil
	for i := 0; !confirmed(); i++ {
		if i == len(backlog) {
			return
		}
		backlog[i]()
	}
	t.Error("the old leader confirms a stale read")
}

func TestALeaseRunsOutDuringAPause(t *testing.T) {
	t.Parallel()
	pauseALeaseholder(t, false)
}

func TestALeaseRunsOutWhileAllOfAMachinesClocksAreStopped(t *testing.T) {
	t.Parallel()
	pauseALeaseholder(t, true)
}

func TestEachReadWaitsOneRoundTripAndReadsShareTheirAsks(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.clients = false
	s.until("fall silent", func() bool { return s.converged() && s.asleep() })
	const reads, gap = 20_000, 100 * time.Microsecond
	sent := s.network.sent
	var waiting []func() bool
	for i := range reads {
		waiting = append(waiting, s.read(s.primary))
		s.wait(gap)
		if early := i - int(2*ocean/gap) + 2; early >= 0 && waiting[early]() {
			t.Fatalf("read %d was confirmed in less than a round trip", early)
		}
		// A trip may take a tenth longer than its link's delay.
		if late := i - int((2*ocean*11/10+15*time.Millisecond)/gap); late >= 0 && !waiting[late]() {
			t.Fatalf("read %d has waited for much more than a round trip", late)
		}
	}
	s.until("fall silent", s.asleep)
	if sent = s.network.sent - sent; sent > reads/20 {
		t.Errorf("%d reads took %d messages", reads, sent)
	}
}

func TestALostAskIsRepeated(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.clients = false
	s.until("fall silent", func() bool { return s.converged() && s.asleep() })
	s.network.lossPercent = 100
	confirmed := s.read(s.primary)
	s.wait(time.Second)
	s.network.lossPercent = 0
	if took := s.until("confirm the read", confirmed); took > time.Second {
		t.Errorf("it took %v", took)
	}
}
