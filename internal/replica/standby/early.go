package standby

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
)

const (
	// SlowStart is the time to start from which an app is started early.
	SlowStart = 500 * time.Millisecond
	// earlyPoll is how often an app that is starting early is looked at, and waitingPoll one that waits.
	earlyPoll, waitingPoll = 100 * time.Millisecond, time.Second
	// maxWaitingCPU is what a waiting app may use between two looks. It is several times what idle timers take.
	maxWaitingCPU = 20 * time.Millisecond
	// An app that has exited this often while it waited on one standby is no longer started early there.
	maxEarlyExits = 2
)

// earlyRun is an app that runs on a standby as far as it can without its state or the outside world.
type earlyRun struct {
	app   *app.App
	visit *capture.Visit
	// headStart is for how long it has run, as a duration.
	headStart atomic.Int64
	stop      context.CancelFunc
	// settled is closed once it can get no further, and unwatched once err may be read.
	settled, unwatched chan struct{}
	err                error
}

// startEarly runs an app that has been created on the standby. Either goOn or close must follow.
func startEarly(s *capture.Standby, created *app.App, declared spec.Spec) *earlyRun {
	ctx, stop := context.WithCancel(context.Background())
	e := &earlyRun{
		app: created, visit: s.Expect(created.MayOwnThread), stop: stop,
		settled: make(chan struct{}), unwatched: make(chan struct{}),
	}
	still := make(chan struct{})
	go func() {
		defer close(still)
		e.err = e.run(ctx, declared)
		close(e.settled)
		if e.err == nil {
			e.err = e.keepStill(ctx)
		}
	}()
	go func() {
		defer close(e.unwatched)
		err := created.YieldMemory(ctx, func() { stop(); e.visit.Refuse(); <-still })
		<-still
		e.err = errors.Join(err, e.err)
	}()
	return e
}

func (e *earlyRun) run(ctx context.Context, declared spec.Spec) error {
	began := time.Now()
	if err := e.app.RunEarly(); err != nil {
		return err
	}
	for waiting := false; !waiting && notify.Sleep(ctx, earlyPoll) && e.app.Err() == nil; {
		ports, _ := e.app.ListeningPorts() // without them it waits for the timeout
		held := e.visit.Reached() || e.app.AwaitsOutbound()
		listens := slices.Contains(ports, declared.AppPort())
		waiting = held || listens || time.Since(began) >= declared.Limits.StartTimeout
		e.headStart.Store(int64(time.Since(began)))
	}
	return e.app.Err()
}

// keepStill freezes the app, unless it only waits for its state. The freezer would turn that
// wait into an uninterruptible one, which counts towards the machine's load average.
func (e *earlyRun) keepStill(ctx context.Context) error {
	for still := e.visit.Reached(); still && !e.app.AwaitsOutbound(); {
		before := e.app.Usage().CPU
		if !notify.Sleep(ctx, waitingPoll) || e.app.Err() != nil {
			return e.app.Err()
		}
		still = e.app.Usage().CPU-before <= maxWaitingCPU
	}
	if ctx.Err() != nil {
		return nil
	}
	return e.app.Park()
}

// goOn gives the app its state, once the standby has been promoted. After an error it must be closed.
func (e *earlyRun) goOn() error {
	e.stop()
	e.visit.End() // first, since even running its command may wait for the state
	<-e.unwatched
	if e.err != nil {
		return e.err
	}
	e.app.HeadStart = time.Duration(e.headStart.Load())
	return e.app.GoOn()
}

// close kills the app.
func (e *earlyRun) close() error {
	e.stop()
	e.visit.Refuse()
	<-e.unwatched
	if err := e.app.Close(); err != nil {
		return err // It may live, and so stays shut out.
	}
	e.visit.End()
	return nil
}
