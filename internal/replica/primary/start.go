package primary

// What an app writes as it starts is not cut until it is healthy or has ended, unless it waits for a cut itself.
// A planned stop then has no need to wait for the start: it drops it, and the next primary finds the state as it was.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
)

const (
	// Each time that a start's writes double from firstRoomCheckBytes, the members must have room for twice as many.
	firstRoomCheckBytes = 64 << 20
	roomCheckTimeout    = 5 * time.Second
)

// Launches keeps the apps of a leader's primaries from being launched, so that an amendment can commit between two
// starts. A trial start does not wait, since no amendment can precede it. It is safe for concurrent use.
type Launches struct {
	holds    atomic.Int32
	released notify.Signal
}

// Hold lasts until release is called, which may be repeated.
func (l *Launches) Hold() (release func()) {
	l.holds.Add(1)
	return sync.OnceFunc(func() {
		l.holds.Add(-1)
		l.released.Broadcast()
	})
}

func (l *Launches) areFree() bool { return l.holds.Load() == 0 }

// beginStart reports whether the app may be launched. It may be repeated.
func (c *committer) beginStart(heedsHolds bool) (mayLaunch bool) {
	c.update(func(time.Duration) {
		isFree := !heedsHolds || c.launches.areFree()
		if c.appMaySave && isFree && !c.pipeline.IsStarting() && c.mayBeginStart() {
			c.roomCheckBytes.Store(firstRoomCheckBytes)
			c.pipeline.BeginStart()
		}
		mayLaunch = !c.appMaySave || c.pipeline.IsStarting()
		c.awaitsLaunch.Store(!mayLaunch)
	})
	return mayLaunch
}

// mayBeginStart also waits for a save to commit. Until then the head has its only copy, which a start would consume.
func (c *committer) mayBeginStart() bool {
	return c.pipeline.MayBeginStart() && !c.hasUncommittedSave()
}

// awaitLaunch is beginStart, once the last run's writes are sealed and nothing holds launches.
func (c *committer) awaitLaunch(ctx context.Context) (mayLaunch bool) {
	for !c.beginStart(true) {
		if c.launches.released.Until(ctx, c.launches.areFree) != nil || c.await(ctx, c.mayBeginStart) != nil {
			return false
		}
	}
	return true
}

func (c *committer) endStart() { c.update(c.pipeline.EndStart) }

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
type HungStartError struct {
	Err error
	// Failures counts it with those before it.
	Failures int
}

func (e *HungStartError) Error() string { return e.Err.Error() + "; what that start wrote is undone" }

// hasServed reports whether the release is known to be able to start.
func (p *Primary) hasServed() bool {
	return p.proven.Load() && (!p.cfg.NewCode || p.app.recovered.Load() != nil)
}

// awaitStart is WaitHealthy. But a release that has served may need any time to recover from a crash, so it is given
// another start_timeout for as long as it was at work in the last.
func (p *Primary) awaitStart(ctx context.Context, started App) error {
	defer p.app.setOverdue(nil)
	defer p.expectStart()()
	for seen := p.cfg.Mount.Changes(); ; {
		err := started.WaitHealthy(ctx)
		if !errors.Is(err, app.ErrNeverHealthy) || !p.hasServed() || ctx.Err() != nil || notify.Closed(started.Done()) {
			return err
		}
		changes, failure := p.cfg.Mount.ChangesSoFar()
		late, isKnown := errors.AsType[*app.LateStart](err)
		var why string
		switch {
		case failure != nil, isKnown && late.KeptExiting:
			return err
		case changes != seen, isKnown && late.WasBusy:
			why = "it is still at work"
		case p.specHasGrace() && !p.commits.is(p.commits.pipeline.CanDropStart):
			why = "what it has written has committed, and it may hold its last save only in memory"
		default:
			return err
		}
		seen, err = changes, fmt.Errorf("%w; it is given more time, since %s", err, why)
		if !p.app.setOverdue(err) {
			p.cfg.Report("app-slow", err.Error())
		}
	}
}

// expectStart has requests wait for a slow app until the start is over, or has taken half as long again as any before.
// After a failure it may never end.
func (p *Primary) expectStart() (over func()) {
	_, failures, _ := p.app.health()
	if p.cfg.SlowestStart != nil && failures <= 1 && p.cfg.HungStart == nil {
		p.app.expectedBy.Store(int64(p.now() + p.cfg.SlowestStart()*3/2))
	}
	return func() { p.app.expectedBy.Store(0) }
}

