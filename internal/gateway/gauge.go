package gateway

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/gateway/window"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// Behind longRunQueue goroutines, each step of a request or of a commit waits for several milliseconds.
	longRunQueue = 128
	// The run queue is looked at every sampleInterval at most. Once it has been long, the node is starved for starvedFor.
	sampleInterval, starvedFor = 10 * time.Millisecond, time.Second
	// A request that takes less than starvedDelay is no reason to look.
	starvedDelay = 50 * time.Millisecond
	// crowdedNode is how many requests must be in flight before small services are taken for the cause of that.
	crowdedNode = 256
	// One commit serves all the writes that wait for it, so fewer writes would not shorten it. Only what it takes beyond
	// sharedCommit counts against them. It all counts against reads, which take the CPU that it needs.
	sharedCommit = 120 * time.Millisecond
	// highPressure is that of a node whose processors are over nine tenths busy.
	highPressure exchange.Pressure = 200
)

// gauge turns a service's answers into the record of load that its windows go by, and reports their refusals.
// It is safe for concurrent use.
type gauge struct {
	cfg     *Config
	cpu     *cpuWatch
	service id.Service
	route   *route
	reports rate.Sometimes
	// starvedAt is when a refusal was last put down to this node, by [route.now].
	starvedAt atomic.Int64
	// anyRefusedAt is when any of the service's windows last refused a request.
	anyRefusedAt atomic.Int64
}

// outcomeOf takes an attempt that has been answered. allowance is a wait that the request has asked for.
func (g *gauge) outcomeOf(k kind, o outcome, allowance time.Duration) window.Outcome {
	outcome := window.Outcome{
		Fate: window.Answered, Took: o.took, Queue: min(max(o.answer.Timing.Queue-allowance, 0), o.took),
		App: o.answer.Timing.App, IsUnderPressure: o.answer.Pressure >= highPressure,
	}
	if k == write {
		outcome.Fixed = min(o.answer.Timing.Commit, sharedCommit)
	}
	if o.target.node != g.cfg.Self {
		outcome.Fixed += g.cfg.Peers.RTT(o.target.node)
	}
	return outcome
}

// report tells the service's primary that this gateway is refusing its requests, since no member may know.
func (g *gauge) report() {
	tell := g.cfg.Refusing
	if g.cpu.isStarved() {
		tell = g.cfg.Saturated
		g.starvedAt.Store(int64(g.route.now()))
	}
	if tell != nil {
		tell(g.service, g.route.primaryNode())
	}
}

// isToBlame reports whether this node's own shortage of CPU has lately had requests refused.
func (g *gauge) isToBlame() bool {
	at := time.Duration(g.starvedAt.Load())
	return at != 0 && g.route.now()-at < reportedFor
}

// cpuWatch tells whether the node's own process is far behind. It is safe for concurrent use.
type cpuWatch struct {
	runQueue func() int // nil if it is not known
	began    time.Time
	// These are times since began.
	sampleAt, behindAt atomic.Int64
	// These add up the shares of the windows that have requests in flight, and windows counts those.
	inFlight, offered, windows atomic.Int64
}

// share is what one window has in flight, and how many requests come to it in a second.
type share struct{ inFlight, offered int64 }

// count takes a change in one window's share.
func (c *cpuWatch) count(before, after share) {
	if before != after {
		c.inFlight.Add(after.inFlight - before.inFlight)
		c.offered.Add(after.offered - before.offered)
		c.windows.Add(min(after.inFlight, 1) - min(before.inFlight, 1))
	}
}

// isCrowdedBy reports whether a window is among the cause of a crowd. It is if it gets about as many requests as the
// average one does, or more.
func (c *cpuWatch) isCrowdedBy(s share) bool {
	isCrowd := c.inFlight.Load() >= crowdedNode || s.inFlight >= crowdedNode/4
	return isCrowd && 4*s.offered*c.windows.Load() >= 3*c.offered.Load()
}

func (c *cpuWatch) isStarved() bool { return c.wasBehindWithin(starvedFor) }

// wasBehindWithin reports whether the run queue has been long so lately.
func (c *cpuWatch) wasBehindWithin(d time.Duration) bool {
	now, due := time.Since(c.began), c.sampleAt.Load()
	isDue := c.runQueue != nil && int64(now) >= due && c.sampleAt.CompareAndSwap(due, int64(now+sampleInterval))
	if isDue && c.runQueue() >= longRunQueue {
		c.behindAt.Store(int64(now) + 1)
	}
	at := time.Duration(c.behindAt.Load())
	return at != 0 && now-at < d
}
