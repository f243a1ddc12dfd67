package reader

import (
	"errors"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// maxContainers counts the current one, the next, and any left to slow reads.
	maxContainers = 3
	// An app may give its answer a moment before it lets go of its locks.
	unlockGrace = 10 * time.Millisecond
	unlockPoll  = 100 * time.Microsecond
)

// run makes every decision to start, move or stop a container that no failure forces.
func (r *Reader) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-r.wake:
		case <-timer.C:
		}
		r.mu.Lock()
		next := earliest(r.demoteIfLockedOut(time.Now()), r.stopIfIdle(time.Now()), r.advanceIfDue(time.Now()), r.startIfDue(time.Now()))
		r.mu.Unlock()
		if timer.Stop(); !next.IsZero() {
			timer.Reset(time.Until(next))
		}
	}
}

// never is what a decision returns, in place of the time to look again, if only
// a poke can change it.
var never time.Time

func earliest(times ...time.Time) (first time.Time) {
	for _, t := range times {
		if !t.IsZero() && (first.IsZero() || t.Before(first)) {
			first = t
		}
	}
	return first
}

// outdated reports whether there is a later version that in could show.
func (r *Reader) outdated(in *instance) bool {
	return r.newest != nil && in.at.version < r.newest.version
}

func (r *Reader) stopIfIdle(now time.Time) (next time.Time) {
	in := r.current
	if in == nil {
		return never
	}
	timeout := idleTimeout
	if !in.live && r.outdated(in) {
		timeout = outdatedIdleTimeout
	}
	// A slow start must not use up the time.
	if deadline := r.lastRead.Add(time.Duration(r.pace.start) + timeout); now.Before(deadline) {
		return deadline
	}
	r.retire(in)
	return never
}

// wanted reports whether some read, waiting or refused, lacks a container that
// the newest point would give it.
func (r *Reader) wanted() (wanted, waiting bool) {
	if r.newest == nil {
		return false, false
	}
	lacks := func(w *waiter) bool {
		return w.atLeast <= r.newest.version && (r.current == nil || r.current.at.version < w.atLeast)
	}
	if r.current != nil && r.demand.version <= r.current.at.version {
		r.demand = demand{}
	}
	waiting = slices.ContainsFunc(r.waiters, lacks)
	return waiting || r.demand.open && r.demand.version <= r.newest.version, waiting
}

func (r *Reader) startIfDue(now time.Time) (next time.Time) {
	wanted, waiting := r.wanted()
	due := r.pace.restUntil
	if in := r.current; in != nil && in.live {
		if wanted = !in.stuck.IsZero() && r.newest != nil; wanted && due.Before(in.stuck.Add(stuckLimit)) {
			due = in.stuck.Add(stuckLimit)
		}
	} else if !waiting && due.Before(r.pace.thriftUntil) {
		due = r.pace.thriftUntil
	}
	switch {
	case !wanted || r.starting != nil || r.alive >= maxContainers:
		return never
	case now.Before(due):
		return due
	}
	r.start(now)
	return now // in case it failed at once
}

// advanceIfDue moves a live reader when a read needs it to or it has stood for
// a while. New reads wait for the running ones, but not for a slow one.
func (r *Reader) advanceIfDue(now time.Time) (next time.Time) {
	in := r.current
	if in == nil || !in.live {
		return never
	}
	resume := func() {
		in.paused = false
		r.admitWaiters(time.Now())
	}
	if r.newest == nil || in.at == r.newest {
		resume()
		return never
	}
	if wanted, _ := r.wanted(); !wanted && !in.paused && now.Before(in.moved.Add(liveRefresh)) {
		return in.moved.Add(liveRefresh)
	}
	if len(in.reads) == 0 {
		r.advance(in)
		resume()
		return time.Now()
	}
	oldest := now
	for rd := range in.reads {
		oldest = earliest(oldest, rd.began)
	}
	if giveUp := oldest.Add(r.pace.drainLimit()); now.Before(giveUp) {
		in.paused = true
		return giveUp
	}
	in.stuck = earliest(in.stuck, now)
	resume()
	return never
}

// advance moves a drained live reader to the newest point. It lets go of the
// lock meanwhile, so that commits are not held up.
func (r *Reader) advance(in *instance) {
	began, to := time.Now(), r.newest
	report := locks.Report{Held: to.held, Taken: in.taken}
	in.paused, in.taken = true, locks.History{}
	view, err := r.cfg.Volume.ViewAt(to.version)
	if err == nil {
		r.mu.Unlock()
		err = moveMount(in.mount, view, report)
		view.Close()
		r.mu.Lock()
	}
	now := time.Now()
	if err != nil {
		inheritable := !in.retired && (errors.Is(err, capture.ErrOutdated) || errors.Is(err, capture.ErrLockHeld))
		if r.condemn(now, in, err); inheritable && r.ctx.Err() == nil {
			r.restart(now, in)
		}
		return
	}
	in.at, in.moved, in.stuck = to, now, never
	r.stats.Advances++
	r.pace.advance.add(min(now.Sub(began), 4*time.Duration(r.pace.advance)), 8)
}

func moveMount(mount *capture.Mount, to *volume.View, report locks.Report) error {
	deadline := time.Now().Add(unlockGrace)
	err := mount.Advance(to, report)
	for errors.Is(err, capture.ErrLockHeld) && time.Now().Before(deadline) {
		time.Sleep(unlockPoll)
		err = mount.Advance(to, report)
	}
	return err
}
