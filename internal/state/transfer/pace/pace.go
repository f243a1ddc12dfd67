// Package pace keeps a bulk transfer from delaying the small messages that share
// its link.
//
// TCP fills a link's queue until packets are lost, and every commit then waits in
// that queue. A [Pacer] asks for bytes at a steady rate instead. It raises the rate
// while a small message's round trip is no slower than it ever was. When that
// shows a queue, it goes back to the best rate at which bytes have lately arrived,
// which is then the link's, less what it takes to empty the queue. So nobody has to
// know the link's rate, a delay that is not the transfer's doing costs it little,
// and where the network already lets small flows go first, nothing is held back.
//
// A link with a short queue drops packets before it delays them much, and a connection that
// loses some slows down far more than the transfer's many do. So the rate also has a ceiling,
// which falls whenever other traffic from the same source has lost a packet, and rises slowly.
// Losses that go on even at the least rate are not the transfer's doing, and as many are then borne for a while.
//
// The package starts no goroutines.
package pace

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// The least rate keeps a copy moving when the delay is somebody else's doing,
	// such as a busy machine's. So a slower link is not protected.
	minBytesPerSecond = 25e6
	// tolerance is the delay that is put down to noise.
	tolerance = 4 * time.Millisecond
	// A larger delay that was clearly not this transfer's doing is tolerated too, a little less each step.
	noiseKeptPercent = 98
	// probeLag is how much more than a round trip a change takes to show in the probe.
	probeLag = 200 * time.Millisecond
	// stepsRemembered is for how long the best rate of arrivals stands for the link's.
	stepsRemembered = 16

	// The rate grows by maxGrowth a step until it first meets a queue of more than
	// firstTolerance. It then creeps up by minGrowth, and speeds up again only if it
	// passes the link's supposed rate by mistakenAt and no queue comes.
	minGrowth, maxGrowth = 0.001, 0.5
	firstTolerance       = 15 * time.Millisecond
	// regrowth is for after a delay that did not show the link to be full.
	regrowth = 0.05
	// The rate grows only while this share of it arrives.
	keptUpShare = 0.85
	// A queue shows a full link only if this share of the best rate arrived meanwhile.
	fullShare  = 0.97
	mistakenAt = 1.01
	// A queue is emptied by giving up between these shares of the link.
	minYield, maxYield = 0.03, 0.5
	// A delay that outlasts maxYields, and does not shrink, is not this transfer's doing, but the link's new round trip.
	maxYields = 3

	// A loss leaves lossShare of the rate. The ceiling then rises by ceilingGrowth a step, which
	// across an ocean gives the connection that suffered about 10 s to recover.
	lossShare, ceilingGrowth = 0.8, 0.01
	// A ceiling under blamelessRate has only just left the least rate. Twice the losses of such a step
	// are borne in each of the next stepsBorne, since the link may have become sound by then.
	blamelessRate, stepsBorne = 1.05 * minBytesPerSecond, 100

	// What is on its way may be this much more than the link holds. It covers the
	// source's own delays, and bounds the queue while the rate is too high.
	windowSlack    = 60 * time.Millisecond
	minWindowBytes = 4 << 20
	// A request may make up for a late wake-up.
	spacingSlack = 4 * time.Millisecond
)

// Pacer paces one transfer. It is safe for concurrent use.
type Pacer struct {
	probe  func() time.Duration
	losses func() uint64

	mu            sync.Mutex
	inFlightBytes int
	arrived       notify.Signal
	nextAt        time.Time // of the next request

	rate, growth float64
	askedBefore  float64       // the rate of the step before
	resumeRate   float64       // for when the queue has gone
	linkRate     float64       // the best rate of arrivals when the link was last full
	yields       int           // since it last grew
	base         time.Duration // the round trip with no queue
	queue        time.Duration // at the last yield
	noise        time.Duration
	step         step
	ceiling      float64
	lost         uint64 // by the end of the last step
	lowered      bool   // the ceiling, at the end of the last step
	borne        uint64 // losses in a step, for borneFor more steps
	borneFor     int
	// arrivals are the rates of the last steps, the latest first.
	arrivals [stepsRemembered]float64

	slowdowns Slowdowns
}

// Slowdowns counts the times that a transfer has given way to the link's other traffic.
type Slowdowns struct{ ForDelay, ForLoss int }

func (s Slowdowns) String() string {
	return fmt.Sprintf("slowed down %d times for delays on the link, and %d for lost packets", s.ForDelay, s.ForLoss)
}

// Slowdowns returns those so far.
func (p *Pacer) Slowdowns() Slowdowns {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.slowdowns
}

// step is the time for which a rate is kept: as long as its effect takes to show.
type step struct {
	began        time.Time
	arrivedBytes int
	// least is the shortest round trip of its last probeLag. Noise only ever adds to one.
	least time.Duration
}

// New returns a Pacer for the link whose latest round trip probe returns. The
// probe must be cheap, and must be renewed about ten times a second. losses returns a
// count that rises when the link's other traffic loses packets.
func New(probe func() time.Duration, losses func() uint64) *Pacer {
	return &Pacer{probe: probe, losses: losses, lost: losses(), ceiling: math.Inf(1), rate: 2 * minBytesPerSecond, growth: maxGrowth}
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
	p.observe(now, bytes)
	// Requests that wait for their time hold room too.
	ahead := max(p.nextAt.Sub(now), 0)
	window := max(minWindowBytes, min(p.rate, p.ceiling)*(p.base+windowSlack+ahead).Seconds())
	// A lost packet holds up all behind it for one more round trip, and the link must not idle meanwhile.
	if p.probe() < p.base+windowSlack {
		window += min(p.rate, p.linkRate) * p.base.Seconds()
	}
	if p.inFlightBytes > 0 && float64(p.inFlightBytes+bytes) > window {
		return 0, p.arrived.Wait()
	}
	p.inFlightBytes += bytes
	wait = max(p.nextAt.Sub(now), -spacingSlack)
	p.nextAt = now.Add(wait + p.timeFor(bytes))
	return wait, nil
}

