package notify

// To hand work to another goroutine wakes a thread, and so does a short timer. Most errands end long before their
// caller would lose patience, and should cost neither. So an errand runs as a coroutine, to which the caller's thread
// switches without the scheduler, and one timer serves all of a pool's errands. See journal/one-goroutine.md.

import (
	"iter"
	"slices"
	"sync"
	"time"
)

// recallGap is the least time between two looks for errands that are late.
const recallGap = time.Millisecond

// errands is the part of a [Pool] that serves [Pool.Try].
type errands struct {
	mu      sync.Mutex
	running []*runner
	// idle has the most recently used last, and unused counts those at its start that have rested since the last sweep.
	idle     []*runner
	unused   int
	sweeping bool
	// alarm goes off at alarmAt, unless that is zero.
	alarm   *time.Timer
	alarmAt time.Time
}

// A runner is a coroutine that does one errand after another, until one is late.
type runner struct {
	of *errands
	// resume switches to the runner. Its result is nil unless the errand is late.
	resume func() (*lateErrand, bool)
	stop   func()
	yield  func(*lateErrand) bool

	f     func()
	dueAt time.Time
	// index is its place among the running, unless late is set.
	index int
	late  *lateErrand
}

type lateErrand struct{ callerResumed, ended chan struct{} }

// Try calls f, and returns nil once that has returned. If that takes longer than patience, Try returns meanwhile, with
// a channel that is closed when f has. f must not panic, and the caller must not be locked to its thread.
func (p *Pool) Try(patience time.Duration, f func()) (ended <-chan struct{}) {
	var r *runner
	if p == nil {
		r = new(errands).newRunner()
	} else if r = p.errands.take(); r == nil {
		r = p.errands.newRunner()
	}
	r.f, r.dueAt = f, time.Now().Add(patience)
	if late, _ := r.resume(); late != nil {
		close(late.callerResumed)
		return late.ended
	}
	r.f = nil
	if p == nil {
		r.of.alarm.Stop()
	}
	if p == nil || !p.errands.put(r) {
		r.stop()
	}
	return nil
}

func (e *errands) newRunner() *runner {
	r := &runner{of: e}
	r.resume, r.stop = iter.Pull(r.work)
	return r
}

func (r *runner) work(yield func(*lateErrand) bool) {
	for r.yield = yield; ; {
		r.of.begin(r)
		r.f()
		if late := r.of.end(r); late != nil {
			close(late.ended)
			<-late.callerResumed
			return // This resumes the goroutine that took the caller's place, which ends too.
		}
		if !yield(nil) {
			return
		}
	}
}

func (e *errands) begin(r *runner) {
	e.mu.Lock()
	defer e.mu.Unlock()
	r.index, e.running = len(e.running), append(e.running, r)
	e.wakeBy(r.dueAt)
}

// wakeBy leaves an alarm that is early enough as it is. The caller holds e.mu.
func (e *errands) wakeBy(at time.Time) {
	switch {
	case e.alarm == nil:
		e.alarm, e.alarmAt = time.AfterFunc(time.Until(at), e.recallLate), at
	case e.alarmAt.IsZero() || at.Before(e.alarmAt):
		e.alarm.Reset(time.Until(at))
		e.alarmAt = at
	}
}

func (e *errands) end(r *runner) *lateErrand {
	e.mu.Lock()
	defer e.mu.Unlock()
	if r.late == nil {
		e.remove(r)
	}
	return r.late
}

func (e *errands) remove(r *runner) {
	last := len(e.running) - 1
	e.running[r.index], e.running[last].index = e.running[last], r.index
	e.running[last], e.running = nil, e.running[:last]
}

// recallLate has a new goroutine yield for each late errand. That resumes its caller, and waits in the caller's place.
func (e *errands) recallLate() {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	e.alarmAt = time.Time{}
	for _, r := range slices.Backward(e.running) {
		if r.dueAt.After(now) {
			e.wakeBy(now.Add(max(r.dueAt.Sub(now), recallGap)))
			continue
		}
		e.remove(r)
		r.late = &lateErrand{make(chan struct{}), make(chan struct{})}
		go r.yield(r.late)
	}
}

func (e *errands) take() (r *runner) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if last := len(e.idle) - 1; last >= 0 {
		r, e.idle[last] = e.idle[last], nil
		e.idle, e.unused = e.idle[:last], min(e.unused, last)
	}
	return r
}

func (e *errands) put(r *runner) (kept bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.idle) == maxIdle {
		return false
	}
	e.idle = append(e.idle, r)
	if !e.sweeping {
		e.sweeping = true
		time.AfterFunc(idlePatience, e.sweep)
	}
	return true
}

func (e *errands) sweep() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range e.idle[:e.unused] {
		r.stop()
	}
	e.idle = slices.Delete(e.idle, 0, e.unused)
	e.unused, e.sweeping = len(e.idle), len(e.idle) > 0
	if e.sweeping {
		time.AfterFunc(idlePatience, e.sweep)
	}
}
