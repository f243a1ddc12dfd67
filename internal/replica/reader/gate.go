package reader

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/replica/primary/admission"
)

// gate puts the primary's admission controller in front of a reader. With few reads inside
// it, a container is soon drained, and so keeps advancing under any load.
type gate struct {
	born time.Time

	mu         sync.Mutex
	controller *admission.Controller[chan bool]
	timer      *time.Timer
	timerAt    time.Duration
}

// ticket's channel receives whether the read is admitted.
type ticket = admission.Ticket[chan bool]

func newGate(deadline time.Duration) *gate {
	return &gate{born: time.Now(), controller: admission.New[chan bool](deadline), timerAt: admission.Never}
}

// update gives the controller an input, and passes on what it then decides.
func (g *gate) update(input func(now time.Duration)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Since(g.born)
	input(now)
	for t, admitted := g.controller.Next(now, true); t != nil; t, admitted = g.controller.Next(now, true) {
		t.Request <- admitted
	}
	if at := g.controller.NextAt(true); at < g.timerAt {
		if g.timer != nil {
			g.timer.Stop()
		}
		g.timerAt, g.timer = at, time.AfterFunc(at-now, func() { g.update(func(time.Duration) { g.timerAt = admission.Never }) })
	}
}

// ExpectBacklog says that reads have been held up, so that for a while a queue of them is no sign
// of an overload. One that has already begun goes on.
func (r *Reader) ExpectBacklog() {
	r.gate.update(func(now time.Duration) {
		if !r.gate.controller.Overloaded(now) {
			r.gate.controller.ExpectBacklog(now)
		}
	})
}

// Backlogged reports whether reads are queueing for a container that has only just started, or just after a failover.
func (r *Reader) Backlogged() bool {
	r.gate.mu.Lock()
	defer r.gate.mu.Unlock()
	return r.gate.controller.Backlogged(time.Since(r.gate.born))
}

func (g *gate) hasQueue() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.controller.Waiting() > 0
}

func (g *gate) enqueue() *ticket {
	t := &ticket{Request: make(chan bool, 1)}
	g.update(func(now time.Duration) {
		if t.Arrived = now; !g.controller.Enqueue(now, t) {
			t.Request <- false
		}
	})
	return t
}

// await reports whether a read is admitted. If so, leave must follow.
func (g *gate) await(ctx context.Context, t *ticket) bool {
	select {
	case admitted := <-t.Request:
		return admitted
	case <-ctx.Done():
	}
	g.update(func(time.Duration) {
		if len(t.Request) == 0 {
			g.controller.Dequeue(t)
		} else if <-t.Request {
			g.controller.Withdraw(t)
		}
	})
	return false
}

func (g *gate) leave(t *ticket, answered bool) {
	g.update(func(now time.Duration) {
		if answered {
			g.controller.Finished(now, t)
		} else {
			g.controller.Withdraw(t)
		}
	})
}
