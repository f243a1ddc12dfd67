package schedule_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/schedule"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// service stands in for a member, its primary and its group. The fake clock begins at midnight.
type service struct {
	t       *testing.T
	head    *volume.View
	history release.History
	epoch   string
	turns   *schedule.Turns
	runner  *schedule.Runner
	skew    atomic.Int64
	// lag is how far the other members' clocks are ahead.
	lag   time.Duration
	awake bool

	// commit decides the fate of each amendment: whether it commits, and what the primary is told.
	commit  func() (committed bool, err error)
	command func(context.Context, container.Command) (int, error)
	appErr  error

	mu    sync.Mutex
	ran   []string
	wakes int
}

func newService(t *testing.T, cron string) *service {
	v := testkit.Must(volume.Create(disk.OS{}, t.TempDir()+"/volume", volume.Options{}))
	t.Cleanup(func() { _ = v.Close() })
	s := &service{t: t, head: testkit.Must(v.Head()), epoch: "first", turns: schedule.NewTurns(2)}
	s.commit = func() (bool, error) { return true, nil }
	s.command = func(context.Context, container.Command) (int, error) { return 0, nil }
	s.history = release.Found(request(cron), s.now())
	s.failOver()
	return s
}

func request(cron string) release.Request {
	code := &release.Code{Spec: spec.Default(), ImageDigest: fmt.Sprint(rand.Int())}
	if cron != "" {
		code.Spec.Schedule = []spec.Job{{Name: "tidy", Cron: cron, Command: []string{"tidy"}}}
	}
	return release.Request{ID: code.ImageDigest, Code: code}
}

func (s *service) deploy(cron string) {
	history, next, err := s.history.Begin(request(cron), s.now())
	s.history = testkit.Must(history, err).Promote(next.Number)
}

// failOver forgets all that has not committed.
func (s *service) failOver() {
	s.runner = &schedule.Runner{
		Member: s, Turns: s.turns, Output: new(app.Output), Logger: slog.New(slog.DiscardHandler), Now: s.now,
	}
}

func (s *service) now() time.Time { return time.Now().Add(time.Duration(s.skew.Load())) }

func (s *service) tick() {
	s.runner.Tick(s.t.Context(), s.epoch, s.history, true)
	synctest.Wait()
}

func (s *service) live(d time.Duration) {
	s.tick()
	for end := time.Now().Add(d); time.Now().Before(end); s.tick() {
		time.Sleep(10 * time.Second)
	}
}

func (s *service) expect(clockTimes ...string) {
	s.t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.EqualFunc(s.ran, clockTimes, func(ran, want string) bool { return strings.Contains(ran, "T"+want) }) {
		s.t.Fatalf("it ran for %v, want %v", s.ran, clockTimes)
	}
	s.ran = nil
}

func (s *service) status() jobs.Status {
	return testkit.Must(s.runner.Report(s.epoch, s.history)).Jobs[0]
}

func (s *service) ClockLag(context.Context) time.Duration { return s.lag }

func (s *service) Awake() bool              { return s.awake }
func (*service) Record(_, _ string)         {}
func (s *service) Book() (jobs.Book, error) { return jobs.Load(s.head) }

func (s *service) WithPrimary(
	_ context.Context, _ id.Release, _ bool, f func(schedule.Primary, map[string]string) error,
) error {
	s.mu.Lock()
	s.wakes++
	s.mu.Unlock()
	return f(s, map[string]string{"KEY": "swordfish"})
}

func (s *service) Amend(_ context.Context, edit func(*volume.View) error) error {
	before := testkit.Must(jobs.Load(s.head))
	if err := edit(s.head); err != nil {
		return err
	}
	committed, err := s.commit()
	if !committed {
		return errors.Join(err, before.Store(s.head))
	}
	return err
}

func (s *service) RunJob(ctx context.Context, claim func() (container.Command, error)) (int, error) {
	if s.appErr != nil {
		return 0, s.appErr
	}
	command, err := claim()
	if err != nil {
		return 0, err
	}
	s.mu.Lock()
	s.ran = append(s.ran, command.Env[0])
	s.mu.Unlock()
	return s.command(ctx, command)
}

func hourly(t *testing.T, test func(*service)) {
	testkit.Bubble(t, func(t *testing.T) { test(newService(t, "0 * * * *")) })
}

func TestAJobWakesItsServiceOnlyAtItsTimesAndReportsItsOutcome(t *testing.T) {
	hourly(t, func(s *service) {
		s.command = func(_ context.Context, c container.Command) (int, error) {
			_, err := fmt.Fprint(c.Stderr, "swordfish was refused")
			return 3, err
		}
		s.live(150 * time.Minute)
		s.expect("01:00", "02:00")
		job := s.status()
		got := fmt.Sprintln(s.wakes, job.Next.Hour(), job.Last.State, *job.Last.ExitStatus, job.Last.Output)
		if got != "2 3 failed 3 [[secret] was refused]\n" {
			s.t.Error(got)
		}
	})
}

func TestOnlyTheLatestOfTheMissedTimesRuns(t *testing.T) {
	hourly(t, func(s *service) {
		s.live(time.Hour)
		time.Sleep(210 * time.Minute)
		s.failOver()
		s.live(time.Hour)
		s.expect("01:00", "04:00", "05:00")
	})
}

