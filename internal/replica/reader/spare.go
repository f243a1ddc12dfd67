package reader

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

// errSpareUnfit ends a spare through no fault of the app's.
var errSpareUnfit = errors.New("the spare container cannot be used")

// Prepare starts the release's first live reader, unless a read has done so, and returns when that
// start has ended. At a new primary, all the reads of that time would fall on the primary's own app.
func (r *Reader) Prepare(ctx context.Context) error {
	r.mu.Lock()
	if now := time.Now(); !r.schedule.tried && r.kind(now) == spec.ReadersLive && r.newest != nil && r.starting == nil && r.ctx.Err() == nil {
		r.lastRead = now
		r.start(now)
	}
	first := r.starting
	r.mu.Unlock()
	if first == nil || !first.live {
		return nil
	}
	return r.settled.Until(ctx, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.starting != first
	})
}

// ExpectNewPrimary says that another primary is likely to start soon, which mostly ends a live
// reader (rule 5). If one is busy, its successor's container is made now, as a spare.
// The reads that need the new primary's writes then wait only for the app to start.
func (r *Reader) ExpectNewPrimary() {
	r.ExpectBacklog() // the reads that a lost copy did not answer come all at once
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	busy := r.current.advances() && now.Sub(r.lastRead) < outdatedIdleTimeout
	hasRoom := r.spare == nil && r.starting == nil && r.alive < maxContainers
	if !busy || !hasRoom || r.newest == nil || r.ctx.Err() != nil {
		return
	}
	if r.current.canHaveHeir() {
		r.spare = r.createHeir(now, r.current)
	} else {
		r.spare = r.create(now, make(chan struct{}))
	}
	r.wakeSupervisor()
}

// dropSpareIfUnused ends a spare as it would an outdated snapshot, because it holds old blocks too.
func (r *Reader) dropSpareIfUnused(now time.Time) (next time.Time) {
	if r.spare == nil {
		return never
	}
	if deadline := r.spare.born.Add(outdatedIdleTimeout); now.Before(deadline) {
		return deadline
	}
	r.retire(r.spare)
	return never
}

// awaitNeed waits until a spare is needed, and moves its mount to the newest point, whose locks it returns.
func (r *Reader) awaitNeed(in *instance) (held []locks.Lock, err error) {
	if in.setUpSawState {
		return nil, errSpareUnfit
	}
	select {
	case <-in.needed:
	case <-in.ctx.Done():
		return nil, errSpareUnfit
	case <-in.app.Done():
		return nil, errSpareUnfit
	}
	if in.elder == nil {
		return r.moveToNewest(in)
	}
	if err = in.takeOverMount(); err == nil {
		held, err = r.moveToNewest(in)
	}
	if err != nil {
		r.cfg.Logger.Info("the next reader starts on a new mount", "reason", err)
		return nil, errSpareUnfit
	}
	return held, nil
}

// moveToNewest moves the mount of an app that has yet to run, and returns the locks to hold on it.
func (r *Reader) moveToNewest(in *instance) (held []locks.Lock, err error) {
	r.mu.Lock()
	to := r.newest
	if to == nil {
		r.mu.Unlock()
		return nil, errSpareUnfit
	}
	in.at, in.taken = to, locks.History{}
	view, err := r.cfg.Volume.ViewAt(to.version)
	r.mu.Unlock()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return to.held, moveMount(in.mount.Mount, view, locks.Report{Held: to.held}, false)
}
