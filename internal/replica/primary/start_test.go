package primary

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

const longStart = time.Minute

func (r *rig) roomForStart(context.Context, int64) error {
	if r.crowded.Load() {
		return errors.New("a member has no room")
	}
	return nil
}

// consumeSave commits a save, and begins a slow start that has consumed it.
func (r *rig) consumeSave() {
	r.note("saved")
	testkit.Check(r.t, r.primary.Amend(r.t.Context(), func(*volume.View) error { return nil }))
	r.startTime = longStart
	r.failOver()
	synctest.Wait()
	r.note("consumed")
	r.activity <- struct{}{}
	<-time.After(time.Second)
}

func (r *rig) drainForHandover() (resume func()) {
	ctx := r.t.Context()
	_, resume, err := r.primary.Drain(ctx, DrainOrder{
		Plan: drain.Plan{Purpose: drain.Handover, Hold: drain.LongestHold},
		Term: ctx, Patience: ctx, NodeStopping: ctx, Halfway: ctx,
	})
	testkit.Check(r.t, err)
	return resume
}

func TestAStartCommitsOnlyOnceTheAppIsHealthy(t *testing.T) {
	withRig(t, func(r *rig) {
		r.consumeSave()
		r.expectCommittedNote("saved")
		<-time.After(longStart)
		r.expectCommittedNote("consumed")
	})
}

func TestNothingButACallHasAStartCut(t *testing.T) {
	amend := func(r *rig) { _ = r.primary.Amend(r.t.Context(), func(*volume.View) error { return nil }) }
	for name, ask := range map[string]func(*rig){
		"an amendment":          amend,
		"a refusal for room":    func(r *rig) { r.primary.commits.wantCut(0) },
		"a key that is ahead":   func(r *rig) { r.post(exchange.OwnKey(r.service.Incarnation, 1000), "/") },
		"the bytes of a stream": func(r *rig) { r.primary.Hold() },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.consumeSave()
				go ask(r)
				<-time.After(longStart / 2)
				r.expectCommittedNote("saved")
				<-time.After(longStart)
				r.expectCommittedNote("consumed")
			})
		})
	}
}

func TestAnAmendmentCommitsBetweenTwoStartsThatHang(t *testing.T) {
	withRig(t, func(r *rig) {
		r.startFailure = busyStart{app.ErrNeverHealthy}
		r.consumeSave()
		release := r.heldLaunches.Hold()
		r.primary.EndHungStart(r.t.Context())
		r.hungStart = r.awaitUndoneStart()
		launches := r.launches.Load()
		r.failOver()
		r.primary.EndHungStart(r.t.Context())
		testkit.Check(r.t, r.primary.Amend(r.t.Context(), func(*volume.View) error { r.note("amended"); return nil }))
		r.expectCommittedNote("amended")
		if r.launches.Load() != launches || r.primary.TooEarlyToFinish() {
			r.t.Error("the app was launched before the amendment had committed")
		}
		release()
		synctest.Wait()
		if r.launches.Load() != launches+1 {
			r.t.Error("the app was not launched after it")
		}
	})
}

func TestAJobWaitsForAStartThatIsOverdue(t *testing.T) {
	withRig(t, func(r *rig) {
		r.startFailure = busyStart{app.ErrNeverHealthy}
		r.consumeSave()
		if _, err := r.primary.RunJob(r.t.Context(), nil); err == nil || errors.Is(err, ErrNotStarted) {
			r.t.Errorf("the job's time would be given up: %v", err)
		}
	})
}

func TestACutBeforeTheFirstLaunchFreezesAnAppThatIsRunningAlready(t *testing.T) {
	withRig(t, func(r *rig) {
		r.primary.Stop()
		r.running, r.beforeLaunch = new(counter), make(chan struct{})
		defer close(r.beforeLaunch)
		r.failOver()
		testkit.Check(r.t, r.primary.AwaitOutbound(r.t.Context()))
		if frozen := *r.frozen.Load(); frozen != r.running {
			r.t.Errorf("the cut froze a %T", frozen)
		}
	})
}

