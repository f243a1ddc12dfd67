// Package wallclock tells the time of day by the median of several nodes' clocks, so that one wrong clock changes
// nothing. It dates the writes in an archive, and decides when jobs are due.
//
// A reading takes no message. The node asks a few peers now and then, and runs their answers on by its boot clock, so
// a step of its own wall clock is outvoted at once. While its own agrees with the median, that is the very reading.
//
// The caller owns the one goroutine, which is that of [Clock.Run].
package wallclock

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// maxPeers lets three wrong clocks be outvoted.
	maxPeers = 6
	// tolerance is how far clocks may differ and still agree, besides what the round trip leaves unknown.
	tolerance = 100 * time.Millisecond
	// askInterval is the time between two rounds of questions, unless something happens. askRest is the least.
	askInterval, askRest = 30 * time.Second, 100 * time.Millisecond
	askTimeout           = 2 * time.Second
	// sampleLife is how long a peer that is down keeps its say. Boot clocks drift by less than tolerance in that time.
	sampleLife = 15 * time.Minute
	// maxSplit is how long [Clock.Reached] waits for the slower half of the clocks. Of two nodes, one whose clock is a
	// day behind would otherwise hold up the other's jobs for that day.
	maxSplit = time.Hour
)

// Config is what a Clock works with.
type Config struct {
	// Own reads this node's wall clock, and Boot a clock that never steps.
	Own  func() time.Time
	Boot func() time.Duration
	// Peers returns the other nodes that are up, those to ask first.
	Peers func() []id.Node
	// Ask reads a peer's own wall clock.
	Ask func(context.Context, id.Node) (time.Time, error)
}

// Clock is one node's. It is safe for concurrent use.
type Clock struct {
	cfg  Config
	wake chan struct{}
	last atomic.Pointer[round]
}

// round is what the node knew after it last asked.
type round struct {
	// origin is when the boot clock read zero, by the node's own wall clock.
	origin  time.Time
	samples []sample
}

// sample is one peer's answer.
type sample struct {
	peer id.Node
	// origin is when this node's boot clock read zero, by the peer's wall clock, give or take doubt.
	origin time.Time
	doubt  time.Duration
	// at is by the boot clock.
	at time.Duration
}

// New returns a Clock that goes by the node's own until it has been run.
func New(cfg Config) *Clock {
	c := &Clock{cfg: cfg, wake: make(chan struct{}, 1)}
	c.last.Store(&round{origin: cfg.Own().Round(0).Add(-cfg.Boot())})
	return c
}

// Now returns the median time. If two clocks are in the middle, it takes the one that is nearer to the node's own.
func (c *Clock) Now() time.Time {
	own, low, high := c.read()
	return own.Add(nearest(low, high))
}

// nearest returns the offset between two that is nearest to the node's own clock.
func nearest(low, high time.Duration) time.Duration { return min(max(0, low), high) }

// Reached returns the latest time that most of the clocks have reached. If they are split too widely to wait for that,
// it is [Clock.Now].
func (c *Clock) Reached() time.Time {
	own, low, high := c.read()
	return own.Add(reached(low, high))
}

func reached(low, high time.Duration) time.Duration {
	if high-low > maxSplit {
		return nearest(low, high)
	}
	return low
}

// Spread returns by how much the true time may be past [Clock.Reached], which is zero unless the clocks are split.
func (c *Clock) Spread() time.Duration {
	_, low, high := c.read()
	return high - reached(low, high)
}

// read returns the node's own time, and the two middle offsets from that.
func (c *Clock) read() (own time.Time, low, high time.Duration) {
	// The thread may be descheduled between two readings, so the own clock is read between two of the boot clock.
	before := c.cfg.Boot()
	own = c.cfg.Own().Round(0)
	delay, last := c.cfg.Boot()-before, c.last.Load()
	origin := own.Add(-before)
	if origin.Sub(last.origin).Abs() > tolerance+delay {
		c.Refresh() // It may be the boot clock that has stopped, as in a paused guest.
	}
	offsets := make([]time.Duration, 1, maxPeers+1)
	for _, s := range last.samples {
		offset := s.origin.Sub(origin)
		if offset.Abs() <= tolerance+s.doubt+delay {
			offset = 0
		}
		offsets = append(offsets, offset)
	}
	slices.Sort(offsets)
	return own, offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
}

// Refresh has the peers asked soon. It never blocks.
func (c *Clock) Refresh() { notify.Wake(c.wake) }

// PeerChanged is for a node that has come up or gone down. It never blocks.
func (c *Clock) PeerChanged(peer id.Node) {
	samples := c.last.Load().samples
	hasSay := slices.ContainsFunc(samples, func(s sample) bool { return s.peer == peer })
	if hasSay || len(samples) < maxPeers {
		c.Refresh()
	}
}

// Run asks the peers until ctx ends.
func (c *Clock) Run(ctx context.Context) {
	ticker := time.NewTicker(askInterval)
	defer ticker.Stop()
	for {
		c.Ask(ctx)
		if !notify.Sleep(ctx, askRest) {
			return
		}
		select {
		case <-ticker.C:
		case <-c.wake:
		case <-ctx.Done():
		}
	}
}

// Ask returns once the peers have answered, or have had their time.
func (c *Clock) Ask(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	peers := c.cfg.Peers()
	answers := make([]sample, min(len(peers), maxPeers))
	var asking sync.WaitGroup
	for i := range answers {
		asking.Go(func() { answers[i] = c.ask(ctx, peers[i]) })
	}
	asking.Wait()
	answers = slices.DeleteFunc(answers, func(s sample) bool { return s.peer == "" })
	c.last.Store(c.last.Load().next(answers, c.cfg.Own().Round(0), c.cfg.Boot()))
}

// ask returns the zero sample if the peer does not answer.
func (c *Clock) ask(ctx context.Context, peer id.Node) sample {
	asked := c.cfg.Boot()
	answer, err := c.cfg.Ask(ctx, peer)
	if err != nil {
		return sample{}
	}
	doubt := (c.cfg.Boot() - asked) / 2
	return sample{peer: peer, origin: answer.Add(-asked - doubt), doubt: doubt, at: asked}
}

// next fills the places that the answers leave with earlier samples. Those are worthless if the boot clock has stopped
// since, which shows as a step of the own clock that the answers do not contradict.
func (r *round) next(answers []sample, own time.Time, boot time.Duration) *round {
	next := &round{origin: own.Add(-boot), samples: answers}
	contradicts := func(s sample) bool { return s.origin.Sub(next.origin).Abs() > tolerance+s.doubt }
	hasStepped := next.origin.Sub(r.origin).Abs() > tolerance
	if hasStepped && !slices.ContainsFunc(answers, contradicts) {
		return next
	}
	for _, old := range r.samples {
		isReplaced := slices.ContainsFunc(answers, func(s sample) bool { return s.peer == old.peer })
		if !isReplaced && boot-old.at < sampleLife && len(next.samples) < maxPeers {
			next.samples = append(next.samples, old)
		}
	}
	return next
}
