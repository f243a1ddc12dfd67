package lifecycle

import (
	"errors"
	"slices"
	"testing"
	"time"
)

var errBroken = errors.New("broken")

// script drives a state machine, and fails the test when it asks for other actions than expected.
type script struct {
	t       *testing.T
	now     time.Duration
	machine interface {
		Next(time.Duration) (Action, bool)
		Done(time.Duration, Kind, error)
		Deadline() time.Duration
	}
}

// wants demands exactly these actions now, and returns the last.
func (s *script) wants(kinds ...Kind) (last Action) {
	s.t.Helper()
	var got []Kind
	for a, ok := s.machine.Next(s.now); ok; a, ok = s.machine.Next(s.now) {
		got, last = append(got, a.Kind), a
	}
	if !slices.Equal(got, kinds) {
		s.t.Fatalf("at %v it asked for %q, not %q", s.now, got, kinds)
	}
	return last
}

// does demands these actions one after another, and lets each succeed. It returns the last.
func (s *script) does(kinds ...Kind) (last Action) {
	s.t.Helper()
	for _, kind := range kinds {
		last = s.wants(kind)
		s.ends(kind, nil)
	}
	return last
}

func (s *script) ends(kind Kind, err error) { s.machine.Done(s.now, kind, err) }

func (s *script) waitsForDeadline() {
	s.t.Helper()
	s.wants()
	if s.machine.Deadline() == Never {
		s.t.Fatal("it has no deadline")
	}
	s.now = s.machine.Deadline()
}

func (s *script) expect(holds bool, otherwise string) {
	s.t.Helper()
	if !holds {
		s.t.Fatal(otherwise)
	}
}

func following(t *testing.T) (*Member, *script) {
	m := &Member{}
	s := &script{t: t, machine: m}
	s.does(Load, Join)
	m.Observe(0, Standing{Admitted: true})
	s.expect(m.State() == Following, "it does not follow")
	return m, s
}

func leading(t *testing.T) (*Member, *script) {
	m, s := following(t)
	m.Lead(2)
	s.expect(s.does(StartLeader).Term == 2 && m.State() == Leading, "it does not lead in its term")
	return m, s
}

func idle(m *Member) {
	for range suspendAfterTicks {
		m.Tick(time.Hour, time.Minute, false)
	}
}

func TestACleanStopHandsOverAndLeavesBeforeItClosesTheCopy(t *testing.T) {
	m, s := leading(t)
	m.Use(1)
	m.Stop(true)
	s.wants(HandOverToStop)
	m.Follow()
	s.does(StopLeader)
	s.ends(HandOverToStop, nil)
	s.expect(s.does(Leave).Clean && s.does(Close).Clean && s.does(EndRun).Err == nil, "the stop is not clean")
	s.expect(!s.does(Exit).Removed, "its files are given up")
	s.wants()
}

func TestAFailedRunIsFollowedByAnotherEverLater(t *testing.T) {
	m, s := following(t)
	var last time.Duration
	for range 3 {
		m.Fail(errBroken)
		s.expect(!s.does(Leave).Clean && !s.does(Close).Clean && errors.Is(s.does(EndRun).Err, errBroken), "the failure was forgotten")
		failed := s.now
		for s.now < m.restartAt {
			s.does(Announce)
			s.waitsForDeadline()
		}
		s.does(Load, Join)
		s.expect(s.now-failed > last, "the pause did not grow")
		last = s.now - failed
	}
}

func TestAGroupIsFoundedOnlyOnce(t *testing.T) {
	m := &Member{Found: true}
	s := &script{t: t, machine: m}
	s.expect(s.does(Load, Join).Found, "it did not found the group")
	m.Fail(errBroken)
	s.does(Leave, Close, EndRun)
	s.now = time.Minute
	s.expect(!s.does(Load, Join).Found, "it founded the group again")
}

func TestARemovedMemberLingersInCaseItIsAddedAgain(t *testing.T) {
	m, s := following(t)
	m.Observe(s.now, Standing{Removed: true})
	s.now += removedLinger - 1
	m.Observe(s.now, Standing{})
	s.expect(m.Deadline() == Never, "it is still going to exit")
	m.Observe(s.now, Standing{Removed: true})
	s.waitsForDeadline()
	s.expect(s.does(Leave, Close, EndRun, Exit).Removed, "its files are kept")
}

func TestTheCopysFilesHaveOneUserAtATime(t *testing.T) {
	m, s := leading(t)
	m.Observe(s.now, Standing{Witness: true, Admitted: true})
	s.does(StopLeader, Close)
	s.wants(Erase)
	m.Follow()
	m.Observe(s.now, Standing{Admitted: true})
	m.WantFetch()
	s.wants()
	s.expect(!m.Fetching(), "a fetch began while the files were being erased")
	s.ends(Erase, nil)
	s.wants()
	s.expect(m.State() == Copying, "the fetch did not begin")
	m.Observe(s.now, Standing{Witness: true, Admitted: true})
	s.wants()
	m.Fetched(true)
	s.does(Close, Erase)
	s.wants()
}

