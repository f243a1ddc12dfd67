package primary

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
)

// callThrough returns the far end of a connection that the app has made.
func (r *rig) callThrough(hold func(stream.Conn) stream.Conn) *subscriber {
	ours, apps := net.Pipe()
	conn := hold(appStream{ours})
	r.t.Cleanup(func() { _ = conn.Close() })
	return r.listenTo(conn, apps, func() {})
}

// note is a write of the app's, for no request.
func (r *rig) note(text string) {
	testkit.Check(r.t, systemfile.Jobs.Store(r.primary.cfg.Head, text))
	r.changes.Add(1)
}

func (r *rig) expectCommittedNote(want string) {
	r.t.Helper()
	view, got := r.volume.View(), ""
	defer view.Close()
	if err := systemfile.Jobs.Load(view, &got); got != want {
		r.t.Errorf("the committed state has %q and %v, want %q", got, err, want)
	}
}

func TestACallToTheOutsideWaitsForItsRequestsIDToCommit(t *testing.T) {
	withRig(t, func(r *rig) {
		outside := r.callThrough(r.primary.HoldOutbound)
		r.holdCommits()
		r.expect(r.post("a", "/slow"), "held")
		outside.say("charge")
		outside.expect("held")
		r.releaseCommits()
		outside.expect("charge")

		r.holdCommits()
		r.expect(r.post("b", "/"), "held")
		outside.say("undone")
		r.failOver()
		outside.expect("interrupted")
		r.expect(r.post("a", "/slow"), "in-doubt")
	})
}

func TestAPrimaryWithoutAQuorumKeepsItsCallsAndSendsNothing(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.post("a", "/"), "1")
		outside := r.callThrough(r.primary.HoldOutbound)
		r.deposed.Store(true)
		outside.say("poll")
		outside.expect("held")
		r.deposed.Store(false)
		outside.expect("poll")

		r.deposed.Store(true)
		opened := make(chan error)
		go func(p *Primary) { opened <- p.AwaitOutbound(r.t.Context()) }(r.primary)
		outside.say("stale")
		outside.expect("held")
		r.failOver()
		outside.expect("interrupted")
		if <-opened == nil {
			r.t.Error("a deposed primary may open a connection")
		}
	})
}

func TestATrialStartThatFailsSoonAfterItsCallHasToldTheOutsideNothing(t *testing.T) {
	withRig(t, func(r *rig) {
		r.failTrial()
		<-time.After(r.startTime - outboundPatience/2)
		r.note("half migrated")
		outside := r.callThrough(r.primary.HoldOutbound)
		outside.say("telemetry")
		outside.expect("interrupted")
		r.expectCommittedNote("")
	})
}

func TestATrialStartThatNeedsTheOutsideIsCutForIt(t *testing.T) {
	withRig(t, func(r *rig) {
		r.failTrial()
		outside, service := r.callThrough(r.primary.HoldOutbound), r.callThrough(r.primary.HoldCall)
		outside.say("nothing is written yet")
		outside.expect("nothing is written yet")

		r.note("paid")
		service.say("reserve")
		outside.say("charge")
		<-time.After(outboundPatience / 2)
		r.expectCommittedNote("")
		outside.expect("charge")
		r.expectCommittedNote("paid")
		service.expect("held")

		<-time.After(r.startTime - r.primary.now() - outboundPatience/2)
		r.note("damaged")
		testkit.Check(r.t, outside.app.Close())
		<-r.primary.Done()
		r.expectCommittedNote("paid")
		if !strings.Contains(r.primary.Err().Error(), "called the outside") {
			r.t.Errorf("it has ended with: %v", r.primary.Err())
		}
	})
}

func TestATrialStartOnANewLayoutTakesOverBeforeItsCallLeaves(t *testing.T) {
	withRig(t, func(r *rig) {
		r.startTime, r.takesOverAtCall = time.Minute, true
		r.proven = func() error { r.note("current"); return nil }
		r.failOver()
		outside := r.callThrough(r.primary.HoldOutbound)
		outside.say("hello")
		<-time.After(outboundPatience / 2)
		outside.expect("hello")
		r.expectCommittedNote("current")
	})
}

func TestAReleaseThatHasTakenOverCallsNoServiceUntilItIsHealthy(t *testing.T) {
	withRig(t, func(r *rig) {
		r.startTime, r.takesOverAtCall = time.Minute, true
		r.proven = func() error { return nil }
		r.failOver()
		testkit.Check(r.t, r.primary.AwaitOutbound(r.t.Context()))
		testkit.Check(r.t, callGate{r.primary}.Hold().Wait(r.t.Context()))
		if r.primary.app.current() == nil {
			r.t.Error("the call has left before the release was healthy")
		}
	})
}

