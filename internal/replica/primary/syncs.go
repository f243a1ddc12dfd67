package primary

// With `hold: sync` the tenant vouches that the app syncs whatever it shows, so a port's bytes need not wait for a cut.
// The rule is that no byte passes while a sync has returned and what it covered has not committed (I2).
//
// Most syncs keep the rule by waiting for the commit. The others return early and leave a debt, which is a commit for
// which all bytes wait. They are the syncs of an app that is starting or stopping, when no cut may come, and the
// writes that sync by themselves, which hold a lock that a cut needs. A signal that may have ended a sync leaves one
// too. See journal/hold-sync.md.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/stream"
)

// confirmRetry is the rest before a quorum is asked again on behalf of a sync.
const confirmRetry = 100 * time.Millisecond

// commitWait is the one wait of all the syncs that were made between the beginnings of two cuts. Even if its cut is
// empty it needs a quorum: a write that changes no byte here may undo one that a later primary has taken.
type commitWait struct {
	hold   *sharedHold
	passed atomic.Bool
}

// Wait implements [stream.Hold]. It fails only with ctx or the Primary, since few apps survive a failed sync.
func (w *commitWait) Wait(ctx context.Context) error {
	if w.passed.Load() {
		return nil
	}
	if w.hold.Wait(ctx) != nil {
		if err := w.hold.c.confirmAtLast(ctx); err != nil {
			return err
		}
	}
	w.passed.Store(true)
	return nil
}

// syncAccount is what the runs of one Primary have synced.
type syncAccount struct {
	p *Primary
	// latest is guarded by the committer's lock.
	latest *commitWait
	// debt covers every sync that has returned early. It is stored only under that lock, so it never goes back.
	debt atomic.Pointer[commitWait]
}

// newSyncAccount returns nil unless the spec holds syncs.
func newSyncAccount(p *Primary) *syncAccount {
	if !p.cfg.Spec.HoldsSyncs() {
		return nil
	}
	a := &syncAccount{p: p}
	p.cfg.Mount.OnSyncedWrite(a.owe)
	return a
}

// nextCommit returns the wait for a cut that has not begun. The caller is within [committer.update].
func (a *syncAccount) nextCommit() *commitWait {
	h := a.p.commits.joinNextHold()
	a.p.commits.pipeline.Hurry(&h.Attempt)
	if a.latest == nil || a.latest.hold != h {
		a.latest = &commitWait{hold: h}
	}
	return a.latest
}

// owe makes later bytes wait until all that has been written by now has committed. No bytes pass during a start.
func (a *syncAccount) owe() {
	a.p.commits.update(func(time.Duration) {
		if !a.p.commits.pipeline.IsStarting() {
			a.debt.Store(a.nextCommit())
		}
	})
}

// syncGate holds one run's syncs, and is the [stream.Gate] of its ports with `hold: sync`. It is nil without those.
type syncGate struct {
	*syncAccount
	// started is set once the run is healthy, and running ends as it is asked to stop. Syncs wait only in between.
	started atomic.Bool
	running context.Context
	end     context.CancelFunc

	app App
	// owedInterruptions is how many of the app's interruptions a debt is known to cover.
	owedInterruptions atomic.Uint64
}

// watch takes charge of the syncs of a run that has just been launched.
func (a *syncAccount) watch(launched App) *syncGate {
	if a == nil {
		return nil
	}
	g := &syncGate{syncAccount: a, app: launched}
	g.running, g.end = context.WithCancel(context.Background())
	launched.HoldSyncs(g)
	return g
}

// beginHolding pays with one commit for all the syncs of the start, and for what an earlier run wrote and never synced.
func (g *syncGate) beginHolding() {
	if g != nil {
		g.p.commits.update(func(time.Duration) { // No cut begins between the two.
			g.debt.Store(g.nextCommit())
			g.started.Store(true)
		})
	}
}

// endHolding lets the syncs of a run that is to stop return, since the next cut comes only after its exit.
func (g *syncGate) endHolding() {
	if g != nil {
		g.end()
	}
}

func (g *syncGate) isHolding() bool { return g.started.Load() && g.running.Err() == nil }

// AwaitSync implements [container.SyncHolder].
func (g *syncGate) AwaitSync() error {
	if g.isHolding() {
		var w *commitWait
		g.p.commits.update(func(time.Duration) { w = g.nextCommit() })
		_ = w.Wait(g.running) // It fails only if the run is stopping, or the Primary has ended.
	}
	return g.p.Err()
}

// ExpectSyncedWrites implements [container.SyncHolder].
func (g *syncGate) ExpectSyncedWrites() { g.p.cfg.Mount.ExpectSyncedWrites() }

// Hold implements [stream.Gate]. Without a lease there may be a later primary, whose writes these bytes would miss.
func (g *syncGate) Hold() stream.Hold {
	interruptions, counted := g.app.Interruptions()
	if !counted || !g.isHolding() || !g.p.cfg.Group.IsLeased() {
		return g.p.Hold()
	}
	if interruptions > g.owedInterruptions.Load() {
		g.owe()
		g.owedInterruptions.Store(interruptions)
	}
	return g.debt.Load()
}
