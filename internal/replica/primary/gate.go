package primary

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// patience is how long a cut waits for a write to finish. One that takes
	// longer is slow: cuts go ahead without it, and list it as running.
	patience = 20 * time.Millisecond
	// backlogPatience is the most that it waits while other writes keep finishing,
	// and queuePatience the most if they seem only to queue behind each other.
	backlogPatience = 4 * patience
	queuePatience   = 300 * time.Millisecond
	// maxPromptWrites bounds the running writes that are not yet slow. Letting a
	// whole backlog into the app would make all of them slow, and a failover
	// would then leave all of them in doubt.
	maxPromptWrites  = 32
	maxRunningWrites = 1024
	maxWaitingWrites = 32 << 10
)

var errQueueFull = errors.New("too many writes are waiting")

// gate admits writes to the app in the order of their arrival, and holds them
// back while anyone has it shut.
type gate struct {
	// busy receives when a write is admitted.
	busy chan struct{}

	mu      sync.Mutex
	shuts   int
	waiting []*write
	running []*write // oldest first
	left    notify.Signal
	queue   queueing
	retry   *time.Timer // for the next write's turn
}

// enter returns nil once w counts as running, and the caller must then call leave or withdraw.
func (g *gate) enter(ctx context.Context, w *write) error {
	admitted := make(chan struct{})
	g.mu.Lock()
	if len(g.waiting) >= maxWaitingWrites {
		g.mu.Unlock()
		return errQueueFull
	}
	w.admitted = admitted
	g.waiting = append(g.waiting, w)
	g.admit()
	g.mu.Unlock()

	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.Index(g.waiting, w)
	if i < 0 {
		return nil
	}
	g.waiting = slices.Delete(g.waiting, i, i+1)
	return context.Cause(ctx)
}

// leave ends w's run, and returns the batch of the cut that listed it as running, if any.
func (g *gate) leave(w *write) (listedIn *batch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.queue.finished(w.admittedAt, time.Now()); w.abandoned {
		g.queue.missed(time.Now())
	}
	return g.remove(w)
}

// withdraw is leave for a write that never reached the app, and so says nothing of its pace.
func (g *gate) withdraw(w *write) (listedIn *batch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.remove(w)
}

func (g *gate) remove(w *write) (listedIn *batch) {
	i := slices.Index(g.running, w)
	g.running = slices.Delete(g.running, i, i+1)
	g.left.Broadcast()
	g.admit()
	return w.listedIn
}

func (g *gate) admit() {
	for g.shuts == 0 && len(g.waiting) > 0 && len(g.running) < maxRunningWrites {
		now := time.Now()
		if wait := g.nextTurn(now).Sub(now); wait > 0 {
			g.admitAfter(wait)
			return
		}
		if i := len(g.running) - maxPromptWrites; i >= 0 {
			g.queue.doubt(g.running[i].admittedAt)
		} else if len(g.running) == 0 {
			g.queue.idleAt = now
		}
		w := g.waiting[0]
		g.waiting[0] = nil
		g.waiting = g.waiting[1:]
		w.admittedAt = now
		g.running = append(g.running, w)
		close(w.admitted)
		select {
		case g.busy <- struct{}{}:
		default:
		}
	}
}

// nextTurn returns when another write may join those that are running, if none leaves.
func (g *gate) nextTurn(now time.Time) time.Time {
	// admitted is when the nth newest of them was let in, or long ago if there are fewer.
	admitted := func(n int) (at time.Time) {
		if n <= len(g.running) {
			at = g.running[len(g.running)-n].admittedAt
		}
		return at
	}
	// Writes that have been overtaken take up room too, since few locks are fair.
	// But if all of them have been, one more may try to do the same.
	if room, stall := g.queue.room(now); len(g.running) >= room && admitted(1).After(g.queue.passedBefore) {
		return slices.MaxFunc([]time.Time{admitted(1), g.queue.finishedAt}, time.Time.Compare).Add(stall)
	}
	// If they seem only to queue, one at a time goes to see whether it can pass them.
	if g.queue.explains(admitted(maxPromptWrites)) {
		return admitted(1).Add(patience)
	}
	return admitted(maxPromptWrites).Add(patience)
}

