package primary

// An app may go on running, and fail every request, until it is restarted. So one with `health` is asked now and then.

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// An app is asked after each wellInterval, and each sickInterval once it has failed.
	wellInterval, sickInterval = 15 * time.Second, 5 * time.Second
	checkUpPatience            = 5 * time.Second
	// These count failures in a row. The second outlasts a brief outage of whatever the app depends on.
	sickAfter, restartAfter = 3, 10
)

var errSick = errors.New("the app is sick: its `health` keeps failing")

// isSick does not count an app that is merely too busy to respond, which a restart would only set back.
func (p *Primary) isSick(current *run) bool {
	if p.cfg.IsDozing != nil && p.cfg.IsDozing() {
		return false
	}
	if p.viewer.cfg.Live { // What `health` locks or changes must not pass for a job of the app's.
		defer p.viewer.beginCommand()()
	}
	if current.Healthy(checkUpPatience) {
		return false
	}
	load := p.admission.Load()
	return load.Running+load.Waiting == 0 || current.Responsive()
}

// whileHealthy watches a run until stop is called.
func (s *supervisor) whileHealthy(ctx context.Context, current *run) (stop func()) {
	if s.isSick == nil {
		return func() {}
	}
	ctx, stop = context.WithCancel(ctx)
	go func() {
		defer s.setSickness(nil)
		for failures, wait := 0, wellInterval; notify.Sleep(ctx, wait); {
			if s.current() != current || !s.isSick(current) {
				failures, wait = 0, wellInterval
				s.setSickness(nil)
				continue
			}
			failures, wait = failures+1, sickInterval
			switch failures {
			case sickAfter:
				s.setSickness(errSick)
				s.report("app-sick", errSick.Error()+"; it is restarted if that lasts")
			case restartAfter:
				s.setSickness(nil)
				s.restartSick(ctx, current)
				return
			}
		}
	}()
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
