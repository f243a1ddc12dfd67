package primary

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// One deploy notes that all have heard of its release, just as the trial start of the next becomes healthy.
func TestAnAmendmentDoesNotUndoWhatATrialStartHasProven(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		history := release.History{{Number: 1, State: release.Current}, {Number: 2, State: release.Pending}}
		testkit.Check(t, r.primary.Amend(t.Context(), history.Store))
		started := make(chan *Primary, 1)
		r.startTime, r.proven = time.Second, func() error {
			return release.Edit((<-started).cfg.Head, func(h release.History) (release.History, error) { return h.Promote(2), nil })
		}
		r.failOver()
		defer r.primary.Stop()
		started <- r.primary
		testkit.Check(t, r.primary.Amend(t.Context(), func(head *volume.View) error {
			return release.Edit(head, func(h release.History) (release.History, error) {
				time.Sleep(2 * time.Second)
				return h.Hear(1), nil
			})
		}))
		committed := r.volume.View()
		defer committed.Close()
		if h := testkit.Must(release.Load(committed)); h.Current().Number != 2 || !h[0].Heard {
			t.Errorf("what release 2 wrote has committed with release %d as the current one, and heard is %t", h.Current().Number, h[0].Heard)
		}
	})
}

// failTrial begins a trial start that will fail in a minute.
func (r *rig) failTrial() {
	r.startTime, r.proven = time.Minute, func() error { return &UnprovenError{errors.New("it is no good")} }
	r.failOver()
}

func TestAFailedTrialStartNamesTheServicesThatItCalled(t *testing.T) {
	withRig(t, func(r *rig) {
		r.failTrial()
		r.primary.NoteCall("billing.internal")
		<-r.primary.Done()
		if !strings.Contains(r.primary.Err().Error(), "billing.internal") {
			r.t.Errorf("it has ended with: %v", r.primary.Err())
		}
	})
}

func TestAFailedTrialStartHasToldNoOtherServiceAnything(t *testing.T) {
	withRig(t, func(r *rig) {
		r.failTrial()
		ours, apps := net.Pipe()
		conn := r.primary.HoldCall(appStream{ours})
		defer func() { _ = conn.Close() }()
		callee := r.listenTo(conn, apps, func() {})
		callee.say("charge")
		callee.expect("held")
		<-r.primary.Done()
		callee.expect("interrupted")
	})
}

func TestATrialStartsCallLeavesOnceItIsHealthy(t *testing.T) {
	withRig(t, func(r *rig) {
		r.startTime, r.proven = time.Minute, func() error { return nil }
		r.failOver()
		ours, apps := net.Pipe()
		conn := r.primary.HoldCall(appStream{ours})
		defer func() { _ = conn.Close() }()
		callee := r.listenTo(conn, apps, func() {})
		callee.say("charge")
		callee.expect("held")
		r.primary.AwaitFirstRun(r.t.Context())
		callee.expect("charge")
	})
}

func TestACallThatATrialStartMayMakeWaitsForItsStateToCommit(t *testing.T) {
	withRig(t, func(r *rig) {
		r.callsOnTrial = true
		r.failTrial()
		ours, apps := net.Pipe()
		conn := r.primary.HoldCall(appStream{ours})
		defer func() { _ = conn.Close() }()
		callee, order := r.listenTo(conn, apps, func() {}), systemfile.Jobs
		for _, step := range []string{"reserved", "paid"} {
			testkit.Check(r.t, order.Store(r.primary.cfg.Head, step))
			r.holdCommits()
			callee.say(step)
			callee.expect("held")
			r.releaseCommits()
			callee.expect(step)
		}
		testkit.Check(r.t, order.Store(r.primary.cfg.Head, "damaged"))
		<-r.primary.Done()
		view, state := r.volume.View(), ""
		defer view.Close()
		if err := order.Load(view, &state); state != "paid" {
			r.t.Errorf("the old release finds %q, %v", state, err)
		}
	})
}

func TestAJobWaitsForASlowStartAfterACrash(t *testing.T) {
	withRig(t, func(r *rig) {
		r.crashIntoASlowStart()
		claimed := errors.New("its time was claimed")
		_, err := r.primary.RunJob(r.t.Context(), func() (container.Command, error) { return container.Command{}, claimed })
		if !errors.Is(err, claimed) {
			r.t.Errorf("the job has ended with: %v", err)
		}
	})
}

func TestAPlannedStopWaitsForAStartThatFollowsACrash(t *testing.T) {
	withRig(t, func(r *rig) {
		r.crashIntoASlowStart()
		if r.primary.TooEarlyToFinish() {
			r.t.Error("a start that could be dropped is waited for")
		}
		r.note("consumed")
		testkit.Check(r.t, r.primary.AwaitOutbound(r.t.Context()))
		if !r.primary.AwaitStart(r.t.Context()) || r.primary.app.current() == nil {
			r.t.Error("the app would be stopped in the middle of its start")
		}
	})
}

func (r *rig) crashIntoASlowStart() {
	r.startTime = CommandWait + 10*time.Second
	r.failOver()
	r.primary.AwaitFirstRun(r.t.Context())
	r.primary.app.current().kill(errors.New("a crash"))
	<-time.After(time.Second)
}

// With calls_at_start, TestACallThatATrialStartMayMakeWaitsForItsStateToCommit shows what is left.
func TestAFailedTrialStartThatHasCalledAServiceLeavesNoWrite(t *testing.T) {
	withRig(t, func(r *rig) {
		r.failTrial()
		r.note("half migrated")
		r.callThrough(r.primary.HoldCall).say("hello")
		<-r.primary.Done()
		r.expectCommittedNote("")
	})
}
