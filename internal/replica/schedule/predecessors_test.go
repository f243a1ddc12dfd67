package schedule_test

import (
	"context"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/wallclock"
)

func TestTheNextPrimaryWaitsOutTheLeaseOfAnUnfinishedRun(t *testing.T) {
	hourly(t, func(s *service) {
		finish := make(chan struct{})
		defer func() { close(finish); s.tick() }()
		s.command = func(context.Context, container.Command) (int, error) { <-finish; return 0, nil }
		s.live(time.Hour)
		s.expect("01:00")
		time.Sleep(time.Hour)
		s.failOver()
		s.runner.Node = "next"
		s.command = func(context.Context, container.Command) (int, error) { return 0, nil }
		s.live(primary.JobLease)
		s.expect()
		s.live(time.Minute)
		s.expect("02:00")
	})
}

func TestAFirstTimeThatFallsInARestartRunsLate(t *testing.T) {
	hourly(t, func(s *service) {
		s.tick()
		s.awake = true
		s.live(59 * time.Minute)
		time.Sleep(2 * time.Minute)
		s.failOver()
		s.live(time.Minute)
		s.expect("01:00")
	})
}

func TestASlowClockRepeatsNoTimeWhoseClaimWasLost(t *testing.T) {
	hourly(t, func(s *service) {
		s.live(61 * time.Minute)
		s.expect("01:00")
		testkit.Check(s.t, systemfile.Jobs.Remove(s.head))
		s.epoch, s.lag = "restored", 5*time.Minute
		s.skew.Store(int64(-s.lag))
		s.failOver()
		s.live(70 * time.Minute)
		s.expect("02:00")
	})
}

// askTwoRightClocks gives the runner the clock that a node has, with two peers whose clocks are right.
func (s *service) askTwoRightClocks() *wallclock.Clock {
	began := time.Now()
	clock := wallclock.New(wallclock.Config{
		Own: s.now, Boot: func() time.Duration { return time.Since(began) },
		Peers: func() []id.Node { return []id.Node{"b", "c"} },
		Ask:   func(context.Context, id.Node) (time.Time, error) { return time.Now(), nil },
	})
	s.runner.Now = clock.Reached
	return clock
}

func TestAFastClockAtALostPrimaryRepeatsNoTime(t *testing.T) {
	hourly(t, func(s *service) {
		s.askTwoRightClocks().Ask(s.t.Context())
		s.skew.Store(int64(5 * time.Minute))
		s.live(56 * time.Minute)
		s.expect()
		testkit.Check(s.t, systemfile.Jobs.Remove(s.head))
		s.epoch = "restored"
		s.skew.Store(0)
		s.failOver()
		s.live(10 * time.Minute)
		s.expect("01:00")
	})
}

func TestASlowClockThatIsOutvotedOnlyLaterRepeatsNoTime(t *testing.T) {
	hourly(t, func(s *service) {
		s.live(61 * time.Minute)
		s.expect("01:00")
		testkit.Check(s.t, systemfile.Jobs.Remove(s.head))
		s.epoch = "restored"
		s.skew.Store(int64(-5 * time.Minute))
		s.failOver()
		clock := s.askTwoRightClocks()
		s.live(time.Minute)
		clock.Ask(s.t.Context())
		s.live(70 * time.Minute)
		s.expect("02:00")
	})
}

func TestATimeThatFallsInAPowerCutRunsLate(t *testing.T) {
	if testkit.KnownBug(t, `it ran for \[\], want \[01:00\]`) {
		return
	}
	hourly(t, func(s *service) {
		s.live(59 * time.Minute)
		time.Sleep(2 * time.Minute)
		s.epoch = "on disks that may be old"
		s.failOver()
		s.live(time.Minute)
		s.expect("01:00")
	})
}
