package primary

import (
	"context"
	"sync"
	"time"
)

// lastCommitTimeout bounds the wait for what an app wrote as it stopped.
const lastCommitTimeout = 10 * time.Second

// HasStopGrace reports whether a planned stop must go through [Primary.Finish].
func (p *Primary) HasStopGrace() bool { return p.cfg.Spec.StopGrace > 0 }

// Finish gives the app of a drained Primary its spec's stop_grace to exit by itself, and returns
// nil once all that it wrote has committed. Whether or not it succeeds, the caller must call
// restart, and then resume, for the Primary to go on.
func (p *Primary) Finish() (restart func(), err error) {
	grace := p.cfg.Spec.StopGrace
	p.cfg.Mount.MakeRoom() // for what a full app saves as it stops
	// However many sidecars there are, they have one more grace between them.
	stopping, cancel := context.WithTimeout(p.ctx, 2*grace)
	defer cancel()
	restart = p.app.stop(stopping, grace)

	ctx, cancel := context.WithTimeout(p.ctx, lastCommitTimeout)
	defer cancel()
	p.update(p.pipeline.CutAgain)
	if err := p.await(ctx, p.pipeline.Drained); err != nil {
		return restart, err
	}
	return restart, p.AwaitCommits(ctx)
}

// stop ends a healthy app's run in order, and starts no other until restart is called.
func (s *supervisor) stop(ctx context.Context, grace time.Duration) (restart func()) {
	restarted := make(chan struct{})
	s.mu.Lock()
	current := s.healthy
	if current != nil {
		s.healthy, current.restarted = nil, restarted
	}
	s.mu.Unlock()
	if current != nil {
		current.endStreams()         // or the app might wait for them to end
		_ = current.Stop(ctx, grace) // cleanUp tries again and reports
	}
	return sync.OnceFunc(func() { close(restarted) })
}

// wasStopped returns nil unless a run has been stopped in order, and then a channel that closes when the next may begin.
func (s *supervisor) wasStopped(r *run) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return r.restarted
}