func TestAReleaseThatWasNeverHealthyCallsNoServiceAfterAFailover(t *testing.T) {
	if testkit.KnownBug(t, "the call has left before the release was healthy") {
		return
	}
	withRig(t, func(r *rig) {
		r.startTime, r.takesOverAtCall = time.Minute, true
		r.proven = func() error { return nil }
		r.failOver()
		testkit.Check(r.t, r.primary.AwaitOutbound(r.t.Context()))
		r.takesOverAtCall, r.proven = false, nil // The call has made it current, so the next start is no trial.
		r.failOver()
		testkit.Check(r.t, callGate{r.primary}.Hold().Wait(r.t.Context()))
		if r.primary.app.current() == nil {
			r.t.Error("the call has left before the release was healthy")
		}
	})
}

func TestATrialStartsWritesCommitOnlyWithWordOfThem(t *testing.T) {
	for _, note := range []string{"", "half migrated"} {
		withRig(t, func(r *rig) {
			r.failTrial()
			if note != "" {
				r.note(note)
			}
			r.callThrough(r.primary.HoldOutbound).say("hello")
			<-r.primary.Done()
			r.expectCommittedNote(note)
			view, word := r.volume.View(), ""
			defer view.Close()
			err := systemfile.DeployJobs.Load(view, &word)
			if hasWord := err == nil; hasWord != (note != "") {
				r.t.Errorf("beside the note %q, the word is %q, %v", note, word, err)
			}
		})
	}
}

func TestReadersAreShownATrialStartsWritesOnlyOnceItHasSucceeded(t *testing.T) {
	withSnapshots(t, func(r *rig) {
		r.startTime, r.proven = time.Minute, func() error { r.note("current"); return nil }
		r.failOver()
		r.note("half migrated")
		testkit.Check(r.t, r.primary.AwaitOutbound(r.t.Context()))
		r.expectShown(toNone)
		<-time.After(time.Minute)
		r.expectShown(toAll)
	})
}

// migrate writes a megabyte a second, until stop is called or the primary ends.
func (r *rig) migrate() (stop func()) {
	p := r.primary
	ctx, stop := context.WithCancel(p.ctx)
	go func() {
		for notify.Sleep(ctx, time.Second/10) {
			_ = systemfile.Releases.Store(p.cfg.Head, strings.Repeat("x", 100<<10)) // It fails as the primary ends.
			r.changes.Add(1)
		}
	}()
	return stop
}

func TestACallDoesNotCommitHalfOfAMigrationThatFails(t *testing.T) {
	withRig(t, func(r *rig) {
		r.limits = func(l *spec.Limits) { l.StartTimeout = 5 * time.Minute }
		r.failTrial()
		r.note("half migrated")
		defer r.migrate()()
		outside := r.callThrough(r.primary.HoldOutbound)
		outside.say("telemetry")
		<-r.primary.Done()
		outside.expect("interrupted")
		r.expectCommittedNote("")
		if !strings.Contains(r.primary.Err().Error(), "calls_at_start") {
			r.t.Errorf("it has ended with: %v", r.primary.Err())
		}
	})
}

func TestACallLeavesATrialStartThatHasStoppedWritingOrNeverDoes(t *testing.T) {
	for _, stops := range []bool{true, false} {
		withRig(t, func(r *rig) {
			r.limits = func(l *spec.Limits) { l.StartTimeout = time.Minute }
			r.failTrial()
			r.note("intent")
			stop := r.migrate()
			defer stop()
			outside := r.callThrough(r.primary.HoldOutbound)
			outside.say("licence")
			<-time.After(10 * time.Second)
			r.expectCommittedNote("")
			if stops {
				stop()
				<-time.After(2 * outboundPatience)
			} else {
				<-time.After(20*time.Second + outboundPatience)
			}
			outside.expect("licence")
			r.expectCommittedNote("intent")
		})
	}
}

func TestATrialStartThatHasDiedIsNotCutForItsLastCall(t *testing.T) {
	withRig(t, func(r *rig) {
		r.failTrial()
		r.note("half migrated")
		r.callThrough(r.primary.HoldOutbound).say("crash report")
		<-time.After(outboundPatience / 2)
		r.primary.app.mu.Lock()
		dying := r.primary.app.starting
		r.primary.app.mu.Unlock()
		testkit.Check(r.t, dying.Close()) // The rig's supervisor hears of that only in a minute.
		<-r.primary.Done()
		r.expectCommittedNote("")
	})
}
