package primary

import (
	"context"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// UnprovenError ends a Primary on probation whose app did not become healthy.
// Nothing that the app wrote is in any cut.
type UnprovenError struct{ Err error }

func (e *UnprovenError) Error() string { return e.Err.Error() }

// serveProbation holds back the first cut until the app's first run is healthy.
func (p *Primary) serveProbation() error {
	if p.cfg.Proven == nil {
		return nil
	}
	r := p.runner
	var failure error
	if err := waitUntil(p.ctx, &r.mu, &r.changed, func() bool {
		failure = r.firstErr
		return r.healthy != nil || failure != nil
	}); err != nil {
		return err
	}
	if failure != nil {
		return &UnprovenError{failure}
	}
	defer p.batches.join(nil)
	return p.cfg.Proven()
}

// Amend lets edit change files that the app does not see, and returns nil once
// that is committed. A cut may be sealed at any point of edit.
func (p *Primary) Amend(ctx context.Context, edit func(head *volume.View) error) error {
	if err := edit(p.cfg.Head); err != nil {
		return err
	}
	return p.await(ctx, p.batches.join(nil))
}

// AwaitCommits returns nil once no cut is waiting to commit. That is sure to
// come only while the Primary is drained.
func (p *Primary) AwaitCommits(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(p.ctx, func() { cancel(p.Err()) })()
	b := p.batches
	return waitUntil(ctx, &b.mu, &b.progress, func() bool { return len(b.pending) == 0 })
}
