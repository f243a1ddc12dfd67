package schedule_test

import (
	"context"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/testkit"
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

func TestAFastClockAtALostPrimaryRepeatsNoTime(t *testing.T) {
	if testkit.KnownBug(t, `it ran for .*T01:00:00Z\], want \[\]`) {
		return
	}
	hourly(t, func(s *service) {
		s.skew.Store(int64(5 * time.Minute))
		s.live(56 * time.Minute)
		s.expect("01:00")
		testkit.Check(s.t, systemfile.Jobs.Remove(s.head))
		s.epoch = "restored"
		s.skew.Store(0)
		s.failOver()
		s.live(10 * time.Minute)
		s.expect()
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
