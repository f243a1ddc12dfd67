package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// UnprovenError ends a trial start whose app did not become healthy.
// Nothing that the app wrote is in any cut.
type UnprovenError struct{ Err error }

func (e *UnprovenError) Error() string { return e.Err.Error() }

// awaitTrial holds back the first cut until the app's first run is healthy.
func (p *Primary) awaitTrial() error {
	if p.cfg.Proven == nil {
		return nil
	}
	if !p.cfg.Spec.Stopped {
		failure, err := p.app.waitFirstRun(p.ctx)
		if err != nil {
			return err
		}
		if failure != nil {
			return p.withCalls(&UnprovenError{failure})
		}
	}
	defer p.wantCut(0)
	return p.withCalls(p.cfg.Proven())
}

// NoteCall must be told of each service that the app connects to.
func (p *Primary) NoteCall(host string) {
	if !p.proven.Load() {
		p.calledOnTrial.Store(host, true)
	}
}

// withCalls adds to an [UnprovenError] what a failed trial start cannot undo.
func (p *Primary) withCalls(err error) error {
	var hosts []string
	for host := range p.calledOnTrial.Range {
		hosts = append(hosts, host.(string))
	}
	failure, failed := errors.AsType[*UnprovenError](err)
	if slices.Sort(hosts); !failed || len(hosts) == 0 {
		return err
	}
	return &UnprovenError{fmt.Errorf("%w. It had called %s, and whatever it did there has not been undone",
		failure.Err, strings.Join(hosts, " and "))}
}

// Amend lets edit change files that the app does not see, and returns nil once
// that is committed. A cut may be sealed at any point of edit, but [Config.Proven] never runs beside it.
func (p *Primary) Amend(ctx context.Context, edit func(head *volume.View) error) error {
	if err := p.await(ctx, p.proven.Load); err != nil {
		return err
	}
	if err := edit(p.cfg.Head); err != nil {
		return err
	}
	a := p.newAttempt()
	p.update(func(time.Duration) { p.pipeline.Hold(&a.Attempt) })
	_, err := a.next(ctx)
	return err
}

// AwaitCommits returns nil once no cut is waiting to commit. That is sure to
// come only while the Primary is drained.
func (p *Primary) AwaitCommits(ctx context.Context) error {
	return p.await(ctx, func() bool { return !p.pipeline.Status(p.now()).Committing })
}

// AwaitFirstRun returns once the app has been healthy or has failed, if it is meant to run.
func (p *Primary) AwaitFirstRun(ctx context.Context) {
	ctx, stop := notify.Either(ctx, p.ctx)
	defer stop()
	if !p.cfg.Spec.Stopped {
		_, _ = p.app.waitFirstRun(ctx) // The caller looks at the outcome in its own way.
	}
}

// AwaitHealthy returns once the app is healthy or is not meant to run, or else with how its next start has failed.
func (p *Primary) AwaitHealthy(ctx context.Context) (failure, err error) {
	ctx, stop := notify.Either(ctx, p.ctx)
	defer stop()
	_, before, _ := p.app.health()
	err = p.app.changed.Until(ctx, func() bool {
		healthy, failures, last := p.app.health()
		failure = last
		return healthy || p.cfg.Spec.Stopped || failures > before && last != nil
	})
	return failure, err
}
