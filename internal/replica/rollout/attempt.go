package rollout

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/replica/leader"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/replica/standby"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// maxAttempts ends a release that takes down each leader that tries it.
	maxAttempts = 5
	retryDelay  = time.Second
)

// Run carries out each pending release, whichever leader accepted it, until its context ends.
func (r *Rollout) Run() {
	var pending release.Release
	var last error
	isPending := func() (ok bool) { pending, ok = r.history().Pending(); return ok && !r.cfg.Store.Retired() }
	for r.ctx.Err() == nil && r.cfg.Changed.Until(r.ctx, isPending) == nil {
		if last = r.conclude(pending, last); last != nil && r.ctx.Err() == nil {
			r.cfg.Sandbox.Logger.Info("an attempt at a release was interrupted", "release", pending.Number, "error", last)
			notify.Sleep(r.ctx, retryDelay)
		}
	}
}

// conclude makes one attempt at a release, and returns nil if the history then has it
// as current or as failed. last is how the attempt before ended, if that is known.
func (r *Rollout) conclude(pending release.Release, last error) error {
	defer r.phase.Store(nil)
	defer r.cfg.Engage()()
	var err error
	if pending.Attempts < maxAttempts {
		err = r.unlessImageIsAtFault(pending, r.attempt(pending))
	} else {
		err = &operator.AppError{Err: errors.Join(fmt.Errorf("it was interrupted %d times", pending.Attempts), last)}
	}
	failure, failed := errors.AsType[*operator.AppError](err)
	if !failed || r.ctx.Err() != nil {
		return err
	}
	if err := r.edit(func(h release.History) (release.History, error) {
		return h.Fail(pending.Number, failure.Error(), failure.Output).StopAfter(pending.Number, r.cfg.Now()), nil
	}); err != nil {
		return err
	}
	if ended, _ := r.history().Find(pending.Number); ended.State == release.Failed {
		outcome := "goes on"
		if r.history().HasLeftWrites() {
			outcome = "does not run on the writes that it has left"
		}
		r.cfg.Sandbox.Record("release-failed", fmt.Sprintf("release %d failed, so release %d %s: %v",
			pending.Number, r.history().Current().Number, outcome, failure))
	}
	return nil
}

// unlessImageIsAtFault returns how an attempt ended. But a release is not failed for damage to this node's copy of its
// image, which it repairs.
func (r *Rollout) unlessImageIsAtFault(pending release.Release, err error) error {
	_, failed := errors.AsType[*operator.AppError](err)
	if failed && r.ctx.Err() == nil && r.cfg.Sandbox.CheckImage(r.ctx, pending.ImageDigest) {
		return errors.New("with a damaged image: " + err.Error())
	}
	return err
}

// attempt returns an [*operator.AppError] if the release itself is at fault.
func (r *Rollout) attempt(pending release.Release) error {
	if err := r.edit(func(h release.History) (release.History, error) { return h.Attempt(pending.Number), nil }); err != nil {
		return err
	}
	if now, ok := r.history().Pending(); !ok || now.Number != pending.Number {
		return nil // the last attempt's cut committed after all
	}
	if err := r.checkDirectories(pending); err != nil {
		return err
	}
	if err := r.cfg.CheckInstances(pending); err != nil { // More may have been made while it was being accepted.
		return &operator.AppError{Err: err}
	}
	change, err := r.changeFor(pending)
	if err != nil {
		return err
	}
	change.Made = layout.Made{}
	change.Rewrites, err = r.rewritesFor(pending, change)
	if err != nil {
		return err
	}
	check, err := r.checkLayers(pending, change)
	if err != nil {
		return err
	}
	succession, err := r.rehearse(pending, change)
	if err != nil {
		return err
	}
	early := r.warmUp(pending, change)
	r.enter("starting the new release", "release-switching", pending)
	err = r.switchTo(pending, succession, check)
	if err != nil && early {
		// The wait may be at fault, so the next attempt has none.
		r.cfg.Store.Standby.StandDown()
		return errors.New("after an early start: " + err.Error())
	} else if err != nil {
		return err
	}
	r.cfg.Sandbox.Record("released", fmt.Sprintf("release %d (%s) is serving", pending.Number, pending.Reason))
	return nil
}

func (r *Rollout) enter(phase, event string, pending release.Release) {
	r.phase.Store(&phase)
	r.cfg.Sandbox.Record(event, fmt.Sprintf("release %d: %s", pending.Number, phase))
}

