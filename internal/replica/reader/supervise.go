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
	unlockGrace = 50 * time.Millisecond
	unlockPoll  = 100 * time.Microsecond
	// A live reader that has had no read for unreadAfter moves only once in unreadRefresh, and before its next read.
	// That spares it most versions of the pages that are written again and again.
	unreadAfter, unreadRefresh = 2 * time.Second, 250 * time.Millisecond
)

// supervise makes every decision to start, move or stop a container that no failure forces.
func (r *Reader) supervise() {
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
		next := earliest(r.demoteIfLockedOut(time.Now()), r.stopIfIdle(time.Now()), r.dropSpareIfUnused(time.Now()),
			r.advanceIfDue(time.Now()), r.stopIfLeftBehind(time.Now()), r.startIfDue(time.Now()))
		r.mu.Unlock()
		timer.Stop()
		if !next.IsZero() {
			timer.Reset(time.Until(next))
		}
	}
}

// never is what a decision returns, in place of the time to look again, if only
// a call of wakeSupervisor can change it.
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
	if !in.advances() && r.outdated(in) {
		timeout = outdatedIdleTimeout
	}
	// A slow start must not use up the time.
	if deadline := r.lastRead.Add(time.Duration(r.schedule.start) + timeout); now.Before(deadline) {
		return deadline
	}
	r.retire(in)
	return never
}

// stopIfLeftBehind ends a container that no successor has replaced in the time that this should take. Reads that need
// no version would otherwise get its state for as long as successors fail.
func (r *Reader) stopIfLeftBehind(now time.Time) (next time.Time) {
	in := r.current
	if in == nil {
		return never
	}
	if !r.outdated(in) || in.advances() && in.stuck.IsZero() {
		in.leftBehind = never
		return never
	}
	in.leftBehind = earliest(in.leftBehind, now)
	start := time.Duration(r.schedule.start)
	if deadline := in.leftBehind.Add(maxWithheld + restAfter(start) + 2*start); now.Before(deadline) {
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
	due := r.schedule.restUntil
	if in := r.current; in.advances() {
		limit := in.stuck.Add(r.schedule.stuckFor())
		if wanted = !in.stuck.IsZero() && !in.paused && r.newest != nil; wanted && due.Before(limit) {
			due = limit
		}
	} else if r.spare != nil { // there is one for each change of leader, so no rest is needed
		due = now
	} else if !waiting && due.Before(r.schedule.unusedUntil) {
		due = r.schedule.unusedUntil
	}
	switch {
	case !wanted || r.starting != nil || r.alive >= maxContainers && r.spare == nil:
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
	if !in.advances() {
		return never
	}
	resume := func() {
		in.paused, in.rests = false, false
		r.admitWaiters(time.Now())
	}
	if r.newest == nil || in.at == r.newest {
		resume()
		return never
	}
	if wanted, _ := r.wanted(); !wanted && !in.paused && r.spare == nil {
		due := in.moved.Add(liveRefresh)
		isUnread := len(in.reads) == 0 && len(r.waiters) == 0 && now.Sub(r.lastRead) >= unreadAfter
		if isUnread && !in.taken.IsFilling() { // A history that overflowed would end the reader (rule 5).
			due, in.rests = in.moved.Add(unreadRefresh), true
		} else if in.rests {
			due = now
		}
		if now.Before(due) {
			return due
		}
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
	patience := r.schedule.slowRead()
	if !in.stuck.IsZero() && oldest.After(in.stuck) && r.gate.hasQueue() {
		// One slow read follows another because of the load, and a new container would only add to that.
		patience = max(patience, stuckLimit)
	}
	if giveUp := oldest.Add(patience); now.Before(giveUp) {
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
		expectsNewPrimary := r.spare != nil
		r.mu.Unlock()
		err = moveMount(in.mount.Mount, view, report, expectsNewPrimary)
		view.Close()
		r.mu.Lock()
	}
	now := time.Now()
	switch {
	case err == nil:
		in.at, in.moved, in.stuck, in.leftBehind = to, now, never, never
		r.stats.Advances++
		r.schedule.advance.add(min(now.Sub(began), 4*time.Duration(r.schedule.advance)), 8)
	case errors.Is(err, capture.ErrLockHeld), errors.Is(err, capture.ErrLockTaken):
		// Every change of primary ends here. The mount has not moved, so the container is
		// as good as a snapshot, and is replaced like one: when reads need that, and not before.
		in.pinned, in.stuck = true, never
		// Under no lock of the primary's, a successor is likely to be demoted. The old reader then had better stay.
		if r.spare.isHeirOf(in) && len(to.held) > 0 {
			r.passToHeir(now, in)
		} else if r.spare != nil { // then reads are frequent, and the next would have to wait
			r.demand.add(to.version)
		}
		r.stats.Restarts++
		r.report(now, EventRestarted, liveRestartMessage(err))
	default:
		r.retireFaulty(now, in, err)
	}
}

// moveMount gives the app a moment to let go of its locks. It gives none for a lock on a file that
// has gone with the old primary, such as the index of SQLite's log, since an app keeps that for life.
func moveMount(mount *capture.Mount, to *volume.View, report locks.Report, expectsNewPrimary bool) error {
	mayPass := func(err error) bool {
		isForLife := expectsNewPrimary && errors.Is(err, capture.ErrLockedFileGone)
		return errors.Is(err, capture.ErrLockHeld) && !isForLife
	}
	deadline := time.Now().Add(unlockGrace)
	err := mount.Advance(to, report)
	for mayPass(err) && time.Now().Before(deadline) {
		time.Sleep(unlockPoll)
		err = mount.Advance(to, report)
	}
	return err
}
