package load

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

const (
	healthPath    = "/.driftwell/health"
	probeInterval = 200 * time.Millisecond
	probeTimeout  = time.Second
)

// A gateway is an address, and what a site's load balancer would know of it.
type gateway struct {
	Gateway
	index uint16
	pool  pool

	mu      sync.Mutex
	healthy bool
	// probed is when the probe began that healthy rests on.
	probed time.Time
	// reachable ends when a probe gets no answer at all, so that clients stop
	// waiting on a machine that has been paused or has lost power. It ends with the run too.
	reachable context.Context
	lose      context.CancelFunc
}

func newGateway(ctx context.Context, index int, g Gateway) *gateway {
	gw := &gateway{Gateway: g, index: uint16(index), healthy: true, pool: pool{url: g.URL, dial: dialTCP}}
	gw.reachable, gw.lose = context.WithCancel(ctx)
	return gw
}

func (g *gateway) state() (healthy bool, reachable context.Context) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.healthy, g.reachable
}

func (g *gateway) isHealthy() bool {
	healthy, _ := g.state()
	return healthy
}

func (g *gateway) probedBefore(t time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.probed.Before(t)
}

func (g *gateway) watch(ctx context.Context, host string, own *pulse) {
	probe := message{method: http.MethodGet, path: healthPath, host: host}
	for {
		own.beat()
		began := time.Now()
		resp, _, err := g.pool.exchange(ctx, probe, began.Add(probeTimeout))
		if ctx.Err() != nil {
			return
		}
		if began.Before(own.beat()) {
			continue
		}
		g.mu.Lock()
		g.healthy, g.probed = err == nil && resp.StatusCode == http.StatusOK, began
		if err != nil {
			g.lose()
			g.reachable, g.lose = context.WithCancel(ctx)
		}
		g.mu.Unlock()
		if !pause(ctx, probeInterval) {
			return
		}
	}
}

// anyHealthy picks at random among the gateways that pass the health check.
func anyHealthy(gateways []*gateway) (pick *gateway) {
	seen := 0
	for _, g := range gateways {
		if g.isHealthy() {
			seen++
			if rand.N(seen) == 0 {
				pick = g
			}
		}
	}
	return pick
}

func anyOf[T any](choices []T) T { return choices[rand.N(len(choices))] }

// pause reports whether it waited the whole time.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
