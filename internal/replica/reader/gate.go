package reader

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/replica/primary/admit/lane"
)

// A gate is blocked once a read has run for blockedAfter, and none has been answered meanwhile. Those inside
// are then likely to be long polls, which any client can send, so no read waits behind them.
const blockedAfter = time.Second

var (
	errExcess  = errors.New("the reader at this site has more reads than it can serve")
	errBlocked = errors.New("the reader at this site is full of reads that it does not answer")
)

// gate puts the primary's admission controller in front of a reader. With few reads inside
// it, a container is soon drained, and so keeps advancing under any load.
type gate struct {
	born time.Time

	mu         sync.Mutex
	controller *lane.Lane[chan error]
	timer      *time.Timer
	timerAt    time.Duration
}

// ticket's channel receives nil if the read is admitted, and otherwise why not.
type ticket = lane.Ticket[chan error]

func newGate(deadline time.Duration) *gate {
	return &gate{born: time.Now(), controller: lane.New[chan error](deadline), timerAt: lane.Never}
}

// update gives the controller an input, and passes on what it then decides.
func (g *gate) update(input func(now time.Duration)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Since(g.born)
	input(now)
	for t, admitted := g.controller.Next(now, true); t != nil; t, admitted = g.controller.Next(now, true) {
		if admitted {
			t.Request <- nil
		} else {
			t.Request <- errExcess
		}
	}
	if at := g.controller.NextAt(true); at < g.timerAt {
		if g.timer != nil {
			g.timer.Stop()
		}
		g.timerAt, g.timer = at, time.AfterFunc(at-now, func() { g.update(func(time.Duration) { g.timerAt = lane.Never }) })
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

// isBlocked needs g.mu.
func (g *gate) isBlocked(now time.Duration) bool {
	running := g.controller.Running()
	return g.controller.Waiting() > 0 && len(running) > 0 && min(now-running[0].AdmittedAt, g.controller.QuietFor(now)) >= blockedAfter
}

func (g *gate) enqueue(client string) *ticket {
	t := &ticket{Request: make(chan error, 1), Client: client}
	g.update(func(now time.Duration) {
		t.Arrived = now
		if g.isBlocked(now) {
			t.Request <- errBlocked
		} else if !g.controller.Enqueue(now, t) {
			t.Request <- errExcess
		}
	})
	return t
}

// await returns nil if a read is admitted. If so, leave must follow.
func (g *gate) await(ctx context.Context, t *ticket) error {
	for len(t.Request) == 0 {
		select {
		case err := <-t.Request:
			return err
		case <-time.After(blockedAfter / 4):
			g.update(func(now time.Duration) {
				if len(t.Request) == 0 && g.isBlocked(now) {
					g.controller.Dequeue(t)
					t.Request <- errBlocked
				}
			})
		case <-ctx.Done():
			g.abandon(t)
			return errExcess
		}
	}
	return <-t.Request
}

func (g *gate) abandon(t *ticket) {
	g.update(func(time.Duration) {
		if len(t.Request) == 0 {
			g.controller.Dequeue(t)
		} else if <-t.Request == nil {
			g.controller.Withdraw(t)
		}
	})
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