func TestASyncedWriteDoesNotHaveAStartCut(t *testing.T) {
	withRig(t, func(r *rig) {
		r.ports = []spec.Port{{Name: "synced", Port: 5433, Hold: spec.HoldSync}}
		r.consumeSave()
		r.syncedWrite()
		<-time.After(time.Second)
		r.expectCommittedNote("saved")
	})
}

func TestADrainLeavesAStartOutThoughItEndsMeanwhile(t *testing.T) {
	withRig(t, func(r *rig) {
		r.consumeSave()
		resume := r.drainForHandover()
		if r.primary.app.current() != nil {
			r.t.Error("the drain has waited for the start")
		}
		<-time.After(longStart)
		r.primary.commits.update(r.primary.commits.pipeline.CutAgain)
		write := r.post("a", "/")
		r.expect(write, "held")
		r.expectCommittedNote("saved")
		if r.primary.HasStopGrace() {
			r.t.Error("the app would be given a grace, whose cut would have the start")
		}

		resume()
		r.expect(write, "1")
		r.expectCommittedNote("consumed")
		if !r.primary.HasStopGrace() {
			r.t.Error("the app has lost its grace")
		}
	})
}

func TestADrainWaitsForAStartThatHasCalledOut(t *testing.T) {
	withRig(t, func(r *rig) {
		r.consumeSave()
		outside := r.callThrough(r.primary.HoldOutbound)
		outside.say("hello")
		outside.expect("hello")
		r.expectCommittedNote("consumed")
		defer r.drainForHandover()()
		if r.primary.app.current() == nil || !r.primary.HasStopGrace() {
			r.t.Error("the app would not get to save again")
		}
	})
}

func TestADrainGoesBackForAStartThatItsOwnCutHasTaken(t *testing.T) {
	withRig(t, func(r *rig) {
		r.consumeSave()
		c := r.primary.commits
		c.mu.Lock() // A call comes just as the drain begins, so no cut has been taken for it yet.
		c.pipeline.Hurry(&c.joinNextHold().Attempt)
		c.mu.Unlock()
		defer r.drainForHandover()()
		if r.primary.app.current() == nil || !r.primary.HasStopGrace() {
			r.t.Error("the app would not get to save again")
		}
	})
}

func TestALargeStartIsCutOnlyIfSomeMemberMayLackRoomForIt(t *testing.T) {
	for crowded, want := range map[bool]string{false: "saved", true: "consumed"} {
		withRig(t, func(r *rig) {
			r.crowded.Store(crowded)
			r.consumeSave()
			r.primary.commits.roomCheckBytes.Store(1)
			r.activity <- struct{}{}
			<-time.After(time.Second)
			r.expectCommittedNote(want)
		})
	}
}

func (r *rig) awaitUndoneStart() *HungStartError {
	r.t.Helper()
	<-r.primary.Done()
	r.expectCommittedNote("saved")
	undone, ok := errors.AsType[*HungStartError](r.primary.Err())
	if !ok {
		r.t.Fatalf("it has ended with: %v", r.primary.Err())
	}
	return undone
}

func TestEachStartThatHangsIsUndone(t *testing.T) {
	withRig(t, func(r *rig) {
		r.startFailure = app.ErrNeverHealthy
		r.consumeSave()
		for failures := 1; failures < 4; failures++ {
			r.hungStart = r.awaitUndoneStart()
			r.failOver()
			if stats := r.primary.Stats(); stats.AppError == nil || stats.AppFailures != failures {
				r.t.Errorf("after %d failures it knows of %d, and %v", failures, stats.AppFailures, stats.AppError)
			}
			synctest.Wait()
			r.note("consumed")
		}
	})
}

