package primary

// An app may go on running, and fail every request, until it is restarted. So one with `health` is asked now and then.

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// An app is asked after each wellInterval, and each sickInterval once it has failed.
	wellInterval, sickInterval = 15 * time.Second, 5 * time.Second
	// checkUpPatience outlasts a stalled machine. A response that takes over costlyCheckUp may pass for the app's work.
	checkUpPatience, costlyCheckUp = 30 * time.Second, 250 * time.Millisecond
	// These count failures in a row, and one more for each sickInterval that they took. The second outlasts a brief
	// outage of whatever the app depends on.
	sickAfter, restartAfter = 3, 10
)

var errSick = errors.New("the app is sick: its `health` keeps failing")

// finding is what one check-up shows.
type finding int

const (
	foundWell finding = iota
	foundSick
	// foundBusy is a failure that load may explain. A restart would only set such an app back.
	foundBusy
)

// use is what clients have had of a run since its last check-up.
type use struct{ hasResponded, hasSucceeded atomic.Bool }

func (u *use) note(status int) {
	if !u.hasResponded.Load() {
		u.hasResponded.Store(true)
	}
	if status < http.StatusBadRequest && !u.hasSucceeded.Load() {
		u.hasSucceeded.Store(true)
	}
}

// checkUp takes a 4xx for well. It comes from a rate limit, or a login that has since been set up, and after a restart
// such an app might never count as healthy again.
func (p *Primary) checkUp(current *run) finding {
	if p.viewer.cfg.Live { // What `health` locks or changes must not pass for a job of the app's.
		defer p.viewer.beginCommand()()
	}
	result := current.CheckUp(checkUpPatience)
	load, hasSucceeded := p.admission.Load(), current.use.hasSucceeded.Swap(false)
	hasRequests := load.Running+load.Waiting > 0
	switch {
	case result.Status != 0 && result.Status < http.StatusInternalServerError:
		return foundWell
	case p.RunsJob(), hasRequests && hasSucceeded: // A command may have put the app into maintenance.
		return foundBusy
	case result.IsLate && (result.WasWorking || hasRequests || p.Streams()+p.Connections() > 0):
		return foundBusy
	}
	return foundSick
}

// watchHealth returns when ctx ends, or once it has asked for a restart. If `health` may itself change files or use
// the processor, an app without clients is asked ever more rarely, so that it can go to sleep.
func (p *Primary) watchHealth(ctx context.Context, current *run) {
	defer p.app.setSickness(nil)
	var failures int
	var askedAt, took, rest time.Duration
	changes := p.cfg.Mount.ChangesForReaders()
	for wait := wellInterval; notify.Sleep(ctx, wait); {
		isIdle := !current.use.hasResponded.Swap(false) && failures == 0
		switch {
		case !isIdle, p.cfg.Mount.ChangesForReaders() == changes && took < costlyCheckUp:
			rest = wellInterval
		case p.now() < askedAt+2*rest:
			continue
		default:
			rest = max(2*rest, wellInterval)
		}
		found := foundWell
		askedAt, changes = p.now(), p.cfg.Mount.ChangesForReaders()
		if p.app.current() == current {
			found = p.checkUp(current)
		}
		took, wait = p.now()-askedAt, sickInterval
		switch found {
		case foundWell:
			failures, wait = 0, wellInterval
			p.app.setSickness(nil)
		case foundBusy:
			wait = wellInterval
		case foundSick:
			before := failures
			failures += 1 + int(took/sickInterval)
			if failures >= restartAfter {
				p.app.restartSick(ctx, current)
				return
			} else if before < sickAfter && failures >= sickAfter && ctx.Err() == nil {
				p.app.setSickness(errSick)
				p.cfg.Report("app-sick", errSick.Error()+"; it is restarted if that lasts")
			}
		}
	}
}

// whileHealthy watches a run until stop is called.
func (s *supervisor) whileHealthy(ctx context.Context, current *run) (stop func()) {
	if s.watchHealth == nil {
		return func() {}
	}
	ctx, stop = context.WithCancel(ctx)
	go s.watchHealth(ctx, current)
	return stop
}

// restartSick is [run.kill], but does not wait.
func (s *supervisor) restartSick(ctx context.Context, current *run) {
	select {
	case current.restart <- errSick:
	case <-ctx.Done():
	}
}

func (s *supervisor) setSickness(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sickness = why
}