func (g *gate) admitAfter(wait time.Duration) {
	if g.retry != nil {
		g.retry.Reset(wait)
		return
	}
	g.retry = time.AfterFunc(wait, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.admit()
	})
}

// shut holds back new writes until open is called. Calling it again does nothing.
func (g *gate) shut() (open func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.shuts++
	return sync.OnceFunc(func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.shuts--
		g.admit()
	})
}

// waitIdle returns when no write is running.
func (g *gate) waitIdle(ctx context.Context) error {
	return waitUntil(ctx, &g.mu, &g.left, func() bool { return len(g.running) == 0 })
}

// abandon notes that w will get no answer, and runs only until the app is dead.
func (g *gate) abandon(w *write) {
	g.mu.Lock()
	defer g.mu.Unlock()
	w.abandoned = true
	g.left.Broadcast()
}

// waitAnswered returns when only abandoned writes are running.
func (g *gate) waitAnswered(ctx context.Context) error {
	return waitUntil(ctx, &g.mu, &g.left, func() bool {
		return !slices.ContainsFunc(g.running, func(w *write) bool { return !w.abandoned })
	})
}

// backlog reports whether writes are waiting although the gate is open, and
// whether the app is getting through them well before any turns slow.
func (g *gate) backlog() (waiting, brisk bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	waiting = g.shuts == 0 && len(g.waiting) > 0 && len(g.running) > 0
	return waiting, waiting && time.Since(g.running[0].admittedAt) < patience*3/4
}

// queuedSince returns when the oldest running write was admitted, if there is one.
// Those that later writes have overtaken do not count, as they are slow in themselves.
func (g *gate) queuedSince() (at time.Time, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.IndexFunc(g.running, func(w *write) bool { return w.admittedAt.After(g.queue.passedBefore) })
	if i < 0 {
		return at, false
	}
	return g.running[i].admittedAt, true
}

// swamped reports whether the app has many writes that it may not get through in time.
func (g *gate) swamped(now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	n := g.queue.leastRoom()
	return len(g.running) > n && now.Sub(g.running[n].admittedAt) > g.queue.deadline/deadlineShare
}

// settle returns when every running write is slow, and calls meanwhile whenever
// it is about to wait. The gate must be shut.
func (g *gate) settle(meanwhile func() error) error {
	for began := time.Now(); ; {
		g.mu.Lock()
		slowAt, left := g.slowAt(began), g.left.Wait()
		g.mu.Unlock()
		if time.Until(slowAt) <= 0 {
			return nil
		}
		if err := meanwhile(); err != nil {
			return err
		}
		select {
		case <-left:
		case <-time.After(time.Until(slowAt)):
		}
	}
}

// slowAt returns when the running writes will all be slow. Those that only queue
// behind each other in the app, as a backlog does, get longer: a cut without them
// is hidden from live readers, and would leave them in doubt after a failover.
func (g *gate) slowAt(shutAt time.Time) time.Time {
	if len(g.running) == 0 {
		return time.Time{}
	}
	slow := g.running[len(g.running)-1].admittedAt.Add(patience)
	stalled, limit := g.queue.finishedAt.Add(patience), g.running[0].admittedAt.Add(backlogPatience)
	if g.queue.explains(g.running[0].admittedAt) {
		limit = shutAt.Add(queuePatience)
		if len(g.running) > 1 { // a hiccup is likelier than that they are all slow
			stalled = stalled.Add(patience)
		}
	}
	if stalled.After(slow) && limit.After(stalled) {
		return stalled
	}
	return slow
}

// list returns the running writes that no earlier call returned, and whether
// none at all is running. The gate must stay shut until the cut is sealed.
func (g *gate) list(cut *batch) (unlisted []*write, quiet bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-g.busy: // the cut covers those writes
	default:
	}
	for _, w := range g.running {
		if w.listedIn == nil {
			w.listedIn = cut
			unlisted = append(unlisted, w)
		}
	}
	return unlisted, len(g.running) == 0
}