func TestAStartIsNotKilledForItsTimeWhileItChangesFiles(t *testing.T) {
	for name, work := range map[string]func(*rig){
		"data":                  func(r *rig) { r.note("recovering") },
		"files named as litter": func(r *rig) { r.litterChanges.Add(1) },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.startFailure = app.ErrNeverHealthy
				r.consumeSave()
				launches := r.launches.Load()
				for range 30 {
					<-time.After(longStart * 2 / 3)
					work(r)
				}
				if r.primary.Err() != nil || r.launches.Load() != launches || r.primary.Stats().AppError == nil {
					r.t.Errorf("it has ended with %v, or says nothing: %+v", r.primary.Err(), r.primary.Stats())
				}
				r.primary.EndHungStart(r.t.Context()) // as for the deploy of a correction
				_ = r.awaitUndoneStart()
			})
		})
	}
}

// busyStart is the failure of a start that keeps a processor busy.
type busyStart struct{ error }

func (b busyStart) Unwrap() error { return b.error }

func (busyStart) As(target any) bool {
	late, isLate := target.(**app.LateStart)
	if isLate {
		*late = &app.LateStart{WasBusy: true}
	}
	return isLate
}

// The app has consumed its save while it dozed, so before there was a primary, and has changed nothing since.
func TestACommandUndoesAnOverdueStartThatBeganInADoze(t *testing.T) {
	withRig(t, func(r *rig) {
		r.note("saved")
		testkit.Check(r.t, r.primary.Amend(r.t.Context(), func(*volume.View) error { return nil }))
		r.running, r.startTime, r.startFailure = new(counter), longStart, busyStart{app.ErrNeverHealthy}
		r.failOver()
		<-time.After(2 * longStart)
		testkit.Check(r.t, r.primary.Err())
		r.primary.EndHungStart(r.t.Context())
		if r.primary.Err() == nil {
			r.t.Fatal("the command's cut would commit the start")
		}
		_ = r.awaitUndoneStart()
	})
}

func TestAStartThatHasCommittedForACallIsNotKilledForItsTime(t *testing.T) {
	withRig(t, func(r *rig) {
		r.startFailure = app.ErrNeverHealthy
		r.consumeSave()
		launches := r.launches.Load()
		testkit.Check(r.t, r.primary.AwaitOutbound(r.t.Context()))
		<-time.After(10 * longStart)
		if r.primary.Err() != nil || r.launches.Load() != launches {
			r.t.Errorf("the start was killed, and the primary has ended with %v", r.primary.Err())
		}
		if r.primary.AwaitStart(r.t.Context()) {
			r.t.Error("a command would wait for a start that may never end")
		}
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Hour)
		defer cancel()
		r.primary.AwaitFirstRun(ctx)
		if failure, _ := r.primary.AwaitHealthy(ctx); failure == nil || ctx.Err() != nil {
			r.t.Error("a deploy would wait for ever")
		}
	})
}

func TestAnAppWhoseHealthKeepsFailingIsShownAndRestarted(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		launches, sick := r.launches.Load(), r.primary.app.current().App.(*counter)
		sick.unhealthy.Store(true)
		<-time.After(wellInterval + sickAfter*sickInterval)
		if err := r.primary.Stats().AppError; !errors.Is(err, errSick) {
			r.t.Errorf("its problem is %v", err)
		}
		sick.unhealthy.Store(false)
		<-time.After(time.Hour)
		if err := r.primary.Stats().AppError; err != nil || r.launches.Load() != launches {
			r.t.Errorf("an app that has recovered was restarted, or has the problem %v", err)
		}

		sick.unhealthy.Store(true)
		<-time.After(time.Hour)
		if err := r.primary.Stats().AppError; err != nil || r.launches.Load() != launches+1 {
			r.t.Errorf("there were %d restarts, and the problem is %v", r.launches.Load()-launches, err)
		}
	})
}