// whyNoApp returns the reason for refusing a request that has waited for the app.
func (p *Primary) whyNoApp() error {
	if p.now() < time.Duration(p.app.expectedBy.Load()) {
		return errors.New(exchange.StillStarting)
	}
	return errStarting
}

// setOverdue says why a start goes on past its time, if one does, and reports whether one already did.
func (s *supervisor) setOverdue(why error) (was bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was, s.overdue = s.overdue != nil, why
	if why != nil {
		s.changed.Broadcast()
	}
	return was
}

// IsOverdue reports whether a start goes on past its time.
func (p *Primary) IsOverdue() bool {
	p.app.mu.Lock()
	defer p.app.mu.Unlock()
	return p.app.overdue != nil
}

// undoIfHung keeps a save that such a start may have consumed, since one server would not have killed it.
func (p *Primary) undoIfHung(failure error) {
	if errors.Is(failure, app.ErrNeverHealthy) && p.hasServed() && p.commits.is(p.commits.pipeline.CanDropStart) {
		_, before, _ := p.app.health()
		undone := &HungStartError{failure, before + 1}
		p.cfg.Report("app-failed", undone.Error())
		p.fail(undone)
	}
}

// IsStarting reports whether an app with a stop_grace is starting. It may have consumed what it saved as it
// last stopped, and be unable to save that again until it is healthy.
// One that is overdue, or whose last start hung, may never be, and does not count.
// Nor does the pause after a failure.
func (p *Primary) IsStarting() bool {
	p.app.mu.Lock()
	defer p.app.mu.Unlock()
	isRetrying := p.app.starting != nil && !errors.Is(p.app.lastErr, app.ErrNeverHealthy)
	mayBecomeHealthy := p.app.overdue == nil && (p.app.lastErr == nil || isRetrying)
	return p.specHasGrace() && p.app.healthy == nil && mayBecomeHealthy && !p.app.isStopped()
}

// TooEarlyToFinish is [Primary.IsStarting] for a start that has been cut, and so cannot be dropped.
func (p *Primary) TooEarlyToFinish() bool {
	return p.IsStarting() && !p.commits.awaitsLaunch.Load() && !p.commits.is(p.commits.pipeline.CanDropStart)
}

// IsInCutStart reports whether a release that has served is in a start that cannot be undone, however long that has
// taken. To stop it could lose a save that it has consumed.
func (p *Primary) IsInCutStart() bool {
	p.app.mu.Lock()
	isStarting := p.app.starting != nil
	p.app.mu.Unlock()
	return isStarting && p.specHasGrace() && p.hasServed() && !p.commits.is(p.commits.pipeline.CanDropStart)
}

// AwaitCutStart returns when [Primary.IsInCutStart] no longer holds, when that start fails, or when ctx ends.
func (p *Primary) AwaitCutStart(ctx context.Context) { p.awaitStartWhile(ctx, p.IsInCutStart) }

// AwaitStart returns when it is no longer [Primary.TooEarlyToFinish], when that start fails, or when ctx
// or the Primary ends.
func (p *Primary) AwaitStart(ctx context.Context) (waited bool) {
	return p.awaitStartWhile(ctx, p.TooEarlyToFinish)
}

// EndHungStart is for an owner's command, whose [Primary.Amend] must not wait for a start that may never end. It waits
// for any other, and undoes such a one. That ends the Primary, and the caller must use the next, with [Launches] held.
// A start that cannot be undone is cut.
func (p *Primary) EndHungStart(ctx context.Context) {
	isStarting := func() bool { return p.commits.is(p.commits.pipeline.IsStarting) }
	p.awaitStartWhile(ctx, func() bool { return isStarting() && !p.mayNeverStart() })
	if ctx.Err() != nil || p.Err() != nil || !isStarting() || !p.mayNeverStart() {
		return
	}
	_, _, failure := p.app.health()
	p.undoIfHung(failure)
	if p.Err() == nil {
		p.commits.endStart()
	}
}

func (p *Primary) mayNeverStart() bool {
	_, _, failure := p.app.health()
	return errors.Is(failure, app.ErrNeverHealthy)
}

// awaitCuttable refuses a write whose outcome needs a cut, if the app's start outlasts the write's patience.
func (p *Primary) awaitCuttable(ctx context.Context, req *exchange.Request) error {
	if !p.commits.is(p.commits.pipeline.IsStarting) {
		return nil
	}
	return p.waitForApp(ctx, req.MaxWait)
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
