package primary

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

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
		r.primary.commits.wantCut(time.Hour)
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

// A long recovery may go on from where each of its starts was killed.
func TestOnlyTheFirstStartInARowThatHangsIsUndone(t *testing.T) {
	withRig(t, func(r *rig) {
		r.startFailure = app.ErrNeverHealthy
		r.consumeSave()
		<-r.primary.Done()
		r.expectCommittedNote("saved")
		undone, ok := errors.AsType[*HungStartError](r.primary.Err())
		if !ok {
			r.t.Fatalf("it has ended with: %v", r.primary.Err())
		}

		r.hungStart = undone.Err
		r.failOver()
		if r.primary.Stats().AppError == nil {
			r.t.Error("the failure is forgotten")
		}
		r.note("half recovered")
		<-time.After(longStart + time.Second)
		r.expectCommittedNote("half recovered")
	})
}
