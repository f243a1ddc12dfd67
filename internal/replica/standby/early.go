package standby

import (
	"context"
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
	// earlyPoll is how often an app that is starting early is looked at.
	earlyPoll = 20 * time.Millisecond
	// An app that has exited this often while it waited on one standby is no longer started early there.
	maxEarlyExits = 2
)

// earlyRun is an app that runs on a standby as far as it can without its state or the outside world, and is then frozen.
type earlyRun struct {
	app   *app.App
	visit *capture.Visit
	// headStart is for how long it has run, as a duration.
	headStart atomic.Int64
	stop      context.CancelFunc
	// settled is closed once it is frozen, dead, or no longer watched. err may then be read.
	settled chan struct{}
	err     error
}

// startEarly runs an app that has been created on the standby. Either goOn or close must follow.
func startEarly(s *capture.Standby, created *app.App, declared spec.Spec) *earlyRun {
	ctx, stop := context.WithCancel(context.Background())
	e := &earlyRun{app: created, visit: s.Expect(created.MayOwnThread), stop: stop, settled: make(chan struct{})}
	go func() {
		defer close(e.settled)
		e.err = e.run(ctx, declared)
	}()
	return e
}

func (e *earlyRun) run(ctx context.Context, declared spec.Spec) error {
	began := time.Now()
	if err := e.app.RunEarly(); err != nil {
		return err
	}
	for notify.Sleep(ctx, earlyPoll) && e.app.Err() == nil {
		e.headStart.Store(int64(time.Since(began)))
		ports, _ := e.app.ListeningPorts() // without them it is frozen later
		waiting := e.visit.Reached() || e.app.AwaitsOutbound() || slices.Contains(ports, declared.Port)
		if waiting || time.Since(began) >= declared.Limits.StartTimeout {
			return e.app.Park()
		}
	}
	return e.app.Err()
}

// goOn gives the app its state, once the standby has been promoted. After an error it must be closed.
func (e *earlyRun) goOn() error {
	e.stop()
	e.visit.End() // first, since even running its command may wait for the state
	if <-e.settled; e.err != nil {
		return e.err
	}
	e.app.HeadStart = time.Duration(e.headStart.Load())
	return e.app.GoOn()
}

// close kills the app.
func (e *earlyRun) close() error {
	e.stop()
	e.visit.Refuse()
	<-e.settled
	if err := e.app.Close(); err != nil {
		return err // It may live, and so stays shut out.
	}
	e.visit.End()
	return nil
}
