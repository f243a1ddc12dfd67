package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// rehearse starts a release on a private view of the committed state, and throws
// away whatever it writes.
func (r *releaser) rehearse(ctx context.Context, pending release.Release) (err error) {
	launcher, err := r.member.launcher(ctx, pending, sourceRehearsal)
	if err != nil {
		return err
	}
	var output app.Output
	launcher.Output = io.MultiWriter(launcher.Output, output.From(sourceRehearsal))
	defer r.allowDiskOf(pending.Spec)()
	view := r.tenure.store.volume.View()
	defer view.Close()
	mount, err := capture.New(filepath.Join(r.host.mountsDir(r.member.id), sourceRehearsal), view, capture.Options{
		Crowded: r.tenure.stay.room.Crowded, Logger: r.member.logger,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, mount.Close()) }()

	started, unhealthy := launcher.Start(mount.Dir())
	if unhealthy == nil {
		if unhealthy = started.WaitHealthy(ctx); unhealthy == nil {
			unhealthy = r.tenure.succession(pending).Judge(pending.Spec, mount.Stats())
		}
		if unhealthy == nil {
			// Only a flush shows whether what it has written would fit.
			unhealthy = mount.Cut(ctx, started, func() error { return nil })
		}
		err = started.Close()
	}
	if unhealthy == nil {
		stateBytes, _, _ := view.Usage()
		unhealthy = r.checkRoomForCut(ctx, min(int64(mount.Stats().BytesWritten), stateBytes))
	}
	if unhealthy != nil {
		return &operator.AppError{Err: fmt.Errorf("in its rehearsal, %w", unhealthy), Output: output.Tail(lastLogLines)}
	}
	return err
}

// allowDiskOf lets a rehearsal have the disk that its spec asks for, since a
// volume has one quota for all its views.
func (r *releaser) allowDiskOf(next spec.Spec) (undo func()) {
	v, quota := r.tenure.store.volume, r.member.spec().Resources.DiskBytes
	if wanted := next.Resources.DiskBytes; quota > 0 && (wanted == 0 || wanted > quota) {
		v.SetQuota(wanted)
	}
	return func() { v.SetQuota(quota) }
}

// probation asks a tenure to replace its primary with one of a pending release.
type probation struct {
	release    release.Release
	succession statecheck.Succession
	output     app.Output
	// ended receives why that primary ended.
	ended chan error
}

// promote makes the release current in the cut that is about to be sealed.
func (p *probation) promote(head *volume.View) error {
	return release.Edit(head, func(b release.History) (release.History, error) { return b.Promote(p.release.Number), nil })
}

// switchTo returns nil once a release's first cut has committed.
func (r *releaser) switchTo(ctx context.Context, pending release.Release) error {
	trial := &probation{release: pending, succession: r.tenure.succession(pending), ended: make(chan error, 1)}
	if err := r.stopPrimary(ctx, trial); err != nil {
		return err
	}
	for {
		released := r.tenure.store.released.Wait()
		if r.book().Current().Number == pending.Number {
			return nil
		}
		select {
		case <-released:
		case err := <-trial.ended:
			if failure, ok := errors.AsType[*primary.UnprovenError](err); ok {
				return &operator.AppError{Err: failure.Err, Output: trial.output.Tail(lastLogLines)}
			}
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// stopPrimary lets the running writes finish and commit, so that none is left in
// doubt. The last try waits for as long as a write may take.
func (r *releaser) stopPrimary(ctx context.Context, next *probation) (err error) {
	for _, timeout := range append(drainTimeouts[:], r.member.spec().Limits.RequestTimeout+stepTimeout) {
		if err = r.drainAndStop(ctx, next, timeout); !errors.Is(err, errUndrained) {
			break
		}
	}
	return err
}

func (r *releaser) drainAndStop(ctx context.Context, next *probation, timeout time.Duration) error {
	p, err := r.awaitPrimary(ctx)
	if err != nil {
		return err
	}
	// Nothing below may wait for another primary, since the next may come only after a try at a handover.
	r.tenure.handingOver.Lock()
	defer r.tenure.handingOver.Unlock()
	draining, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	resume, err := p.Drain(draining)
	defer resume()
	if err != nil {
		return fmt.Errorf("%w: %w", errUndrained, err)
	}
	if err := p.AwaitCommits(ctx); err != nil {
		return err
	}
	select {
	case r.tenure.probations <- next:
		<-p.Done()
		return nil
	case <-p.Done():
		return fmt.Errorf("%w: %w", errUndrained, p.Err())
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
