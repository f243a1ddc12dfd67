package fair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minBytesPerSecond is the rate at which a client keeps up. One that sends a byte at a time does not.
	minBytesPerSecond = 1 << 10
	// maxLead is for how long bytes that came in a burst excuse a pause.
	maxLead = 10 * time.Second
	// headStart is the lead that a place which has just begun to wait is taken to have over others at its address.
	// Without it, older ones that had sent a few bytes would outlast a newcomer that had not yet been read.
	headStart = maxLead / 2
	// stalledAfter is how far behind that rate a client may fall before it counts as stalled.
	stalledAfter = time.Second
	// sampleSize is how many places are compared to choose one, so that the choice is quick in any crowd.
	sampleSize = 256
)

// Crowd holds the places in which a node waits for its clients, such as connections, and chooses
// which to give up when room is needed. Stalled clients go first, beginning with the one that is
// furthest behind. Then go those at the address that has the most.
// The zero value is ready, and safe for concurrent use.
type Crowd struct {
	mu      sync.Mutex
	waiting map[*Place]struct{}
	// weight is that of all the places that wait, and held that of each client's.
	weight int64
	held   map[string]int64
}

// PlaceBytes is about the memory of a connection or a stream whose request has a short head.
// The places that [PlaceOf] returns are weighed in this unit.
const PlaceBytes = 32 << 10

// Place is one wait for a client.
type Place struct {
	crowd  *Crowd
	client string
	end    func()
	// within is the place that this is a part of, such as a stream's connection. They share their progress.
	within *Place
	// paidUntil is the time, counted from epoch, up to which the client's bytes have kept up.
	paidUntil *atomic.Int64
	// streams counts those that it carries.
	streams atomic.Int32

	// The crowd's lock guards these.
	weight  int64
	since   time.Duration // when it began to wait
	serving int
	left    bool
}

var epoch = time.Now()

// Join gives a client a place, which weighs 1. If the place is shed, end is called, and must end the wait without
// blocking or calling the crowd. It is never called once [Place.Leave] has returned.
func (c *Crowd) Join(client string, end func()) *Place {
	paidUntil := new(atomic.Int64)
	paidUntil.Store(int64(time.Since(epoch)))
	return c.join(&Place{client: client, end: end, paidUntil: paidUntil})
}

// JoinWithin is [Crowd.Join] for a part of a place in another crowd.
func (c *Crowd) JoinWithin(whole *Place, end func()) *Place {
	return c.join(&Place{client: whole.client, end: end, paidUntil: whole.paidUntil, within: whole})
}

func (c *Crowd) join(p *Place) *Place {
	p.crowd, p.weight, p.since = c, 1, time.Since(epoch)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(p)
	return p
}

func (c *Crowd) add(p *Place) {
	if c.waiting == nil {
		c.waiting, c.held = map[*Place]struct{}{}, map[string]int64{}
	}
	c.waiting[p] = struct{}{}
	c.weight += p.weight
	c.held[p.client] += p.weight
}

func (c *Crowd) remove(p *Place) {
	if _, ok := c.waiting[p]; !ok {
		return
	}
	delete(c.waiting, p)
	c.weight -= p.weight
	subtract(c.held, p.client, p.weight)
}

// ShedOver sheds places until those that wait weigh no more than limit.
func (c *Crowd) ShedOver(limit int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.weight > limit && c.shed() {
	}
}

// Shed gives up one place, and reports whether there was any.
func (c *Crowd) Shed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.shed()
}

func (c *Crowd) shed() bool {
	var worst rank
	now, seen := time.Since(epoch), 0
	for p := range c.waiting { // in a random order
		r := rank{p, now - time.Duration(p.paidUntil.Load()), c.held[p.client]}
		if !r.stalled() || p.streams.Load() > 0 {
			r.behind = min(r.behind, now-p.since-headStart, stalledAfter)
		}
		if seen == 0 || r.worseThan(worst) {
			worst = r
		}
		seen++
		if seen == sampleSize {
			break
		}
	}
	if seen == 0 {
		return false
	}
	c.remove(worst.place)
	worst.place.left = true
	worst.place.End()
	return true
}

