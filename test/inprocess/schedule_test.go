package inprocess

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
)

// This platform runs no commands, so each run ends as soon as its time has been claimed.
func TestAScheduleWakesASleepingServiceBrieflyThoughItsLeaderIsLost(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("1m", "schedule: [{cron: '*/3 * * * *', command: [tidy]}]\n"))
		first := c.awaitRedundant()
		asleep := func(s status.Service) bool { return s.Asleep }
		c.await("sleep", asleep)
		c.powerOff(first)
		due := time.Now().Truncate(3 * time.Minute).Add(3 * time.Minute)
		time.Sleep(time.Until(due) - time.Second)
		starts := c.count("primary-started")
		time.Sleep(30 * time.Second)

		other := c.machines[0]
		if other == first {
			other = c.machines[1]
		}
		record, _ := other.operator.Catalog.Service(serviceName)
		last := testkit.Must(other.operator.Jobs(t.Context(), record.ID)).Jobs[0].Last
		if woken := c.count("primary-started") - starts; woken != 1 || last == nil || !last.Time.Equal(due) {
			t.Errorf("it was woken %d times for %v, and the last run is %+v", woken, due, last)
		}
		if !testkit.Must(other.operator.Status(t.Context(), serviceName)).Asleep {
			t.Error("it has stayed awake")
		}
	})
}

// A job with no name gets another when its command changes, and so has none of its claims.
func TestATimeThatFallsDuringADeployIsNotRunByBothReleases(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("1h", "schedule: [{cron: '*/3 * * * *', command: [invoice]}]\n"))
		at := c.awaitRedundant()
		due := time.Now().Truncate(3 * time.Minute).Add(3 * time.Minute)
		time.Sleep(time.Until(due) - 5*time.Second)
		next := specWith("1h", "schedule: [{cron: '*/3 * * * *', command: [invoice, --verbose]}]\n")
		slow := requestFor("20s", next, startEnv)
		testkit.Must(at.operator.Deploy(t.Context(), serviceName, slow, func(operator.Progress) {}))
		time.Sleep(30 * time.Second)

		record, _ := c.registry.Service(serviceName)
		runs := 0
		for _, job := range testkit.Must(at.operator.Jobs(t.Context(), record.ID)).Book.Records {
			if job.Last != nil && job.Last.Time.Equal(due) {
				runs++
			}
		}
		if runs != 1 {
			t.Errorf("there were %d runs for %v", runs, due)
		}
	})
}

func (c *cluster) lastRun(at *machine) *jobs.Run {
	record, _ := c.registry.Service(serviceName)
	return testkit.Must(at.operator.Jobs(c.t.Context(), record.ID)).Jobs[0].Last
}

func TestAFirstTimeThatAFailoverMissesRunsThoughTheNextLeaderHasJustRestarted(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("10s", "schedule: [{cron: '3 * * * *', command: [tidy]}]\n"))
		first, next := c.awaitRedundant(), c.machines[1]
		due := time.Now().Truncate(time.Hour).Add(3 * time.Minute)
		c.await("sleep", func(s status.Service) bool { return s.Asleep })
		time.Sleep(time.Minute)
		c.killProcess(next)
		c.boot(next)
		c.awaitRedundant()
		time.Sleep(time.Until(due) - 100*time.Millisecond)
		c.powerOff(first)
		time.Sleep(time.Minute)
		if last := c.lastRun(next); last == nil || !last.Time.Equal(due) {
			t.Errorf("the last run is %+v", last)
		}
	})
}

func TestATimeDuringTheFirstDeployDoesNotCount(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("1h", "schedule: [{cron: '10 0 * * * *', command: [tidy]}]\nenv: {START: 20s}\n"))
		time.Sleep(10 * time.Second)
		if last := c.lastRun(c.machines[0]); last != nil {
			t.Errorf("the job has run: %+v", last)
		}
	})
}

func TestATimeThatACrashMissesRunsLateUnlessADiskMayBeOld(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		replicaReturns, losesPower bool
	}{"the primary": {}, "both copies": {replicaReturns: true}, "a power cut": {replicaReturns: true, losesPower: true}} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				c.create(specWith("1h", "schedule: [{cron: '1 * * * *', command: [tidy]}]\n"))
				first, due := c.awaitRedundant(), time.Now().Truncate(time.Hour).Add(time.Minute)
				time.Sleep(time.Until(due) - 100*time.Millisecond)
				victims, strike := c.machines[:2], c.killProcess
				if tc.losesPower {
					victims, strike = c.machines, c.powerOff
				}
				for _, m := range victims {
					strike(m)
				}
				time.Sleep(time.Second)
				for _, m := range victims {
					if m == first || tc.replicaReturns {
						c.boot(m)
					}
				}
				time.Sleep(time.Minute)
				if last := c.lastRun(first); (last == nil) != tc.losesPower {
					t.Errorf("the last run is %+v", last)
				}
			})
		})
	}
}
