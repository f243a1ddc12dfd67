package rollout

// What a restore in place asks of the two groups' leaders.

import (
	"context"
	"errors"
	"fmt"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
)

// RehearseRestored starts the current release on a private view, and returns an error unless it becomes healthy.
func (r *Rollout) RehearseRestored(ctx context.Context) error {
	ctx, stop := notify.Either(ctx, r.ctx)
	defer stop()
	var output app.Output
	current := r.history().Current()
	unhealthy, err := r.runPrivately(current, noChange(current), &output, func(run privateRun) error {
		return run.await(ctx, func() bool { return false }, true)
	})
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(unhealthy, errCalledOut):
		r.cfg.Sandbox.Record("rehearsal-skipped", fmt.Sprintf("the restored release: %v", errCalledOut))
	case unhealthy != nil:
		return &operator.AppError{Output: output.Tail(sandbox.ErrorLines), Err: fmt.Errorf("in its rehearsal, %w. "+
			"Give --secrets or --spec if it needs others, or --skip-rehearsal if it needs the network", unhealthy)}
	}
	return err
}

// RetireAt commits the group's tombstone, once no release is pending. If the request then rules that out,
// it does nothing and returns nil. No later call can succeed either, since release numbers and lateness only grow.
func (r *Rollout) RetireAt(ctx context.Context, asked operator.RetireRequest) (*catalog.Retired, error) {
	ctx, stop := notify.Either(ctx, r.ctx)
	defer stop()
	select {
	case r.accepting <- struct{}{}:
		defer func() { <-r.accepting }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if err := r.cfg.Changed.Until(ctx, func() bool {
		_, isPending := r.history().Pending()
		return !isPending || r.cfg.Store.Retired()
	}); err != nil {
		return nil, fmt.Errorf("a release is still being deployed: %w", err)
	}
	if _, err := r.cfg.Leader.CommittedVersion(ctx); err != nil { // A deposed leader may have missed the tombstone.
		return nil, err
	}
	hasMovedOn := asked.Release != 0 && r.history().Current().Number > asked.Release
	if hasMovedOn || asked.IsLate && !r.cfg.Store.Retired() {
		return nil, nil
	}
	// No request may be accepted while the tombstone is in doubt, so this outlasts the caller.
	retired, err := r.cfg.Leader.Retire(r.ctx)
	return &retired, err
}
