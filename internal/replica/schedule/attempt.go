package schedule

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// TimeVariable tells a command which of its times it is running for.
const TimeVariable = "DRIFTWELL_SCHEDULED_TIME"

// About this much of a run's output commits with its outcome. The service's log gets all of it.
const keptLines, keptBytes = 20, 4 << 10

var errNotDue = errors.New("its time has been claimed already")

// attempt is one try at running a job.
type attempt struct {
	*Runner
	plan *plan
	job  jobs.Job
	run  jobs.Run
	// previous is how the job's run before this one ended.
	previous jobs.State
}

// carryOut claims the job's latest time, runs the command, and commits the outcome.
func (a *attempt) carryOut(ctx context.Context, p Primary, secrets map[string]string) error {
	var own app.Output
	both := io.MultiWriter(a.Output.From("job:"+a.job.Name), own.From(""))
	stdout, flushStdout := app.MaskedLines(both, secrets)
	stderr, flushStderr := app.MaskedLines(both, secrets)
	command := container.Command{Sidecar: a.job.Sidecar, Args: a.job.Command, Stdout: stdout, Stderr: stderr}

	claimed := false
	claim := func() (container.Command, error) {
		err := a.amend(ctx, p, a.claim)
		claimed, command.Env = err == nil, []string{TimeVariable + "=" + a.run.Time.Format(time.RFC3339)}
		return command, err
	}
	status, err := p.RunJob(ctx, claim)
	if !claimed && errors.Is(err, primary.ErrNotStarted) {
		// The time is given up, or it would keep an app that cannot start awake for ever.
		if _, err := claim(); err != nil {
			return err
		}
	} else if !claimed {
		return err
	}
	flushStdout()
	flushStderr()
	own.Shrink(keptBytes)
	a.conclude(status, err, own.Tail(keptLines))
	return a.amend(ctx, p, func(book *jobs.Book) error {
		book.Record(a.job.Name).Last = &a.run
		return nil
	})
}

// amend returns nil once a change to the book has committed.
func (a *attempt) amend(ctx context.Context, p Primary, change func(*jobs.Book) error) error {
	return p.Amend(ctx, func(head *volume.View) error {
		a.editing.Lock()
		defer a.editing.Unlock()
		book, err := jobs.Load(head)
		if err != nil {
			return err
		}
		a.enter(&book, a.plan)
		if err := change(&book); err != nil {
			return err
		}
		return book.Store(head)
	})
}

// claim decides by the primary's own book, which has every claim that has committed or still may (I6).
func (a *attempt) claim(book *jobs.Book) error {
	now := a.now()
	latest, due := book.Due(a.job, now)
	if !due {
		return errNotDue
	}
	a.run = jobs.Run{Time: latest, Started: now, Node: a.Node, State: jobs.Running}
	if last := book.Record(a.job.Name).Last; last != nil {
		a.previous = last.State
	}
	book.Claim(a.plan.jobs, a.job, a.run)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.attended[a.job.Name] = latest
	return nil
}

func (a *attempt) conclude(status int, err error, output []string) {
	run := &a.run
	run.Ended, run.Output = a.now(), output
	switch {
	case errors.Is(err, primary.ErrNotStarted):
		run.State, run.Reason = jobs.NotStarted, fmt.Sprintf("%.500s", err)
	case err != nil:
		run.State, run.Reason = jobs.Interrupted, fmt.Sprintf("%.500s", err)
	case status != 0:
		run.State, run.ExitStatus, err = jobs.Failed, &status, fmt.Errorf("exit status %d", status)
	default:
		run.State, run.ExitStatus = jobs.Succeeded, &status
	}
	// A job that fails each minute must not push out all other events.
	if err != nil && run.State != a.previous {
		a.Member.Record("job-failed", fmt.Sprintf("%s, for %s: %.500s", a.job.Name, run.Time.Format(time.RFC3339), err))
	}
}
