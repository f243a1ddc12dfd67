package primary

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/primary/admit"
	"github.com/driftwell/driftwell/internal/replica/primary/commit"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
)

// attempt is a [commit.Attempt] that one goroutine takes from step to step.
type attempt struct {
	commit.Attempt
	p *Primary
	// run is the one that was given a write, if any was.
	run *run
	// steps has room for one, since the pipeline tells no other before that one is done.
	steps                    chan commit.Step
	arrived, began, finished time.Duration
	// earlierHops has the requests that have had its key before it, in a chain of redirects.
	earlierHops []ledger.Fingerprint
	// drained is what drains know of a write.
	drained drain.Write
}

func (p *Primary) newAttempt() *attempt {
	a := &attempt{p: p, steps: make(chan commit.Step, 1), arrived: p.now()}
	a.Tell = func(step commit.Step) { a.steps <- step }
	return a
}

func (p *Primary) attemptAt(req *exchange.Request) *attempt {
	a := p.newAttempt()
	t := &a.Ticket
	t.Write, t.Client, t.MayPoll = req.Write, req.Client(), !req.Write || req.Method == http.MethodGet
	t.MayBeAwaited = isInner(t.Client)
	t.Path, _, _ = strings.Cut(req.URI, "?")
	files := min(maxStreamsAndPolls(p.cfg.Spec), p.cfg.Streams.MaxStreamsAndPolls())
	t.SpareFiles = files - int64(p.streams.Len()+p.streams.Connections())
	a.Unsent, a.drained = req.Write, drain.Write{Path: t.Path, Outer: !t.MayPoll && !isInner(t.Client)}
	return a
}

// admitRead gives admission an input that concerns only reads, without the committer's lock.
func (p *Primary) admitRead(input func(now time.Duration)) {
	now := p.now()
	input(now)
	if p.ctx.Err() == nil {
		p.commits.tick.setBy(now, p.admission.ReadsTickAt())
	}
}

// next returns the attempt's next step, or why there will be none before ctx ends.
func (a *attempt) next(ctx context.Context) (commit.Step, error) {
	var err error
	if len(a.steps) == 0 {
		select {
		case step := <-a.steps:
			return step, nil
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-a.p.ctx.Done():
			err = a.p.Err()
		}
	}
	if len(a.steps) > 0 {
		return <-a.steps, nil
	}
	return 0, err
}

func (a *attempt) arrive(ctx context.Context) (commit.Step, error) {
	if a.Ticket.Write {
		a.p.commits.update(func(now time.Duration) { a.p.commits.pipeline.Arrive(now, &a.Attempt) })
	} else {
		a.p.admitRead(func(now time.Duration) { a.p.admission.Arrive(now, a.AsRead()) })
	}
	return a.waitTurn(ctx)
}

// lookedUp returns nil once a write may run, or its record be replayed, given what the ledger knows of its key.
func (a *attempt) lookedUp(ctx context.Context, state ledger.State) error {
	a.p.commits.update(func(now time.Duration) { a.p.commits.pipeline.LookedUp(now, &a.Attempt, state) })
	_, err := a.waitTurn(ctx)
	return err
}

// lookedUpStale returns the refusal of a write, once a cut has committed.
func (a *attempt) lookedUpStale(ctx context.Context, req *exchange.Request) error {
	if err := a.p.awaitCuttable(ctx, req); err != nil {
		a.cancel()
		return err
	}
	return a.lookedUp(ctx, ledger.Stale)
}

// waitTurn is next for an attempt that has not been admitted. Its error is a refusal.
func (a *attempt) waitTurn(ctx context.Context) (commit.Step, error) {
	step, err := a.next(ctx)
	if err != nil && !a.cancel() {
		step, err = a.next(context.Background()) // It is too late to cancel.
	}
	switch {
	case err != nil:
		return 0, a.p.refuse(exchange.Overloaded, err)
	case step != commit.Refuse:
		return step, nil
	case errors.Is(a.Refusal, commit.ErrStaleKey):
		return 0, a.p.refuse(exchange.StaleKey, a.Refusal)
	case errors.Is(a.Refusal, admit.ErrManyPolls):
		return 0, a.p.refuse(exchange.Full, a.Refusal)
	}
	return 0, a.p.refuse(exchange.Overloaded, a.Refusal)
}

func (a *attempt) cancel() (cancelled bool) {
	if !a.Ticket.Write {
		a.p.admitRead(func(now time.Duration) { cancelled = a.p.admission.Cancel(now, &a.Ticket) })
		return cancelled
	}
	a.p.commits.update(func(now time.Duration) { cancelled = a.p.commits.pipeline.Cancel(now, &a.Attempt) })
	return cancelled
}

// connected returns nil once a write that has a connection to the app may be sent.
func (a *attempt) connected() error {
	return a.p.commits.await(context.Background(), func() bool { return a.p.commits.pipeline.Send(&a.Attempt) })
}

func (a *attempt) turnBack() (refusable bool) {
	a.p.commits.update(func(now time.Duration) { refusable = a.p.commits.pipeline.TurnBack(now, &a.Attempt) })
	a.p.commits.progress.Broadcast() // The next start may be waiting for it.
	return refusable
}

func (a *attempt) finish(record ledger.Record) {
	if record.State == ledger.Running && a.run != nil && !notify.Closed(a.run.dead) {
		a.p.leftUnanswered.Store(true)
		a.run.unanswered.add(a.Key.Text)
	}
	a.p.commits.update(func(now time.Duration) {
		a.finished = now
		a.p.commits.pipeline.Finished(now, &a.Attempt, record)
	})
}

func (a *attempt) sealed() bool { return a.p.commits.is(a.Sealed) }

func (a *attempt) isParked() bool { return a.p.commits.is(a.IsParked) }

// endRead takes a read that has left the app. If it has a response, that is held until the next cut has committed.
func (a *attempt) endRead(answered bool) {
	a.p.admitRead(func(now time.Duration) {
		a.finished = now
		a.p.admission.Leave(now, &a.Ticket, answered)
	})
	if answered {
		a.p.commits.update(func(time.Duration) { a.p.commits.pipeline.Hold(&a.Attempt) })
	}
}

// stamp gives a released response its version and its times.
func (a *attempt) stamp(response *exchange.Answer) *exchange.Answer {
	response.Version = a.Version
	response.Timing = exchange.Timing{
		Queue: a.began - a.arrived, App: a.finished - a.began, Commit: a.p.now() - a.finished,
	}
	a.p.waits.add(a.Ticket.Write, response.Timing)
	return response
}
