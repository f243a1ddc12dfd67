package fair

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// paceInterval is about the shortest over which the kernel's counters show an idle processor.
	paceInterval = 50 * time.Millisecond
	// leastSpare is how much of a processor must have been idle for more work to begin.
	leastSpare = 0.75
)

// Idleness is how many processors were idle, and how many there are.
type Idleness struct{ Idle, All float64 }

// A IdleMeter begins a measurement, which the function that it returns ends.
type IdleMeter func() (end func() Idleness)

// Pacer is a [PrioritySemaphore] for work that can wait, and that comes in crowds. It has a few places however busy
// the machine is, and more only while processors are idle. So the work that cannot wait finds their queues short, and
// what has begun is finished as quickly as if there were no crowd. It has a goroutine while somebody waits.
type Pacer struct {
	turns    *PrioritySemaphore
	least    int
	meter    IdleMeter
	isPacing atomic.Bool
}

// NewPacer returns one that always has so many places.
func NewPacer(least int, meter IdleMeter) *Pacer {
	return &Pacer{turns: NewPrioritySemaphore(least), least: least, meter: meter}
}

// Enter is [PrioritySemaphore.Enter].
func (p *Pacer) Enter(ctx context.Context, busyness func() int64) (leave func()) {
	w := p.turns.join(busyness)
	if p.hasWaiters() && !p.isPacing.Swap(true) {
		go p.pace()
	}
	return p.turns.await(ctx, w)
}

// Waiting counts those who do.
func (p *Pacer) Waiting() int {
	_, waiting := p.turns.count()
	return waiting
}

func (p *Pacer) hasWaiters() bool { return p.Waiting() > 0 }

func (p *Pacer) pace() {
	for again := true; again; again = p.hasWaiters() && !p.isPacing.Swap(true) {
		for p.hasWaiters() {
			end := p.meter()
			time.Sleep(paceInterval)
			idle := end()
			running, _ := p.turns.count()
			p.turns.resize(max(p.least, placesAfter(running, idle)))
		}
		p.turns.resize(p.least)
		p.isPacing.Store(false)
	}
}

// placesAfter goes by what is running, so that places which nobody needed are not saved up for a later crowd.
func placesAfter(running int, s Idleness) int {
	if s.Idle < leastSpare {
		return running * 3 / 4
	}
	// Work that mostly waits needs many places to fill a processor.
	return running + max(1, int(s.Idle), int(float64(running)*s.Idle/s.All))
}
