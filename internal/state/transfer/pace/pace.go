// Package pace keeps a bulk transfer from delaying the small messages that share
// its link.
//
// TCP fills a link's queue until packets are lost, and every commit then waits in
// that queue. A [Pacer] bounds the bytes on their way instead, and sizes that
// window by the round trip of a small message: as long as that is no slower than
// it ever was, there is no queue. So nobody has to know the link's rate, and
// where the network already lets small flows go first, nothing is held back.
//
// The package starts no goroutines.
package pace

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// The least window and rate keep a copy moving when the delay is somebody
	// else's doing, such as a busy machine's. So a slower link is not protected.
	minBytesPerSecond = 25e6
	minWindowBytes    = 1 << 20
	firstWindowBytes  = 4 << 20

	// tolerance is the delay that is put down to noise.
	tolerance = 4 * time.Millisecond
	// probeLag is how much more than a round trip a change takes to show in the probe.
	probeLag = 200 * time.Millisecond

	// The window grows by maxGrowth a step until it first meets a queue. It then
	// settles at backOff times what the link holds, and each calm step grows it
	// by growthStep more than the last.
	maxGrowth  = 0.5
	growthStep = 0.003
	backOff    = 0.97
	// A queue may have been noise. One calm step regains most of the window that
	// was calm before it, and well past that point growth doubles each step.
	regainShare = 0.94
	mistakenAt  = 1.02
	// A delay that outlasts maxShrinks is not this transfer's doing, but the link's new round trip.
	maxShrinks = 3

	// Requests are spread a little more tightly than evenly, and may make up for
	// a late wake-up, so that the window and not the spacing sets the rate.
	spacingShare = 0.9
	spacingSlack = 2 * time.Millisecond
)

// Pacer paces one transfer. It is safe for concurrent use.
type Pacer struct {
	probe func() time.Duration

	mu            sync.Mutex
	inFlightBytes int
	arrived       notify.Signal
	nextAt        time.Time // of the next request

	windowBytes float64
	calmBytes   float64 // the largest window that has lately gone a step without a queue
	queuedBytes float64 // the window that last met one
	growth      float64
	shrinks     int           // since it last grew
	base        time.Duration // the round trip with no queue
	full        bool          // a request has waited for the window since it last changed
	changedAt   time.Time
	shrunkAt    time.Time
}

// New returns a Pacer for the link whose latest round trip probe returns. The
// probe must be cheap, and must be renewed about ten times a second.
func New(probe func() time.Duration) *Pacer {
	return &Pacer{probe: probe, windowBytes: firstWindowBytes, growth: maxGrowth, changedAt: time.Now()}
}

// Admit returns when that many bytes may be asked for. The caller calls arrived,
// once, when they have.
func (p *Pacer) Admit(ctx context.Context, bytes int) (arrived func(), err error) {
	for {
		wait, retry := p.reserve(bytes)
		var due <-chan time.Time
		if retry == nil {
			due = time.After(wait)
		}
		select {
		case <-due:
			return func() { p.release(bytes) }, nil
		case <-retry:
		case <-ctx.Done():
			if retry == nil {
				p.release(bytes)
			}
			return nil, context.Cause(ctx)
		}
	}
}

// reserve takes room in the window and says how long to wait before using it,
// or else says when to try again.
func (p *Pacer) reserve(bytes int) (wait time.Duration, retry <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.resize(now, bytes)
	if p.inFlightBytes > 0 && float64(p.inFlightBytes+bytes/2) > p.windowBytes {
		p.full = true
		return 0, p.arrived.Wait()
	}
	p.inFlightBytes += bytes
	wait = max(p.nextAt.Sub(now), -spacingSlack)
	p.nextAt = now.Add(wait + time.Duration(spacingShare*float64(p.timeFor(bytes))))
	return wait, nil
}

// timeFor is how long that many bytes take at the window's rate.
func (p *Pacer) timeFor(bytes int) time.Duration {
	return time.Duration(float64(p.base) * float64(bytes) / p.windowBytes)
}

func (p *Pacer) release(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inFlightBytes -= bytes
	p.arrived.Broadcast()
}

func (p *Pacer) resize(now time.Time, requestBytes int) {
	rtt := p.probe()
	if p.base == 0 || rtt < p.base {
		p.base = rtt
	}
	// A probe may fall behind one answer even on a link with time to spare.
	queued := rtt > p.base+max(tolerance, p.timeFor(requestBytes))
	switch step := rtt + probeLag; {
	case queued && now.Sub(p.shrunkAt) >= step:
		p.shrink(rtt)
		p.shrunkAt = now
	case !queued && p.full && now.Sub(p.changedAt) >= step:
		p.grow()
	default:
		return
	}
	p.changedAt, p.full = now, false
}

func (p *Pacer) shrink(rtt time.Duration) {
	if p.shrinks++; p.shrinks > maxShrinks {
		p.base, p.calmBytes, p.shrinks = rtt, p.queuedBytes, 0
		return
	}
	// Of what is on its way, the link holds base/rtt and the queue the rest.
	held := float64(p.inFlightBytes) * backOff * float64(p.base) / float64(rtt)
	if p.shrinks == 1 {
		p.queuedBytes = p.windowBytes
	}
	p.calmBytes = min(p.calmBytes, p.windowBytes)
	p.windowBytes = max(min(held, p.windowBytes), p.windowBytes/2, minWindowBytes, minBytesPerSecond*p.base.Seconds())
	p.growth = growthStep
}

func (p *Pacer) grow() {
	p.calmBytes, p.shrinks = max(p.calmBytes, p.windowBytes), 0
	// A passing delay must not cost more than a moment.
	p.windowBytes = max(p.windowBytes*(1+p.growth), p.calmBytes*regainShare)
	if p.growth += growthStep; p.calmBytes > p.queuedBytes*mistakenAt {
		p.growth = min(2*p.growth, maxGrowth)
	}
}
