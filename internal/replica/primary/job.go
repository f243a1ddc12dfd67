package primary

import (
	"context"
	"errors"
	"fmt"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// ErrNotStarted is wrapped by the failure of a job whose app keeps failing, or whose command cannot be executed.
var ErrNotStarted = errors.New("the command was not started")

// Release returns the one that the Primary runs.
func (p *Primary) Release() id.Release { return p.cfg.Release }

// RunsJob reports whether a stop would interrupt a scheduled job, or a command of [Primary.Exec].
func (p *Primary) RunsJob() bool { return p.jobs.Load() > 0 }

// PutOffJobs keeps scheduled jobs from beginning until done is called, so that they cannot hold up a move in turn.
func (p *Primary) PutOffJobs() (done func()) {
	p.jobsPutOff.Add(1)
	return func() { p.jobsPutOff.Add(-1) }
}

// RunJob runs a command as [Primary.Exec] does, with no input. It calls claim once the app is healthy and the primary
// confirmed, and starts the command that claim returns. The outcome does not wait for a commit.
func (p *Primary) RunJob(ctx context.Context, claim func() (container.Command, error)) (status int, _ error) {
	ctx, stop := notify.Either(ctx, p.ctx)
	defer stop()
	if _, err := p.AwaitHealthy(ctx); err != nil { // A start may take longer than CommandWait.
		return 0, err
	}
	current, err := p.confirmedApp(ctx)
	if _, _, failure := p.app.health(); current == nil && failure != nil {
		return 0, fmt.Errorf("%w: %w", ErrNotStarted, failure)
	} else if err != nil {
		return 0, err
	}
	if p.jobsPutOff.Load() > 0 {
		return 0, errors.New("the primary is about to move")
	}
	p.jobs.Add(1)
	defer p.jobs.Add(-1)
	command, err := claim()
	if err != nil {
		return 0, err
	}
	p.beginWork(1)
	defer p.endCommand()
	process, err := current.Exec(command)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNotStarted, err)
	}
	process.CloseInput()
	return watchedCommand{process, current}.Wait(ctx)
}