func TestAHoldThatMeetsASuspensionHasTheCopyOpenedAgain(t *testing.T) {
	m, s := leading(t)
	idle(m)
	s.wants(Suspend)
	m.Hold(Background)
	s.expect(!m.Settled() && m.Urgent(), "the hold neither waits nor hurries the suspension")
	s.ends(Suspend, nil)
	s.does(Resume, StartLeader)
	idle(m)
	s.wants()
	s.expect(m.Settled(), "the hold still waits")
	m.Release(Background)
	idle(m)
	s.does(Suspend)
	s.expect(m.State() == Leading && m.Deadline() == Never, "a sleeping leader does not lead, or has a timer")
	m.Alert()
	s.does(Resume, StartLeader)
}

func TestAMemberSleepsOnlyAfterItsTimeWithoutUse(t *testing.T) {
	const after = time.Minute
	m, s := following(t)
	sleepsAfter := func(d, limit time.Duration, unavailable bool) bool {
		s.now += d
		m.Tick(s.now, limit, unavailable)
		return !m.Awake()
	}
	m.Use(1)
	s.expect(!sleepsAfter(time.Hour, after, false) && !sleepsAfter(after/2, after, false), "it slept too soon after a use")
	m.Engage()
	s.expect(!sleepsAfter(time.Hour, after, false) && !sleepsAfter(2*time.Hour, after, false), "it slept during a request")
	m.Disengage()
	s.expect(!sleepsAfter(time.Hour, after, true), "it slept during an election")
	s.expect(!sleepsAfter(time.Hour, 0, false), "it slept, though its spec says never")
	s.expect(sleepsAfter(after, after, false) && m.Busyness() == 0, "it did not sleep")
}

func servingLeader(t *testing.T) (*Leader, *script) {
	l := &Leader{}
	s := &script{t: t, machine: l}
	s.wants()
	l.SetAwake(true)
	s.does(StartPrimary)
	return l, s
}

func (s *script) primaryFails(l *Leader) {
	s.t.Helper()
	l.PrimaryFailed()
	s.wants(StopPrimary)
	s.ends(StopPrimary, errBroken)
}

func (s *script) passesBarrier(l *Leader) {
	s.t.Helper()
	s.does(ProposeBarrier)
	s.wants()
	s.expect(!l.StopIfIdle(), "it stopped with a barrier in the log")
	l.BarrierApplied()
}

func TestAPrimaryThatKeepsFailingIsFencedEachTimeAndThenGivesWay(t *testing.T) {
	l, s := servingLeader(t)
	for range maxPrimaryFailures {
		s.primaryFails(l)
		s.waitsForDeadline()
		s.passesBarrier(l)
		s.does(StartPrimary)
	}
	s.primaryFails(l)
	s.waitsForDeadline()
	s.does(StepDown)
	s.wants()
}

// A leader whose primaries keep failing hands over before it starts another.
func TestADeployThatWaitsForAPrimaryHoldsUpNoHandover(t *testing.T) {
	l, s := servingLeader(t)
	s.primaryFails(l)
	deploy, handover := l.Enqueue(Deploy), l.Enqueue(HandOver)
	s.wants()
	s.expect(l.Running(handover) && !l.Running(deploy), "the handover has to wait")
}

func TestARejectedReleaseGivesWayToTheCurrentOneAtOnce(t *testing.T) {
	l, s := servingLeader(t)
	deploy := l.Enqueue(Deploy)
	s.wants()
	s.expect(l.Running(deploy) && l.Drained(), "the deploy did not stop the primary")
	l.Finish(deploy, nil)
	s.does(StopPrimary)
	s.passesBarrier(l)
	s.expect(s.does(StartPrimary).Trial, "there is no trial start")
	l.PrimaryFailed()
	s.wants(StopPrimary)
	s.ends(StopPrimary, ErrRejected)
	s.passesBarrier(l)
	s.expect(!s.does(StartPrimary).Trial, "the release is tried again")
}

func TestAPrimarySleepsOnlyIfNothingWakesItWhileItDrains(t *testing.T) {
	l, s := servingLeader(t)
	l.SetAwake(false)
	s.wants(Sleep)
	l.SetAwake(true)
	s.expect(!l.Drained(), "it slept, though it was woken")
	s.ends(Sleep, errBroken)
	l.SetAwake(false)
	s.waitsForDeadline()
	s.wants(Sleep)
	s.expect(l.Drained() && s.does(StopPrimary).Clean, "it did not sleep")
	s.ends(Sleep, nil)
	s.expect(l.StopIfIdle() && l.Stopped(), "it is not idle")
}

// A delete that has got no further than its tombstone leaves the app running.
func TestARetiredServiceStillFallsAsleep(t *testing.T) {
	var l Leader
	l.SetAwake(true)
	start, _ := l.Next(0)
	l.Done(0, start.Kind, nil)
	l.Retire()
	l.SetAwake(false)
	if a, _ := l.Next(0); a.Kind != Sleep || !l.WantsSleep() {
		t.Errorf("the action is %q, and it may wait for its turn: %t", a.Kind, l.WantsSleep())
	}
}
