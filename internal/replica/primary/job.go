package primary

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/reaper"
	"github.com/driftwell/driftwell/internal/execution"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// JobLease is how long a scheduled job can outlive its primary's term, even if that node is paused or cut off.
const JobLease = 10 * time.Second

const renewalInterval = time.Second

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
	// A start that is overdue has not failed, so the job is tried again, and runs late.
	if _, _, failure := p.app.health(); current == nil && failure != nil && !p.IsOverdue() {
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
	if p.cfg.Spec.F > 0 { // Otherwise no other member can take over.
		command.Lease, err = p.jobLease(ctx)
		if err != nil {
			return 0, err
		}
	}
	defer p.viewer.beginCommand()()
	process, err := current.Exec(command)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNotStarted, err)
	}
	process.CloseInput()
	if command.Lease != 0 {
		var renewing sync.WaitGroup
		defer func() { stop(); renewing.Wait() }()
		renewing.Go(func() { p.keepRenewing(ctx, process.Renew) })
	}
	status, err = watchedCommand{process, current, p.viewer}.Wait(ctx)
	if failure, ok := errors.AsType[*execution.Failure](err); ok && !failure.MayHaveRun {
		err = fmt.Errorf("%w: %s", ErrNotStarted, failure.Reason)
	}
	return status, err
}

// jobLease returns a time that is at most JobLease after any other member can have become the primary.
func (p *Primary) jobLease(ctx context.Context) (until time.Duration, _ error) {
	until = reaper.Now() + JobLease
	return until, p.cfg.Group.Confirm(ctx)
}

func (p *Primary) keepRenewing(ctx context.Context, renew func(until time.Duration)) {
	for notify.Sleep(ctx, renewalInterval) {
		asking, cancel := context.WithTimeout(ctx, JobLease/2)
		if until, err := p.jobLease(asking); err == nil {
			renew(until)
		}
		cancel()
	}
}
