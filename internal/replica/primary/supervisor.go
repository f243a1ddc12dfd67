package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/primary/visibility"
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
	// exitNotice is how long a broken connection may precede the news of the app's exit.
	exitNotice = 100 * time.Millisecond
)

// errStoppedInOrder ends a run that has not failed.
var errStoppedInOrder = errors.New("the app was asked to stop")

// errUndying ends a Primary whose container outlives its kill.
var errUndying = errors.New("the app's container does not die")

// run is one life of the app.
type run struct {
	App
	restart chan error
	// dead is closed once no process of this run is left, or the Primary has failed because one is.
	dead chan struct{}
	// streams ends when the app is to be hung up on by them all.
	streams    context.Context
	endStreams context.CancelFunc
	syncs      *syncGate
	// restarted is set, under the supervisor's lock, if the run is stopped in order. See [supervisor.stop].
	restarted chan struct{}
	// writing counts the writes that may still get a response, and wrote is broadcast when it falls to zero.
	writing atomic.Int32
	wrote   notify.Signal
	// served counts the writes that it has answered with success.
	served     atomic.Uint64
	unanswered unanswered
	use        use
	// doubts is guarded by the viewer's lock.
	doubts visibility.Run
	// exits is what Exits said at the last two reports with no write lock held, the earlier first. See [lockOwners], whose lock guards it.
	exits [2]uint64
}

// beginWrite counts a write until endWrite is called.
func (r *run) beginWrite() { r.writing.Add(1) }

func (r *run) endWrite() {
	if r.writing.Add(-1) == 0 {
		r.wrote.Broadcast()
	}
}

// kill asks for a restart, and returns when the container is dead.
func (r *run) kill(why error) {
	select {
	case r.restart <- why:
	default:
	}
	<-r.dead
}

// mayBeWorkingAfter reports whether a write is to count as running until the app is dead, given how it failed.
// An app that has begun its response, or has closed the connection and lives on, is spared. See [unanswered].
func (r *run) mayBeWorkingAfter(err error) bool {
	if timedOut := errors.Is(err, app.ErrTimeout); timedOut || errors.Is(err, app.ErrUnfinished) {
		return timedOut
	}
	select {
	case <-r.Done():
		return true
	case <-time.After(exitNotice):
		return !r.Responsive()
	}
}

// supervisor keeps the app running.
type supervisor struct {
	launch func() (App, error)
	report func(kind, message string)
	// fail ends the Primary.
	fail func(error)
	// awaitStart returns once a run is healthy, or has failed to become so.
	awaitStart func(context.Context, App) error
	// watchHealth is nil if the spec has no `health`.
	watchHealth func(context.Context, *run)
	// undoIfHung is told how each run has ended, before what a failed start wrote may be cut.
	undoIfHung func(error)
	// lendRoom is [capture.Mount.Starting].
	lendRoom func() (done func())
	// started is called as each run becomes healthy, once cuts can know that.
	started func()
	viewer  *viewer
	syncs   *syncAccount
	commits *committer

	// launching is held while a container comes or goes and during a cut, so
	// that a cut never has to freeze a container that it does not know.
	launching sync.Mutex
	container App
	// recovered is the last run that became healthy, if any has.
	recovered atomic.Pointer[run]
	// expectedBy is when a slow start should be over, on the Primary's clock, or zero.
	expectedBy atomic.Int64
	jams       jams

	mu sync.Mutex
	// At most one of these is set, and neither to a run that is being stopped in order.
	starting, healthy *run
	// restarted is that of the last [supervisor.stop], if there has been one.
	restarted         chan struct{}
	changed           notify.Signal
	failures          int
	firstErr, lastErr error
	// overdue is set while a start goes on past its time, and sickness while a healthy run's `health` keeps failing.
	overdue, sickness error
	idle              idleContainer
}