func TestRunsOfOneJobNeverOverlap(t *testing.T) {
	hourly(t, func(s *service) {
		finish := make(chan struct{})
		s.command = func(context.Context, container.Command) (int, error) { <-finish; return 0, nil }
		s.live(210 * time.Minute)
		s.expect("01:00")
		running, former := s.status().Last.State, s.runner
		s.failOver()
		if running != jobs.Running || s.status().Last.State != jobs.Interrupted {
			s.t.Errorf("its own primary calls the run %s, and another %s", running, s.status().Last.State)
		}
		s.runner = former
		close(finish)
		s.live(time.Minute)
		s.expect("03:00")
	})
}

func TestAClockThatWasFastDoesNotStopTheSchedule(t *testing.T) {
	hourly(t, func(s *service) {
		s.live(time.Hour)
		s.skew.Store(int64((200*24 + 10) * time.Hour))
		s.live(time.Minute)
		s.skew.Store(0)
		s.live(time.Hour)
		s.expect("01:00", "11:00", "02:00")
	})
}

func TestARestoreThatUndoesAClaimDoesNotRepeatItsTime(t *testing.T) {
	hourly(t, func(s *service) {
		s.live(61 * time.Minute)
		testkit.Must(0, systemfile.Jobs.Remove(s.head))
		s.epoch = "restored"
		s.failOver()
		s.live(time.Hour)
		s.expect("01:00", "02:00")
	})
}

func TestADeployNeitherRunsAnEarlierTimeNorLosesOneThatWasDue(t *testing.T) {
	hourly(t, func(s *service) {
		s.live(100 * time.Minute)
		s.deploy("30 * * * *")
		s.live(time.Minute)
		s.expect("01:00")
		time.Sleep(time.Hour)
		s.deploy("30 * * * *")
		s.live(time.Minute)
		s.expect("02:30")
	})
}

func TestARestartOfAllMembersOnSoundDisksRepeatsNoTimeUnderAnyClock(t *testing.T) {
	hourly(t, func(s *service) {
		s.live(5 * time.Hour)
		s.epoch = "restarted"
		s.failOver()
		s.skew.Store(int64(-4 * time.Hour))
		s.live(5 * time.Hour)
		s.expect("01:00", "02:00", "03:00", "04:00", "05:00", "06:00")
	})
}

func TestAnAppThatCannotStartIsWokenOnceForEachTime(t *testing.T) {
	hourly(t, func(s *service) {
		s.appErr = primary.ErrNotStarted
		s.live(90 * time.Minute)
		if s.status().Last.State != jobs.NotStarted || s.wakes != 1 {
			s.t.Errorf("it was woken %d times, and the run is %+v", s.wakes, s.status().Last)
		}
	})
}

func TestNoTimeRunsTwiceWhateverHappens(t *testing.T) {
	for seed := range uint64(20) {
		testkit.Bubble(t, func(t *testing.T) {
			s, random := newService(t, "* * * * *"), rand.New(rand.NewPCG(seed, 0))
			fates := rand.New(rand.NewPCG(seed, 1))
			s.commit = func() (bool, error) {
				if fates.IntN(4) == 0 {
					return fates.IntN(2) == 0, primary.ErrStopped
				}
				return true, nil
			}
			for range 300 {
				switch random.IntN(4) {
				case 0:
					s.failOver()
				case 1:
					s.skew.Store(random.Int64N(int64(time.Hour)))
				case 2:
					s.deploy([]string{"* * * * *", "*/2 * * * *", ""}[random.IntN(3)])
				}
				s.live(time.Minute)
			}
			if runs, distinct := len(s.ran), len(slices.Compact(slices.Sorted(slices.Values(s.ran)))); distinct < max(runs, 30) {
				t.Errorf("seed %d: %d runs for %d times", seed, runs, distinct)
			}
		})
	}
}

func TestServicesThatNameOneMinuteWakeInTurnsAndTenantsShareThem(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		turns, began, finish := schedule.NewTurns(2), make(chan id.Tenant, 21), make(chan struct{})
		var all []*service
		for _, tenant := range append(slices.Repeat([]id.Tenant{"large"}, 20), "small") {
			s := newService(t, "0 * * * *")
			s.runner.Turns, s.runner.Tenant = turns, tenant
			s.command = func(context.Context, container.Command) (int, error) { began <- tenant; <-finish; return 0, nil }
			s.tick()
			all = append(all, s)
		}
		time.Sleep(time.Hour)
		for _, s := range all {
			s.tick()
		}
		var order []id.Tenant
		for range all {
			synctest.Wait()
			if len(began) > 2 {
				t.Errorf("%d are running at once", len(began))
			}
			order = append(order, <-began)
			finish <- struct{}{}
		}
		synctest.Wait()
		if slices.Index(order, "small") > 3 {
			t.Errorf("the small tenant waited for the large one: %v", order)
		}
	})
}

func TestAStopStillCountsOnceTheHistoryHasForgottenIt(t *testing.T) {
	began := time.Unix(1_800_000_000, 0)
	history, started := release.Found(request("@daily"), began), began.Add(48*time.Hour)
	roll := func(r release.Request, at time.Time) {
		r.ID = fmt.Sprint(history.Current().Number)
		begun, next, err := history.Begin(r, at)
		history = testkit.Must(begun, err).TakeOver(next.Number, at)
	}
	roll(request("@daily"), began)
	roll(release.Request{Power: release.Stop}, began)
	for range 15 {
		roll(release.Request{Power: release.Restart}, started)
		if since := testkit.Must(jobs.Schedule(history))[0].Since; since.Before(started) {
			t.Fatalf("release %d counts the times since %v", history.Current().Number, since)
		}
	}
}
