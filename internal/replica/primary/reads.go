package primary

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	minRunningReads, maxRunningReads = 16, 256
	// A write is late once it has used up a tenth of its deadline.
	lateShare = 10
	// readRamp is how long it takes to earn room for one more read. While a write is
	// running it may take longer, so that at most maxReadsAdded are added before it is late.
	readRamp      = 10 * time.Millisecond
	maxReadsAdded = 32
)

// readGate bounds the reads inside the app, and admits them in the order of their arrival.
//
// In many apps a write waits for the reads ahead of it. A read that waits too long
// here is refused, and that is all. A write that waits too long in there gets the app
// killed, and leaves others in doubt. So while a write is late there is room for few
// reads, as there is in an app that has just started and has a backlog to face.
// While many are close to their deadline, there is room for one.
type readGate struct {
	writes    *gate
	lateAfter time.Duration

	mu       sync.Mutex
	app      *run
	earned   int // room, beyond minRunningReads
	earnedAt time.Time
	running  int
	waiting  list.List   // of chan struct{}
	retry    *time.Timer // for the next read's turn
}

// enter returns nil once a read for app counts as running, and the caller must then call leave.
func (g *readGate) enter(ctx context.Context, app *run) error {
	g.mu.Lock()
	if app != g.app {
		g.app, g.earned, g.earnedAt = app, 0, time.Now()
	}
	if g.waiting.Len() == 0 && g.hasRoom() {
		g.running++
		g.mu.Unlock()
		return nil
	}
	admitted := make(chan struct{})
	place := g.waiting.PushBack(admitted)
	g.admit()
	g.mu.Unlock()

	ctx, cancel := context.WithTimeoutCause(ctx, maxQueueWait, errQueueWait)
	defer cancel()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-admitted:
		return nil
	default:
		g.waiting.Remove(place)
		return context.Cause(ctx)
	}
}

func (g *readGate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.running--
	g.admit()
}

func (g *readGate) hasRoom() bool {
	now, ramp := time.Now(), readRamp
	if g.running > 0 && g.writes.swamped(now) {
		g.earned, g.earnedAt = 0, now
		return false
	}
	if g.running < minRunningReads {
		return true
	}
	if since, writing := g.writes.queuedSince(); writing && now.Sub(since) > g.lateAfter {
		g.earned, g.earnedAt = 0, now
	} else if writing {
		ramp = max(ramp, g.lateAfter/maxReadsAdded)
	}
	if more := now.Sub(g.earnedAt) / ramp; more > 0 {
		g.earned, g.earnedAt = min(g.earned+int(more), maxRunningReads-minRunningReads), g.earnedAt.Add(more*ramp)
	}
	return g.running < minRunningReads+g.earned
}

func (g *readGate) admit() {
	for g.waiting.Len() > 0 && g.hasRoom() {
		g.running++
		close(g.waiting.Remove(g.waiting.Front()).(chan struct{}))
	}
	if g.waiting.Len() > 0 && g.retry == nil {
		g.retry = time.AfterFunc(readRamp, func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.retry = nil
			g.admit()
		})
	}
}
