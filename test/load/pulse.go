package load

import (
	"context"
	"sync"
	"time"
)

const (
	pulseInterval = 50 * time.Millisecond
	// minStandstill is a gap between beats that shows that this process has not run. With probeInterval it must stay
	// below the second for which a stopping gateway fails its health check.
	minStandstill = 500 * time.Millisecond
)

// A pulse notices when the generator itself has stood still. It is the clients' load balancer, and has then watched
// no gateway: its probes time out though they were answered, and it misses the notice that a stopping gateway gives.
type pulse struct {
	mu            sync.Mutex
	last, resumed time.Time
}

// beat returns when the latest standstill ended, or zero if there was none.
func (p *pulse) beat() (resumed time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if !p.last.IsZero() && now.Sub(p.last) >= minStandstill {
		p.resumed = now
	}
	p.last = now
	return p.resumed
}

func (p *pulse) run(ctx context.Context) {
	for pause(ctx, pulseInterval) {
		p.beat()
	}
}