// checkDirectories refuses a release in which a mount would come to hide files of a state directory.
func (r *Rollout) checkDirectories(pending release.Release) error {
	if !pending.Spec.HasState() || pending.Equal(r.history().Current().Code) {
		return nil
	}
	img, err := r.cfg.Sandbox.Image(r.ctx, pending.ImageDigest)
	if err != nil {
		return err
	}
	view := r.cfg.Store.Volume.View()
	defer view.Close()
	if err := layout.CheckApart(view, pending.Spec, img, func() (spec.Spec, *image.Image, error) {
		current := r.history().Current()
		img, err := r.cfg.Sandbox.Image(r.ctx, current.ImageDigest)
		return current.Spec, img, err
	}); err != nil {
		return &operator.AppError{Err: err}
	}
	return nil
}

// checkRoom returns an error if what a release has made of the state, by the time that it is healthy, may not commit.
func (r *Rollout) checkRoom(pending release.Release, view *volume.View, mount capture.Stats) error {
	if err := r.checkQuota(pending, view); err != nil {
		return err
	}
	stateBytes, _, _ := view.Usage()
	return r.cfg.Leader.CheckRoomForCut(r.ctx, min(int64(mount.BytesWritten), stateBytes))
}

// warmUp prepares the mount on which a busy service's next release will start.
// It reports whether it has started a slow app there.
func (r *Rollout) warmUp(pending release.Release, change layout.Change) (early bool) {
	need, patience := standby.Need{Quiet: !r.cfg.Busy()}, standby.Patience
	need.Early = pending.Attempts == 0 && r.cfg.Leader.StartsEarly(pending.Spec, !need.Quiet)
	if need.Early {
		patience += pending.Spec.Limits.StartTimeout
	}
	if need.Quiet && !need.Early || change.Rearranges() {
		return false
	}
	if need.Early && change.Old.Layered { // A standby cannot make the layer of a new image.
		provide := func(head *volume.View) error { return layout.MakeLayers(head, change.Next, change.Image) }
		need.Early = r.cfg.Leader.Amend(r.ctx, provide) == nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	if err := r.cfg.Store.StandByFor(ctx, pending, need); err != nil {
		r.cfg.Sandbox.Logger.Info("the new release may start with a cold cache", "error", err)
	}
	return need.Early && r.cfg.Store.Standby.HeadStart() > 0
}

// mayCall reports whether a release may call its `uses` before it is healthy. What it has written commits with each, so
// the current release must be able to go on with that. It cannot if the layout has changed.
func (r *Rollout) mayCall(pending release.Release) bool {
	current := r.history().Current()
	return pending.MayCallAtStart(current) && !layout.Grows(current.Spec, pending.Spec)
}

// switchTo returns nil once a release's first cut has committed.
func (r *Rollout) switchTo(pending release.Release, succession statecheck.Succession, check layerCheck) (err error) {
	var output app.Output
	running, ended := context.WithCancelCause(r.ctx)
	defer ended(nil)
	trial := &leader.Trial{Release: pending, Calls: r.mayCall(pending), Output: output.From(sandbox.Primary), Ended: ended}
	trial.Change, trial.Vet = check.change, check.vet
	trial.TakesOverAtCall = trial.Change.Displaces() && trial.MayBeCut()
	early := &earlyTakeover{old: r.history().Current(), next: pending, output: &output}
	trial.Change.OnCarry = func() { early.hasCarried.Store(true) }
	trial.Judge = func(atStart capture.Stats) error {
		succession := succession
		atStart = r.cfg.Leader.WithoutLeftovers(atStart)
		if succession.State == "" { // The old app may have saved its first data only as it stopped.
			succession = r.successionFor(pending, atStart)
		}
		return succession.Judge(pending.Spec, atStart)
	}
	// What the kernel still has in its cache is within the disks' reserves.
	trial.Check = func(head *volume.View, mount capture.Stats) error { return r.checkRoom(pending, head, mount) }
	// The last attempt to drain waits for as long as an ordinary write may take.
	for _, timeout := range append(leader.DrainTimeouts[:], r.history().Current().Spec.Limits.RequestTimeout+commitTimeout) {
		err = r.cfg.Leader.Replace(r.ctx, trial, timeout)
		if !errors.Is(err, leader.ErrUndrained) {
			break
		}
		if p := r.cfg.Leader.Primary(); p != nil {
			p.AwaitRunningWrites(r.ctx) // One of them may take minutes, so new ones are not held meanwhile.
		}
	}
	if err == nil {
		err = r.cfg.Changed.Until(running, func() bool { return r.history().Current().Number == pending.Number })
	}
	if failure, ok := errors.AsType[*primary.UnprovenError](err); ok {
		return &operator.AppError{Err: failure.Err, Output: output.Tail(sandbox.ErrorLines)}
	}
	if err == nil && trial.TakesOverAtCall {
		return r.awaitStartAfter(early)
	}
	return err
}