func (p *Pacer) timeFor(bytes int) time.Duration {
	return time.Duration(float64(bytes) / min(p.rate, p.ceiling) * float64(time.Second))
}

func (p *Pacer) release(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inFlightBytes -= bytes
	p.step.arrivedBytes += bytes
	p.arrived.Broadcast()
}

// observe ends the step if it is due, and chooses the next one's rate.
func (p *Pacer) observe(now time.Time, requestBytes int) {
	rtt, s := p.probe(), &p.step
	if p.base == 0 || rtt < p.base {
		p.base = rtt
	}
	if s.began.IsZero() {
		s.began = now
	}
	length := now.Sub(s.began)
	if length < p.base+probeLag/2 || rtt < s.least {
		s.least = rtt
	}
	if length < p.base+probeLag {
		return
	}
	// Bytes that were held up and then come all at once say nothing of the link.
	copy(p.arrivals[1:], p.arrivals[:])
	got := float64(s.arrivedBytes) / length.Seconds()
	p.arrivals[0] = min(got, p.rate)
	asked := p.rate
	p.moveCeiling(got)
	p.noise = p.noise * noiseKeptPercent / 100
	// A probe may fall behind one answer even on a link with time to spare.
	switch queue := s.least - p.base; {
	case queue <= max(tolerance, p.noise, p.timeFor(requestBytes)):
		p.grow(got)
	case p.blameless(got, queue):
		p.noise = queue * 5 / 4
	case p.linkRate == 0 && got >= p.arrivals[1]*(1+maxGrowth/4) && queue < 3*firstTolerance:
		// More comes in each step, so the link is not full yet.
	case p.linkRate > 0 || queue > firstTolerance:
		p.yield(got, queue)
	}
	p.askedBefore = asked
	p.rate, *s = max(p.rate, minBytesPerSecond), step{began: now}
}

// moveCeiling ignores the losses of the step after it has lowered the ceiling, which date from before.
func (p *Pacer) moveCeiling(got float64) {
	p.borneFor--
	if p.borneFor < 0 {
		p.borne = 0
	}
	lost := p.losses()
	switch p.lowered = lost > p.lost+p.borne && !p.lowered; {
	case !p.lowered:
		p.ceiling *= 1 + ceilingGrowth
	case p.ceiling < blamelessRate && got >= minBytesPerSecond*keptUpShare:
		p.borne, p.borneFor, p.ceiling = 2*(lost-p.lost), stepsBorne, math.Inf(1)
	default:
		p.slowdowns.ForLoss++
		p.ceiling = max(min(p.rate, p.ceiling)*lossShare, minBytesPerSecond)
	}
	p.lost = lost
}

// blameless reports whether a delay cannot be this transfer's doing: all that it asked for
// came, and that is less than the link has carried, or too little more to make such a queue.
func (p *Pacer) blameless(got float64, queue time.Duration) bool {
	return p.yields == 0 && got >= p.rate*fullShare &&
		(p.rate < p.linkRate*(1-minYield/2) || p.growth == minGrowth && queue > firstTolerance)
}

// best returns the highest rate of arrivals that lasted for two steps, since
// bytes that were held up in one step come on top of the next one's.
func (p *Pacer) best() (best float64) {
	for i := range stepsRemembered - 1 {
		best = max(best, (p.arrivals[i]+p.arrivals[i+1])/2)
	}
	return best
}

// yield asks for less than the link carries, until its queue has gone. got is the last step's rate of arrivals.
func (p *Pacer) yield(got float64, queue time.Duration) {
	best, stays := p.best(), queue > p.queue*9/10
	p.yields, p.queue = p.yields+1, queue
	switch {
	case p.yields == 1 && got >= max(best, p.arrivals[1])*fullShare:
		best = max(best, p.arrivals[0])
		p.settleAt(best)
	case p.yields == 1: // a link that carried less than it can may not be what held things up
		p.linkRate, p.growth = max(p.linkRate, best), max(min(p.growth/3, regrowth), minGrowth)
		p.resumeRate = min(p.rate, best)
	case p.yields > maxYields && stays && got*fullShare <= p.rate && got >= p.rate*fullShare:
		p.base, p.yields = p.base+queue, 1
		return
	default:
		if best = min(p.linkRate, max(got, p.arrivals[1])); p.yields >= maxYields && stays && best < p.resumeRate*fullShare {
			p.settleAt(best) // the link has become slower, or is shared
			clear(p.arrivals[2:])
		}
	}
	p.slowdowns.ForDelay++
	share := float64(queue) / float64(p.base+probeLag)
	p.rate = best * (1 - min(max(share, minYield), maxYield))
}

func (p *Pacer) settleAt(linkRate float64) {
	p.linkRate, p.resumeRate, p.growth = linkRate, linkRate*(1-minYield), minGrowth
}

// grow never goes far beyond what has arrived, in case something else sets the pace.
func (p *Pacer) grow(got float64) {
	best := p.best()
	switch {
	case p.yields > 0:
		p.rate, p.yields = p.resumeRate, 0
	case got < min(p.rate, p.askedBefore)*keptUpShare:
		return
	case best > p.linkRate*mistakenAt:
		p.growth = min(2*p.growth, max(p.growth, 2*regrowth))
	}
	p.rate = min(p.rate*(1+p.growth), max(p.rate, max(best, p.arrivals[0])*(1+maxGrowth)))
}
