package primary

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/primary/commit"
	"github.com/driftwell/driftwell/internal/replica/primary/visibility"
)

// lastCommitTimeout bounds the wait for each entry of what an app wrote as it stopped.
const lastCommitTimeout = 10 * time.Second

// HasStopGrace reports whether the planned stop of a drained Primary must go through [Primary.Finish].
// A start that is being dropped has nothing to save.
func (p *Primary) HasStopGrace() bool {
	return p.specHasGrace() && !p.commits.is(p.commits.pipeline.DropsStart)
}

func (p *Primary) specHasGrace() bool { return p.cfg.Spec.Grace() > 0 && !p.cfg.Spec.Stopped }

// Working is [App.Working] for the run that is healthy, if there is one. A write whose client has left counts too.
func (p *Primary) Working(due bool) bool {
	current := p.app.current()
	return current != nil && current.Working(due) || p.viewer.isLingering()
}

// Finish gives the app of a drained Primary its spec's stop_grace to exit by itself, and returns
// nil once all that it wrote has committed. Whether or not it succeeds, the caller must call
// restart, and then resume, for the Primary to go on.
func (p *Primary) Finish() (restart func(), err error) {
	grace := p.cfg.Spec.Grace()
	p.cfg.Mount.MakeRoom() // for what a full app saves as it stops
	stopping, cancel := context.WithTimeout(p.ctx, p.cfg.Spec.StopTime())
	defer cancel()
	p.commits.setInGrace(true)
	restart = p.app.stop(stopping, grace)
	p.commits.update(p.commits.cutSave)
	p.commits.setInGrace(false)

	for {
		before := p.commits.entries.Load()
		if err := p.awaitLastCut(); err == nil || p.commits.entries.Load() == before {
			return restart, err
		}
	}
}

// cutSave follows the app's exit, within [committer.update].
func (c *committer) cutSave(now time.Duration) {
	if c.Err() == nil && !c.pipeline.DropsStart() { // Otherwise the app was killed, or had nothing to save.
		c.uncommittedSaves.Add(1)
		c.pipeline.Hold(&commit.Attempt{Tell: func(commit.Step) { c.uncommittedSaves.Add(-1) }})
	}
	c.pipeline.CutAgain(now)
}

func (c *committer) hasUncommittedSave() bool { return c.uncommittedSaves.Load() > 0 }

// HasUncommittedSave reports whether the app has stopped in order, and what it wrote meanwhile is only in the head.
func (p *Primary) HasUncommittedSave() bool { return p.commits.hasUncommittedSave() }

// LeaveToSnapshots follows [Primary.Finish] for a service that falls asleep. What an app writes as it stops is kept
// from live readers until its next start. That may be long in coming, so a copy that is cut off needs snapshots.
// An app that was killed or has failed may have left half of its work, which stays hidden.
func (p *Primary) LeaveToSnapshots() error {
	last := p.app.recovered.Load()
	if !p.viewer.cfg.Live || last == nil || !notify.Closed(last.Done()) || !p.viewer.isHiding() {
		return nil
	}
	if exit, exited := errors.AsType[*container.ExitError](last.Err()); !exited || !isOrderly(exit) {
		return nil
	}
	p.viewer.setAsleep(last, true)
	p.commits.update(p.commits.pipeline.CutAgain)
	return p.awaitLastCut()
}

// CutUntilQuiet has a drained Primary go on cutting, for a short while, if its last cut was kept from live readers.
// That is so of each write's cut if `health` itself changes a file, and a backup takes no such cut either.
func (p *Primary) CutUntilQuiet(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, visibility.HealthPatience)
	defer cancel()
	for p.viewer.cfg.Live && p.viewer.isHiding() && notify.Sleep(ctx, backgroundDelay) {
		if p.commits.cutAgain(ctx) != nil {
			return
		}
	}
}

// isOrderly allows for the status with which Java and shells report that they have obeyed SIGTERM.
func isOrderly(exit *container.ExitError) bool {
	return exit.Code == 0 || exit.Code == container.SignalStatus+int(syscall.SIGTERM)
}

func (p *Primary) awaitLastCut() error {
	ctx, cancel := context.WithTimeout(p.ctx, lastCommitTimeout)
	defer cancel()
	if err := p.commits.await(ctx, p.commits.pipeline.Drained); err != nil {
		return err
	}
	return p.AwaitCommits(ctx)
}

// stop ends in order the run that is healthy or starting, and starts no other until restart is called.
func (s *supervisor) stop(ctx context.Context, grace time.Duration) (restart func()) {
	restarted := make(chan struct{})
	s.mu.Lock()
	current := cmp.Or(s.healthy, s.starting)
	if current != nil {
		current.restarted = restarted
	}
	s.healthy, s.starting, s.restarted = nil, nil, restarted
	s.mu.Unlock()
	if current != nil {
		current.syncs.endHolding()
		current.endStreams()         // or the app might wait for them to end
		_ = current.Stop(ctx, grace) // cleanUp tries again and reports
	}
	return sync.OnceFunc(func() { close(restarted) })
}

// isStopped reports whether the last stop is still in force. The caller holds mu.
func (s *supervisor) isStopped() bool { return s.restarted != nil && !notify.Closed(s.restarted) }

// awaitRestart waits out a stop that came between two runs.
func (s *supervisor) awaitRestart(ctx context.Context) bool {
	s.mu.Lock()
	restarted := s.restarted
	s.mu.Unlock()
	return restarted == nil || notify.Await(ctx, restarted)
}

// beginStart reports whether a run that has just been launched may go on. It may not if a stop came during the launch.
func (s *supervisor) beginStart(r *run) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isStopped() {
		r.restarted = s.restarted
		return false
	}
	s.starting = r
	return true
}

// wasStopped returns nil unless a run has been stopped in order, and then a channel that closes when the next may begin.
func (s *supervisor) wasStopped(r *run) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return r.restarted
}