// run restarts the app until ctx ends.
func (s *supervisor) run(ctx context.Context) {
	var backoff notify.Backoff
	for delay := time.Duration(0); ; delay = backoff.Next(firstBackoff, maxBackoff) {
		began := time.Now()
		err := s.runOnce(ctx)
		for errors.Is(err, errStoppedInOrder) && ctx.Err() == nil {
			began, err = time.Now(), s.runOnce(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		s.mu.Lock()
		steady := s.lastErr == nil && time.Since(began) >= steadyAfter
		if steady {
			s.failures = 0
		}
		// Any client may be able to make a write miss its deadline, and the others must not wait for that.
		if steady || s.lastErr == nil && errors.Is(err, app.ErrTimeout) {
			delay = 0
			backoff.Reset()
		}
		s.failures++
		s.firstErr, s.lastErr = cmp.Or(s.firstErr, err), err
		s.changed.Broadcast()
		s.mu.Unlock()
		s.report("app-failed", fmt.Sprintf("%v; starting it again in %v", err, delay))
		if !notify.Sleep(ctx, delay) {
			return
		}
	}
}

func (s *supervisor) runOnce(ctx context.Context) (err error) {
	if !s.awaitRestart(ctx) || !s.commits.awaitLaunch(ctx) {
		return nil
	}
	defer func() {
		s.undoIfHung(err)
		s.commits.update(s.commits.pipeline.EndRun)
		s.changed.Broadcast()
	}()
	endLoan := sync.OnceFunc(s.lendRoom())
	defer endLoan()
	if last := s.recovered.Load(); last != nil { // Sleep may have been called off.
		s.viewer.setAsleep(last, false)
	}
	s.launching.Lock()
	started, err := s.launch()
	if err == nil {
		s.container = started
	}
	s.launching.Unlock()
	if err != nil {
		return fmt.Errorf("the app could not be started: %w", err)
	}
	current := &run{App: started, restart: make(chan error, 1), dead: make(chan struct{})}
	current.streams, current.endStreams = context.WithCancel(ctx)
	defer current.endStreams()
	current.syncs = s.syncs.watch(started)
	defer func() {
		s.cleanUp(current)
		err = withEnd(err, started.Err())
		if restarted := s.wasStopped(current); restarted != nil {
			notify.Await(ctx, restarted)
			err = errStoppedInOrder
		}
	}()

	if !s.beginStart(current) {
		return nil
	}
	if err := s.awaitStart(ctx, started); s.wasStopped(current) != nil {
		notify.Await(ctx, started.Done()) // it keeps the rest of its grace
		return nil
	} else if err != nil {
		return err
	}
	endLoan()
	s.commits.endStart() // before beginHolding, which pays for the syncs until now
	s.viewer.endStart(current)
	s.recovered.Store(current)
	s.started()
	s.viewer.started(current)
	current.syncs.beginHolding()
	s.setHealthy(current)
	defer s.whileHealthy(ctx, current)()
	select {
	case <-ctx.Done():
		return nil
	case <-started.Done():
		return started.Err()
	case why := <-current.restart:
		s.setHealthy(nil)
		grace, cancel := context.WithTimeout(ctx, restartGrace)
		defer cancel()
		_ = current.wrote.Until(grace, func() bool { return current.writing.Load() == 0 }) // those that have not finished are left in doubt
		return why
	}
}

// withEnd adds how the container ended if it had reached a limit or lost a sidecar, since a write
// that was running sees only its connection break.
func withEnd(err, end error) error {
	if exit, ok := errors.AsType[*container.ExitError](end); ok && (exit.OutOfMemory || exit.OutOfProcesses || exit.Overdraft != "" || exit.Sidecar != "") && err != nil && !errors.Is(err, end) {
		return fmt.Errorf("%w: %w", end, err)
	}
	return err
}

func (s *supervisor) cleanUp(dying *run) {
	s.setHealthy(nil)
	if err := dying.Close(); err != nil {
		s.report("app-stuck", fmt.Sprintf("cleaning up after the app: %v", err))
		if !notify.Closed(dying.Done()) { // It could still write, so no cut may follow. The next primary has a new mount.
			s.fail(fmt.Errorf("%w: %w", errUndying, err))
			close(dying.dead)
			return
		}
	}
	<-dying.Done()
	s.launching.Lock()
	s.container = nil
	s.launching.Unlock()
	close(dying.dead)
}

func (s *supervisor) setHealthy(current *run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if current != nil && current.restarted != nil {
		return
	}
	s.starting, s.healthy = nil, current
	if current != nil {
		s.lastErr = nil
	}
	s.changed.Broadcast()
}

// current returns the app if it is healthy, or nil.
func (s *supervisor) current() *run {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.healthy
}

// waitFirstRun returns once the app has been healthy, is overdue or has failed, and in the last case how.
func (s *supervisor) waitFirstRun(ctx context.Context) (failure, err error) {
	err = s.changed.Until(ctx, func() (over bool) { over, failure = s.firstRun(); return over })
	return failure, err
}

func (s *supervisor) firstRun() (over bool, failure error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.healthy != nil || s.firstErr != nil || s.overdue != nil, s.firstErr
}

func (s *supervisor) health() (healthy bool, failures int, lastErr error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.healthy != nil, s.failures, cmp.Or(s.overdue, s.sickness, s.lastErr)
}

// isServing reports whether a run that has become healthy is neither dead nor being stopped.
func (s *supervisor) isServing(r *run) bool {
	return r != nil && !notify.Closed(r.Done()) && s.wasStopped(r) == nil
}

// withContainer calls f with the only container that can write until f returns.
func (s *supervisor) withContainer(f func(capture.Freezer) error) error {
	s.launching.Lock()
	defer s.launching.Unlock()
	if s.container == nil {
		return f(nobody{})
	}
	return f(s.container)
}

func (s *supervisor) hasLiveContainer() bool {
	s.launching.Lock()
	defer s.launching.Unlock()
	return s.container != nil && !notify.Closed(s.container.Done())
}

// nobody is the freezer of a mount that no container is using.
type nobody struct{}

func (nobody) Freeze() error { return nil }
func (nobody) Thaw() error   { return nil }
