package sim

import (
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
)

const drainTimeout = time.Second

// drainer takes the steps of one drain, and checks what it has gone ahead without.
type drainer struct {
	m      *member
	p      *primary
	plan   drain.Plan
	course *drain.Drain
	// began is by the primary's clock, and patientUntil by the world's.
	began, patientUntil time.Duration
	isShut              bool
	done                func(error)
}

// drain is the body of a Sleep or a Deploy.
func (m *member) drain(l *lifecycle.Leader, purpose drain.Purpose, finish func()) {
	p := m.primary
	if p == nil {
		finish()
		return
	}
	d := &drainer{m: m, p: p, began: p.now(), patientUntil: group.Never}
	d.plan = drain.Plan{Purpose: purpose, Hold: drainTimeout, LongestWrite: longestWrite}
	if m.w.LongWork && purpose != drain.Pause {
		d.plan.Policy = pick(m.w, drain.AwaitOverdue, drain.StopOverdue, drain.AwaitOrGiveWay, drain.SpareAll)
		if m.w.oneIn(3) {
			d.patientUntil = m.w.now + m.w.upTo(longestWrite)
		}
	}
	d.course = drain.Begin(d.began, d.plan)
	d.done = func(err error) {
		if err != nil || !l.Drained() {
			d.reopen(func() {})
		}
		finish()
	}
	d.next(nil, false)
}

func (d *drainer) hasEnded() bool        { return d.m.primary != d.p }
func (d *drainer) isOutOfPatience() bool { return d.m.w.now >= d.patientUntil }

func (d *drainer) next(failure error, waited bool) {
	m, p := d.m, d.p
	step := d.course.Next(p.now(), drain.Facts{
		Err: failure, Waited: waited, OutOfPatience: d.isOutOfPatience(), Ended: d.hasEnded(),
		Busy: p.writes.Long() > 0, Late: p.writes.Late(),
	})
	switch step.Kind {
	case drain.AwaitWrites:
		d.awaitWrites()
	case drain.AwaitGap:
		d.awaitGap(step.Timeout)
	case drain.Hold:
		d.hold(step.Timeout)
	case drain.Reopen:
		m.w.Counts["drain reopened"]++
		var isOpen bool
		d.reopen(func() { isOpen = true })
		m.await(func() bool { return isOpen || d.hasEnded() }, func() { d.next(nil, false) })
	case drain.Done:
		d.check(step.Err)
		d.done(step.Err)
	default:
		m.w.failf("%s is to take the step %+v, which is only for a node that stops", m.n.name, step)
	}
}

func (d *drainer) awaitWrites() {
	writes := &d.p.writes
	long, until := writes.AwaitLong(), d.p.now()+longestWrite
	isOver := func() bool {
		awaitsOverdue := d.plan.Policy != drain.StopOverdue && !d.isShut && d.p.now() < until
		return long.IsOver() && (!awaitsOverdue || writes.Late()[drain.Overdue] == 0)
	}
	if isOver() {
		writes.StopAwaiting()
		d.next(nil, false)
		return
	}
	d.m.w.Counts["drain waited"]++
	d.m.await(func() bool { return isOver() || d.isOutOfPatience() || d.hasEnded() }, func() {
		writes.StopAwaiting()
		d.next(nil, !d.isOutOfPatience() && !d.hasEnded())
	})
}

func (d *drainer) awaitGap(timeout time.Duration) {
	writes, until := &d.p.writes, d.p.now()+timeout
	isGap := func() bool { return writes.Long() == 0 && writes.Late() == drain.Late{} }
	givesUp := func() bool {
		return !writes.Late().MayEnd() || d.p.now() >= until || d.isOutOfPatience() || d.hasEnded()
	}
	d.m.await(func() bool { return isGap() || givesUp() }, func() { d.next(nil, !givesUp()) })
}

// hold shuts the gate, and waits for the last cut to be applied.
func (d *drainer) hold(timeout time.Duration) {
	m, p := d.m, d.p
	deadline := m.w.now + timeout
	if !d.isShut {
		p.later(0, func() error { p.pipeline.Drain(p.now()); return nil })
	}
	d.isShut = true
	isDrained := func() bool { return !d.hasEnded() && p.pipeline.Drained() && m.appliedAll() }
	m.await(func() bool { return isDrained() || m.w.now >= deadline || d.hasEnded() }, func() {
		if isDrained() {
			d.next(nil, false)
		} else {
			d.next(drain.ErrUndrained, false)
		}
	})
}

func (d *drainer) reopen(then func()) {
	if d.isShut {
		d.p.later(time.Microsecond, func() error { d.p.pipeline.Resume(d.p.now()); then(); return nil })
	}
	d.isShut = false
}

// check judges the end of a drain by what the app is really doing.
func (d *drainer) check(outcome error) {
	w, p, policy := d.m.w, d.p, d.plan.Policy
	switch {
	case errors.Is(outcome, drain.ErrGaveWay):
		w.Counts["drain gave way"]++
	case errors.Is(outcome, drain.ErrNoGap):
		w.Counts["drain spared a write"]++
		if policy != drain.SpareAll {
			w.failf("a client has blocked a drain with the plan %+v", d.plan)
		}
	}
	if outcome != nil {
		return
	}
	if p.halfDone > len(p.streams) {
		w.failf("a drain has stopped a running write")
	}
	hasTime := d.plan.Purpose != drain.Pause && p.now()-d.began < longestWrite
	mustWait := hasTime && (policy == drain.AwaitOrGiveWay || policy == drain.AwaitOverdue && !d.isOutOfPatience())
	for s := range p.streams {
		w.Counts["drain stopped a write"]++
		mayEnd := !s.isSubscription && !s.isSettled
		if !s.isOverdue || policy == drain.SpareAll || mayEnd && mustWait {
			w.failf("a drain with the plan %+v has stopped a streamed write too soon", d.plan)
		}
	}
}

func (n *node) deployIfServing() {
	if m := n.member; m != nil && m.leader != nil && m.primary != nil {
		m.deploy()
	}
}
