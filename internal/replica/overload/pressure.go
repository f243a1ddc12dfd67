package overload

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftwell/driftwell/internal/exchange"
)

const (
	// sampleGap is the time between two looks at the run queue.
	sampleGap = 10 * time.Millisecond
	// sampleWeight averages over about half a second.
	sampleWeight = 0.02
	// A sample counts as longestQueue at most, so that the burst after one stall counts for little.
	longestQueue = 24
)

// Gauge measures a node's [exchange.Pressure], and adds it to the answers of the node's members.
// It is safe for concurrent use. It has a goroutine only while there is some pressure, and so needs no closing.
type Gauge struct {
	members  exchange.Server
	runQueue func() int
	glances  rate.Sometimes
	watching atomic.Bool
	percent  atomic.Uint32
}

// NewGauge takes a function that returns how many of the process's goroutines wait for each of its processors.
func NewGauge(members exchange.Server, runQueue func() int) *Gauge {
	return &Gauge{members: members, runQueue: runQueue, glances: rate.Sometimes{Interval: sampleGap}}
}

// Serve is [exchange.Server.Serve].
func (g *Gauge) Serve(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	if !g.watching.Load() {
		g.glances.Do(func() {
			if g.runQueue() > 0 && g.watching.CompareAndSwap(false, true) {
				go g.watch()
			}
		})
	}
	answer, err := g.members.Serve(ctx, req)
	exchange.SetPressure(answer, err, g.Pressure())
	return answer, err
}

// Pressure returns the node's present pressure.
func (g *Gauge) Pressure() exchange.Pressure { return exchange.Pressure(g.percent.Load()) }

// watch samples the run queue until the pressure is gone. It goes by a timer, because requests that arrive in bursts
// always find a queue, however idle the machine is in between.
func (g *Gauge) watch() {
	defer g.watching.Store(false)
	for mean := 0.0; ; {
		time.Sleep(sampleGap)
		mean += sampleWeight * (float64(min(g.runQueue(), longestQueue)) - mean)
		g.percent.Store(uint32(100 * mean))
		if g.Pressure() == 0 {
			return
		}
	}
}
