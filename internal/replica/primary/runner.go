package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/state/capture"
)

const (
	// The first restart is immediate. Later ones wait twice as long each time,
	// until the app has stayed up for steadyAfter.
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = 10 * time.Second
	steadyAfter  = 10 * time.Second
	// restartGrace is how long other writes get to finish before the app is killed.
	restartGrace = time.Second
)

// run is one life of the app.
type run struct {
	App
	restart chan error
	// dead is closed once no process of this run is left.
	dead chan struct{}
}

// kill asks for a restart, and returns when the container is dead.
func (r *run) kill(why error) {
	select {
	case r.restart <- why:
	default:
	}
	<-r.dead
}

// mayBeWorkingAfter reports whether only the app's death can prove that a write has
// ended, given how it failed. An app that has begun its answer, or has closed the
// connection and lives on, has finished with the request as surely as one that answers.
func (r *run) mayBeWorkingAfter(err error) bool {
	if timedOut := errors.Is(err, app.ErrTimeout); timedOut || errors.Is(err, app.ErrEndless) {
		return timedOut
	}
	select {
	case <-r.Done():
		return true
	case <-time.After(exitNotice):
		return !r.Responsive()
	}
}

// runner keeps the app running.
type runner struct {
	launch func() (App, error)
	report func(kind, message string)

	// launching is held while a container comes or goes and during a cut, so
	// that a cut never has to freeze a container that it does not know.
	launching sync.Mutex
	container App

	mu                sync.Mutex
	healthy           *run
	changed           notify.Signal
	failures          int
	firstErr, lastErr error
}

func newRunner(launch func() (App, error), report func(kind, message string)) *runner {
	return &runner{launch: launch, report: report}
}

// run restarts the app until ctx ends.
func (r *runner) run(ctx context.Context, g *gate) {
	var backoff time.Duration
	for {
		began := time.Now()
		err := r.runOnce(ctx, g)
		if ctx.Err() != nil {
			return
		}
		r.mu.Lock()
		if r.lastErr == nil && time.Since(began) >= steadyAfter {
			backoff, r.failures = 0, 0
		}
		if r.lastErr == nil && errors.Is(err, app.ErrTimeout) { // Any client can bring this about, so the others must not wait.
			backoff = 0
		}
		r.failures++
		r.firstErr, r.lastErr = cmp.Or(r.firstErr, err), err
		r.changed.Broadcast()
		r.mu.Unlock()
		r.report("app-failed", fmt.Sprintf("%v; starting it again in %v", err, backoff))
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
			return
		}
		backoff = min(max(2*backoff, firstBackoff), maxBackoff)
	}
}

func (r *runner) runOnce(ctx context.Context, g *gate) (err error) {
	r.launching.Lock()
	started, err := r.launch()
	if err == nil {
		r.container = started
	}
	r.launching.Unlock()
	if err != nil {
		return fmt.Errorf("the app could not be started: %w", err)
	}
	current := &run{App: started, restart: make(chan error, 1), dead: make(chan struct{})}
	defer func() {
		r.bury(current)
		err = withLimits(err, started.Err())
	}()

	if err := started.WaitHealthy(ctx); err != nil {
		return err
	}
	r.setHealthy(current)
	select {
	case <-ctx.Done():
		return nil
	case <-started.Done():
		return started.Err()
	case why := <-current.restart:
		r.setHealthy(nil)
		grace, cancel := context.WithTimeout(ctx, restartGrace)
		defer cancel()
		_ = g.waitAnswered(grace) // those that have not finished are left in doubt
		return why
	}
}

// withLimits adds how the container ended if it had reached a limit, since a write
// that was running sees only its connection break.
func withLimits(err, end error) error {
	if exit, ok := errors.AsType[*container.ExitError](end); ok && (exit.OutOfMemory || exit.OutOfProcesses) && err != nil && !errors.Is(err, end) {
		return fmt.Errorf("%w: %w", end, err)
	}
	return err
}

func (r *runner) bury(dying *run) {
	r.setHealthy(nil)
	if err := dying.Close(); err != nil {
		r.report("app-stuck", fmt.Sprintf("cleaning up after the app: %v", err))
	}
	<-dying.Done()
	r.launching.Lock()
	r.container = nil
	r.launching.Unlock()
	close(dying.dead)
}

func (r *runner) setHealthy(current *run) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.healthy = current; current != nil {
		r.lastErr = nil
	}
	r.changed.Broadcast()
}

// current returns the app if it is healthy, or nil.
func (r *runner) current() *run {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.healthy
}

// waitHealthy returns the app once it is healthy.
func (r *runner) waitHealthy(ctx context.Context) (current *run, err error) {
	err = waitUntil(ctx, &r.mu, &r.changed, func() bool {
		current = r.healthy
		return current != nil
	})
	return current, err
}

func (r *runner) health() (healthy bool, failures int, lastErr error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.healthy != nil, r.failures, r.lastErr
}

// withContainer calls f with the only container that can write until f returns.
func (r *runner) withContainer(f func(capture.Freezer) error) error {
	r.launching.Lock()
	defer r.launching.Unlock()
	if r.container == nil {
		return f(nobody{})
	}
	return f(r.container)
}

// nobody is the freezer of a mount that no container is using.
type nobody struct{}

func (nobody) Freeze() error { return nil }
func (nobody) Thaw() error   { return nil }
