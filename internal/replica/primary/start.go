package primary

// What an app writes as it starts is not cut until it is healthy or has ended, unless something waits for a cut.
// A planned stop then has no need to wait for the start: it drops it, and the next primary finds the state as it was.

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
)

const (
	// Each time that a start's writes double from firstRoomCheckBytes, the members must have room for twice as many.
	firstRoomCheckBytes = 64 << 20
	roomCheckTimeout    = 5 * time.Second
)

func (c *committer) beginStart() {
	if !c.appMaySave {
		return
	}
	c.roomCheckBytes.Store(firstRoomCheckBytes)
	c.update(func(time.Duration) { c.pipeline.BeginStart() })
}

func (c *committer) endStart() {
	c.update(func(now time.Duration) { c.pipeline.EndStart(now) })
}

// noteWrites takes the mount's word that the app has written. A start that may outgrow some member's disk is cut as
// it goes, since one cut of it all could never commit.
func (c *committer) noteWrites() {
	c.update(func(now time.Duration) { c.pipeline.NoteWrites(now + backgroundDelay) })
	written := c.head.UnsealedBytes()
	if written < c.roomCheckBytes.Load() || !c.is(c.pipeline.IsStarting) {
		return
	}
	c.roomCheckBytes.Store(2 * written)
	stateBytes, _, _ := c.head.Usage()
	go func() {
		ctx, cancel := context.WithTimeout(c.ctx, roomCheckTimeout)
		defer cancel()
		if c.roomForStart(ctx, 2*min(written, stateBytes)) != nil {
			c.endStart()
		}
	}()
}

// HungStartError ends a Primary that has killed a start for its time, so that nothing of that start commits.
type HungStartError struct{ Err error }

func (e *HungStartError) Error() string { return e.Err.Error() + "; what that start wrote is undone" }

// undoIfHung keeps a save that such a start may have consumed, since one server would not have killed it. Only the
// first failure in a row is undone: a long recovery may need what each of its starts has done.
func (p *Primary) undoIfHung(failure error) {
	_, _, before := p.app.health()
	hasServed := p.proven.Load() && (!p.cfg.NewCode || p.app.recovered.Load() != nil)
	if !errors.Is(failure, app.ErrNeverHealthy) || before != nil || !hasServed {
		return
	}
	if p.commits.is(p.commits.pipeline.CanDropStart) {
		undone := &HungStartError{failure}
		p.cfg.Report("app-failed", undone.Error())
		p.fail(undone)
	}
}

// IsStarting reports whether an app with a stop_grace is starting. It may have consumed what it saved as it
// last stopped, and be unable to save that again until it is healthy.
// One whose last start hung may never be, and does not count. Nor does the pause after a failure.
func (p *Primary) IsStarting() bool {
	p.app.mu.Lock()
	defer p.app.mu.Unlock()
	isRetrying := p.app.starting != nil && !errors.Is(p.app.lastErr, app.ErrNeverHealthy)
	mayBecomeHealthy := p.app.lastErr == nil || isRetrying
	return p.specHasGrace() && p.app.healthy == nil && mayBecomeHealthy && !p.app.isStopped()
}

// TooEarlyToFinish is [Primary.IsStarting] for a start that has been cut, and so cannot be dropped.
func (p *Primary) TooEarlyToFinish() bool {
	return p.IsStarting() && !p.commits.is(p.commits.pipeline.CanDropStart)
}

// AwaitStart returns when it is no longer [Primary.TooEarlyToFinish], when that start fails, or when ctx
// or the Primary ends.
func (p *Primary) AwaitStart(ctx context.Context) (waited bool) {
	return p.awaitStartWhile(ctx, p.TooEarlyToFinish)
}

// AwaitUncutStart is for a caller of [Primary.Amend] that can wait, so that its cut does not commit part of a start.
func (p *Primary) AwaitUncutStart(ctx context.Context) {
	if p.commits.is(p.commits.pipeline.IsStarting) {
		p.awaitStartWhile(ctx, p.IsStarting)
	}
}

func (p *Primary) awaitStartWhile(ctx context.Context, isStarting func() bool) (waited bool) {
	ctx, cancel := notify.Either(ctx, p.ctx)
	defer cancel()
	_, before, _ := p.app.health()
	if ctx.Err() != nil || p.Err() != nil || !isStarting() {
		return false
	}
	_ = p.app.changed.Until(ctx, func() bool { // the caller looks again
		_, failures, _ := p.app.health()
		return failures > before || !isStarting()
	})
	return true
}
