package load

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	probeInterval = 200 * time.Millisecond
	probeTimeout  = time.Second
)

// A gateway is an address, and what a site's load balancer would know of it.
type gateway struct {
	Gateway
	index     uint16
	transport *http.Transport

	mu      sync.Mutex
	healthy bool
	// reachable ends when a probe gets no answer at all, so that clients stop
	// waiting on a machine that has been paused or has lost power.
	reachable context.Context
	lose      context.CancelFunc
}

func newGateway(index int, g Gateway) *gateway {
	gw := &gateway{Gateway: g, index: uint16(index), healthy: true, transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 3 * time.Second}).DialContext,
		MaxIdleConnsPerHost: 512,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}}
	gw.reachable, gw.lose = context.WithCancel(context.Background())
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

func (g *gateway) watch(ctx context.Context) {
	for {
		status, err := g.probe(ctx)
		if ctx.Err() != nil {
			return
		}
		g.mu.Lock()
		g.healthy = status == http.StatusOK
		if err != nil {
			g.lose()
			g.reachable, g.lose = context.WithCancel(context.Background())
		}
		g.mu.Unlock()
		if !pause(ctx, probeInterval) {
			return
		}
	}
}

func (g *gateway) probe(ctx context.Context) (status int, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, g.URL+"/.driftwell/health", nil)
	if err != nil {
		return 0, err
	}
	resp, err := g.transport.RoundTrip(req)
	if err != nil {
		return 0, err
	}
	_, _ = io.Copy(io.Discard, resp.Body) // only so that the connection is reused
	return resp.StatusCode, resp.Body.Close()
}

// anyHealthy picks at random among the gateways that pass the health check.
func anyHealthy(gateways []*gateway) (pick *gateway) {
	seen := 0
	for _, g := range gateways {
		if g.isHealthy() {
			if seen++; rand.N(seen) == 0 {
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