type rank struct {
	place  *Place
	behind time.Duration
	held   int64
}

func (r rank) stalled() bool { return r.behind > stalledAfter }

func (r rank) worseThan(other rank) bool {
	if r.stalled() || other.stalled() || r.held == other.held {
		return r.behind > other.behind
	}
	return r.held > other.held
}

// Moved counts bytes that the client has sent or taken. A client that resumes
// after a long silence is stalled only until it has moved a few.
func (p *Place) Moved(bytes int) {
	if bytes > 0 {
		now := time.Since(epoch)
		paid := max(time.Duration(p.paidUntil.Load()), now-2*stalledAfter) + time.Duration(bytes)*time.Second/minBytesPerSecond
		p.paidUntil.Store(int64(min(paid, now+maxLead))) // a concurrent call may go uncounted
	}
}

// Weigh gives a place another weight, which must be positive.
func (p *Place) Weigh(weight int64) {
	p.crowd.mu.Lock()
	defer p.crowd.mu.Unlock()
	p.crowd.remove(p)
	p.weight = weight
	if p.serving == 0 && !p.left {
		p.crowd.add(p)
	}
}

// Reassign gives a place to another client. No place may have joined within it yet.
func (p *Place) Reassign(client string) {
	p.crowd.mu.Lock()
	defer p.crowd.mu.Unlock()
	p.crowd.remove(p)
	p.client = client
	if p.serving == 0 && !p.left {
		p.crowd.add(p)
	}
}

// Weight returns what the place weighs, or 1 for a nil place.
func (p *Place) Weight() int64 {
	if p == nil {
		return 1
	}
	p.crowd.mu.Lock()
	defer p.crowd.mu.Unlock()
	return p.weight
}

// End ends the wait, as shedding the place would.
func (p *Place) End() { p.end() }

// Leave gives the place back. It may be called again.
func (p *Place) Leave() {
	p.crowd.mu.Lock()
	defer p.crowd.mu.Unlock()
	p.crowd.remove(p)
	p.left = true
}

type placeKey struct{}

// WithPlace returns a context for the requests that come through a place.
func WithPlace(ctx context.Context, p *Place) context.Context {
	return context.WithValue(ctx, placeKey{}, p)
}

// PlaceOf returns the place of the request that ctx belongs to, or nil.
func PlaceOf(ctx context.Context) *Place {
	p, _ := ctx.Value(placeKey{}).(*Place)
	return p
}

// BeginServing says that the client now waits for the node, so the place is not shed until
// [Place.EndServing]. The caller must bound how many it serves. Both do nothing for a nil place.
func (p *Place) BeginServing() {
	for ; p != nil; p = p.within {
		p.crowd.mu.Lock()
		p.serving++
		p.crowd.remove(p)
		p.crowd.mu.Unlock()
	}
}

// BeginStreaming says that the place carries a stream, on which silence is no stall, until end is called.
// It is then shed only among those at the address that has the most. It does nothing for a nil place.
func (p *Place) BeginStreaming() (end func()) {
	count := func(change int32) {
		for whole := p; whole != nil; whole = whole.within {
			whole.streams.Add(change)
		}
	}
	count(1)
	return func() { count(-1) }
}

// EndServing says that the node waits for the client again.
func (p *Place) EndServing() {
	for ; p != nil; p = p.within {
		p.paidUntil.Store(max(p.paidUntil.Load(), int64(time.Since(epoch))))
		p.crowd.mu.Lock()
		p.serving--
		if p.serving == 0 && !p.left {
			p.since = time.Since(epoch)
			p.crowd.add(p)
		}
		p.crowd.mu.Unlock()
	}
}
