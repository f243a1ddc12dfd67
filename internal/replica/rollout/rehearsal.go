package rollout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/deployjobs"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

var errCalledOut = errors.New("the app calls another service as it starts, which only a primary may")

// whileStopped follows the failure of a rehearsal that was all that a release could have.
const whileStopped = "A stopped service has no other start by which to try the change. If the app needs the network " +
	"to start, use `driftwell deploy --secrets`, which starts it, or else --skip-rehearsal with --force"

// rehearse gives a release its rehearsal, if it is to have one, and returns what its trial start is compared with.
func (r *Rollout) rehearse(pending release.Release, change layout.Change) (succession statecheck.Succession, _ error) {
	if pending.Unrehearsed {
		return r.cfg.Leader.Succession(pending, r.rehearseCurrent), nil
	}
	r.enter("rehearsing on a private copy of the state", "release-rehearsing", pending)
	var output app.Output
	var atStart capture.Stats
	unhealthy, err := r.runPrivately(pending, change, &output, func(run privateRun) error {
		err := run.await(r.ctx, func() bool { return false }, r.mayCall(pending))
		if err != nil {
			return err
		}
		atStart = r.cfg.Leader.WithoutLeftovers(run.mount.Stats())
		// Only a flush shows whether what it has written would fit.
		if err := run.mount.Cut(r.ctx, run.app, func() error { return nil }); err != nil {
			return err
		}
		return r.checkRoom(pending, run.view, run.mount.Stats())
	})
	switch needsNoOtherStart := !pending.Spec.Stopped || pending.IsForced(); {
	case errors.Is(unhealthy, errCalledOut) && needsNoOtherStart:
		r.cfg.Sandbox.Record("rehearsal-skipped", fmt.Sprintf("release %d: %v", pending.Number, errCalledOut))
		return r.cfg.Leader.Succession(pending, r.rehearseCurrent), err
	case unhealthy == nil && err == nil:
		succession = r.successionFor(pending, atStart)
		unhealthy = succession.Judge(pending.Spec, atStart)
	case unhealthy != nil && pending.Spec.Stopped:
		unhealthy = fmt.Errorf("%w. %s", unhealthy, whileStopped)
	}
	if unhealthy != nil {
		err = &operator.AppError{Err: fmt.Errorf("in its rehearsal, %w", unhealthy), Output: output.Tail(sandbox.ErrorLines)}
	}
	return succession, err
}

// successionFor returns what a start with those figures is compared with.
func (r *Rollout) successionFor(pending release.Release, atStart capture.Stats) statecheck.Succession {
	if statecheck.FindsAll(r.cfg.Leader.JudgedFor(pending), pending.Spec, atStart) { // That passes in any case.
		return r.cfg.Leader.Succession(pending, nil)
	}
	return r.cfg.Leader.Succession(pending, r.rehearseCurrent)
}

// rehearseCurrent is a [leader.Rehearse]. It needs to see no more of an app that has found its data.
func (r *Rollout) rehearseCurrent(current release.Release) (atStart capture.Stats, _ error) {
	r.phase.Store(new("seeing how the current release opens its data"))
	judged := r.cfg.Leader.JudgedFor(current)
	unhealthy, err := r.runPrivately(current, noChange(current), new(app.Output), func(run privateRun) error {
		defer func() { atStart = run.mount.Stats() }()
		return run.await(r.ctx, func() bool { return statecheck.FindsAll(judged, current.Spec, run.mount.Stats()) }, true)
	})
	return atStart, errors.Join(unhealthy, err)
}

// privateRun is an app on a private view of the committed state.
type privateRun struct {
	app   primary.App
	mount sandbox.Mount
	view  *volume.View
}

// runPrivately starts a release for watch, and throws away whatever it writes. unhealthy is the release's own fault.
func (r *Rollout) runPrivately(
	code release.Release, change layout.Change, output *app.Output, watch func(privateRun) error,
) (unhealthy, err error) {
	box := r.cfg.Sandbox
	launcher, err := r.cfg.Store.Launcher(r.ctx, code, sandbox.Rehearsal)
	if err != nil {
		return nil, err
	}
	launcher.Reader = len(code.Spec.Uses) > 0
	launcher.Replaces = !code.HasAppOf(r.history().Current())
	launcher.Output = io.MultiWriter(launcher.Output, output.From(sandbox.Rehearsal))
	view := r.cfg.Store.Volume.View()
	defer view.Close()
	launcher.DeployJobs = deployjobs.In(view, code.Spec, launcher.Image)
	view.SetQuota(code.Spec.Resources.DiskBytes)
	change.Image = launcher.Image
	if err := change.Apply(r.ctx, view); err != nil {
		return err, nil
	}
	options := capture.Options{OverdraftBytes: capture.UsualOverdraftBytes, Crowded: r.cfg.Space.Crowded}
	mount, err := box.Mount(sandbox.Rehearsal, view, app.ForLayers(code.Spec, options))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, mount.Close()) }()

	defer mount.Starting(!code.Equal(r.history().Current().Code))()
	started, unhealthy := box.Platform.Start(launcher, mount)
	if unhealthy != nil {
		return unhealthy, nil
	}
	return watch(privateRun{started, mount, view}), started.Close()
}

// await is WaitHealthy, but ends once it has seen enough. No call gets a reply, so it can also end at the first.
func (p privateRun) await(ctx context.Context, seenEnough func() bool, endsAtCall bool) error {
	var calledOut <-chan struct{}
	if running, ok := p.app.(*app.App); ok {
		calledOut = running.Trap().Sprung()
	}
	giveUp, healthy := calledOut, make(chan error, 1)
	if !endsAtCall {
		giveUp = nil
	}
	go func() { healthy <- p.app.WaitHealthy(ctx) }()
	for ticks := time.Tick(operator.ProgressPoll); !seenEnough(); {
		select {
		case err := <-healthy:
			if err != nil && notify.Closed(calledOut) {
				return withCall(err, endsAtCall)
			}
			return err
		case <-giveUp:
			return errCalledOut
		case <-ticks:
		}
	}
	return nil
}

func withCall(failure error, mayCall bool) error {
	if mayCall {
		return errCalledOut
	}
	return fmt.Errorf("%w. It had called out, %s", failure, primary.CallsWait)
}
