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
	"github.com/driftwell/driftwell/internal/replica/primary/pipeline"
)

// This file joins the pipeline to goroutines and timers.

func (p *Primary) now() time.Duration { return time.Since(p.started) }

// update gives the pipeline an input, and sets the alarms for what it wants next.
func (p *Primary) update(input func(now time.Duration)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.now()
	if input(now); p.ctx.Err() != nil {
		return
	}
	p.tick.setBy(now, p.pipeline.TickAt(now))
	if at := p.pipeline.TaskAt(); at <= now {
		p.wakeCutLoop()
	} else {
		p.task.setBy(now, at)
	}
}

func (p *Primary) status() pipeline.Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pipeline.Status(p.now())
}

// await returns nil once ready is true of the pipeline, unless ctx or the Primary ends first.
func (p *Primary) await(ctx context.Context, ready func() bool) error {
	isReady := func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return ready()
	}
	if !isReady() {
		ctx, cancel := notify.Either(ctx, p.ctx)
		defer cancel()
		if err := p.progress.Until(ctx, isReady); err != nil {
			return err
		}
	}
	return p.Err()
}

// alarm is a timer that is only ever brought forward. Firing too early costs one look at the pipeline.
type alarm struct {
	at    time.Duration
	fire  func()
	timer *time.Timer
}

func (a *alarm) setBy(now, at time.Duration) {
	if at >= a.at {
		return
	}
	if a.at = at; a.timer == nil {
		a.timer = time.AfterFunc(at-now, a.fire)
	} else {
		a.timer.Reset(at - now)
	}
}

func (p *Primary) tickTimerFired() {
	p.update(func(now time.Duration) {
		p.tick.at = pipeline.Never
		p.pipeline.Tick(now)
	})
}

func (p *Primary) taskTimerFired() { p.update(func(time.Duration) { p.task.at = pipeline.Never }) }

func (p *Primary) wakeCutLoop() { notify.Wake(p.taskDue) }

// attempt is a [pipeline.Attempt] that one goroutine takes from step to step.
type attempt struct {
	pipeline.Attempt
	p *Primary
	// run is the one that was given a write, if any was.
	run *run
	// steps has room for one, since the pipeline tells no other before that one is done.
	steps                    chan pipeline.Step
	arrived, began, finished time.Duration
	// streams is set once the answer of a write has become a stream.
	streams bool
}

func (p *Primary) newAttempt() *attempt {
	a := &attempt{p: p, steps: make(chan pipeline.Step, 1), arrived: p.now()}
	a.Tell = func(step pipeline.Step) { a.steps <- step }
	return a
}

func (p *Primary) attemptAt(req *exchange.Request) *attempt {
	a := p.newAttempt()
	a.Write, a.Unsent, a.Key.Client = req.Write, req.Write, req.Client()
	a.Path, _, _ = strings.Cut(req.URI, "?")
	a.MayPoll = !req.Write || req.Method == http.MethodGet
	files := min(maxStreamsAndPolls(p.cfg.Spec), p.cfg.Streams.MaxStreamsAndPolls())
	a.SpareFiles = files - int64(p.streams.Len()+p.streams.Connections())
	return a
}

// next returns the attempt's next step, or why there will be none before ctx ends.
func (a *attempt) next(ctx context.Context) (pipeline.Step, error) {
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

func (a *attempt) arrive(ctx context.Context) (pipeline.Step, error) {
	a.p.update(func(now time.Duration) { a.p.pipeline.Arrive(now, &a.Attempt) })
	return a.waitTurn(ctx)
}

// waitTurn is next for an attempt that has not been admitted. Its error is a refusal.
func (a *attempt) waitTurn(ctx context.Context) (pipeline.Step, error) {
	step, err := a.next(ctx)
	if err != nil && !a.cancel() {
		step, err = a.next(context.Background()) // It is too late to cancel.
	}
	switch {
	case err != nil:
		return 0, a.p.refuse(exchange.Overloaded, err)
	case step != pipeline.Refuse:
		return step, nil
	case errors.Is(a.Refusal, pipeline.ErrStaleKey):
		return 0, a.p.refuse(exchange.StaleKey, a.Refusal)
	case errors.Is(a.Refusal, pipeline.ErrManyPolls), errors.Is(a.Refusal, pipeline.ErrBarred):
		return 0, a.p.refuse(exchange.Full, a.Refusal)
	}
	return 0, a.p.refuse(exchange.Overloaded, a.Refusal)
}

func (a *attempt) cancel() (cancelled bool) {
	a.p.update(func(now time.Duration) { cancelled = a.p.pipeline.Cancel(now, &a.Attempt) })
	return cancelled
}

// connected returns nil once a write that has a connection to the app may be sent.
func (a *attempt) connected() error {
	return a.p.await(context.Background(), func() bool { return a.p.pipeline.Send(&a.Attempt) })
}

func (a *attempt) turnBack() (refusable bool) {
	a.p.update(func(now time.Duration) { refusable = a.p.pipeline.TurnBack(now, &a.Attempt) })
	return refusable
}

func (a *attempt) finish(record ledger.Record) {
	if record.State == ledger.Running && a.run != nil && !notify.Closed(a.run.dead) {
		a.p.leftUnanswered.Store(true)
		a.run.unanswered.add(a.Key.Text)
	}
	a.p.update(func(now time.Duration) {
		a.finished = now
		a.p.pipeline.Finished(now, &a.Attempt, record)
	})
}

func (a *attempt) sealed() bool {
	a.p.mu.Lock()
	defer a.p.mu.Unlock()
	return a.Sealed()
}

func (a *attempt) isAside() bool {
	a.p.mu.Lock()
	defer a.p.mu.Unlock()
	return a.IsAside()
}

// stamp gives a released answer its version and its times.
func (a *attempt) stamp(answer *exchange.Answer) *exchange.Answer {
	answer.Version = a.Version
	answer.Timing = exchange.Timing{Queue: a.began - a.arrived, App: a.finished - a.began, Commit: a.p.now() - a.finished}
	a.p.waits.add(a.Write, answer.Timing)
	return answer
}
