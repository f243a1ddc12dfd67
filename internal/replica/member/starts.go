package member

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/threads"
)

// mostInstanceStarts is about where more starts at once only wait for the kernel's one lock on all mounts.
const mostInstanceStarts = 4

// instanceStarts rations the containers that each service's instances start at once. Its turns do not lapse as the
// node's do, so a burst cannot grow as it slows down. A start that hangs holds up no other service.
type instanceStarts struct{ byService sync.Map }

// enter returns at once for a service that is not an instance.
func (s *instanceStarts) enter(ctx context.Context, name string, busyness func() int64) (leave func()) {
	if !id.IsInstance(name) {
		return func() {}
	}
	places := min(max(2, threads.Most()), mostInstanceStarts)
	turns, _ := s.byService.LoadOrStore(id.ParentOf(name), fair.NewPrioritySemaphore(places))
	return turns.(*fair.PrioritySemaphore).Enter(ctx, busyness)
}

const (
	// wakesShare is the part of a node's processors, one in so many, that wakes get however busy it is.
	wakesShare = 2
	// leastCrowd is how many must be waiting for a wake to give way to other work.
	leastCrowd = 6
	// A wake keeps its turn until its app is healthy, but for no more than wakePatience for each that is starting in
	// such a place, up to longestWakeTurn. So slow apps pile up ever more slowly, and one that hangs stops nobody.
	wakePatience, longestWakeTurn = time.Second, 4 * time.Second
	// longestWakeWait leaves a wake that goes without a turn half of the time for which a gateway keeps its request.
	longestWakeWait = 10 * time.Second
)

// wakeTurns has a crowd of sleeping services start no faster than the node can finish. See journal/storms.md.
type wakeTurns struct {
	pacer    *fair.Pacer
	least    int64
	starting atomic.Int64
}

func newWakeTurns(cpus int, meter fair.IdleMeter) *wakeTurns {
	least := max(1, cpus/wakesShare)
	return &wakeTurns{pacer: fair.NewPacer(least, meter), least: int64(least)}
}

// enter waits a while for a turn. The caller must call started once the app is healthy or has failed.
func (w *wakeTurns) enter(ctx context.Context, busyness func() int64) (started func()) {
	ctx, cancel := context.WithTimeout(ctx, longestWakeWait)
	defer cancel()
	leave := sync.OnceFunc(w.pacer.Enter(ctx, busyness))
	if ctx.Err() != nil { // It would still be given a place.
		leave()
	}
	inEachPlace := (w.starting.Add(1) + w.least - 1) / w.least
	lapse := time.AfterFunc(min(time.Duration(inEachPlace)*wakePatience, longestWakeTurn), leave)
	return func() {
		lapse.Stop()
		w.starting.Add(-1)
		leave()
	}
}

// takeWakeTurn does not hold up a service that was in use already, as after a failover or in a move.
func (m *Member) takeWakeTurn(ctx context.Context) (started func(), isCrowd bool) {
	var isWake bool
	m.step(func() { isWake = m.life.HasJustWoken() })
	m.node.wantedStarts.Add(1)
	leave := func() {}
	if isWake {
		leave = m.node.wakes.enter(ctx, m.busyness.Load)
	}
	return func() { m.node.wantedStarts.Add(-1); leave() }, isWake && m.node.wakes.pacer.Waiting() >= leastCrowd
}

// measureIdle is the machine's own [fair.IdleMeter]. Without the kernel's counters, all processors count as idle.
func measureIdle() func() fair.Idleness {
	before, all := readProcessors(), float64(threads.Most())
	return func() fair.Idleness {
		busy, _ := readProcessors().SharesSince(before)
		return fair.Idleness{Idle: (1 - busy) * all, All: all}
	}
}

// lastReading is shared by the pacers, each of which begins a measurement as it ends the last.
var lastReading struct {
	sync.Mutex
	at    time.Time
	value threads.Processors
}

func readProcessors() threads.Processors {
	const kernelsTick = 10 * time.Millisecond
	lastReading.Lock()
	defer lastReading.Unlock()
	if time.Since(lastReading.at) >= kernelsTick {
		lastReading.value, lastReading.at = threads.ReadProcessors(), time.Now()
	}
	return lastReading.value
}
