package lease

// A hypervisor can stop all of a guest's clocks, and the guest cannot tell. So a staleness bound is timed on a
// neighbour's clock too. Two guests of one host may be stopped together, so a guest needs a neighbour whose clock is
// trusted, or that is declared to be on another host.

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// methodClock takes nothing, and returns a [Reading].
const methodClock = "lease.clock"

// A Clock is that of one process. The zero value is none.
type Clock struct {
	Node    id.Node
	Process uint64
}

// A Reading can be compared only with others of the same Clock.
type Reading struct {
	Clock Clock
	Time  time.Duration
	// Host and Trusted are that node's [Config.Host] and [Config.TrustsClock]. 0.4.0 neither sends nor reads them.
	Host    string
	Trusted bool
}

func (r *Reading) code(c wire.Codec) {
	wire.Text(c, &r.Clock.Node)
	wire.Number(c, &r.Clock.Process)
	wire.Number(c, &r.Time)
	wire.TaggedText(c, 1, &r.Host)
	c.TaggedFlag(2, &r.Trusted)
	c.EndTagged()
}

// glance is one question about a neighbour's clock, for all who have asked since the last one left.
type glance struct {
	answered chan struct{}
	reading  Reading
}

func (k *Keeper) serveClock(context.Context, id.Node, []byte) ([]byte, error) {
	reading := Reading{Clock{k.cfg.Self, k.process}, k.cfg.Clock(), k.cfg.Host, k.cfg.TrustsClock}
	return wire.Encode(reading.code), nil
}

// ReadAnyClock is [Keeper.ReadClock] for the first neighbour that answers, and whose clock can time a bound
// together with this node's.
func (k *Keeper) ReadAnyClock() Reading {
	if k == nil {
		return Reading{}
	}
	for _, node := range k.cfg.Neighbours() {
		reading := k.ReadClock(node)
		if reading != (Reading{}) && k.cannotStopWith(reading) {
			return reading
		}
	}
	return Reading{}
}

// cannotStopWith reports whether this node's clock or a neighbour's runs on, whatever one hypervisor does.
func (k *Keeper) cannotStopWith(other Reading) bool {
	onTwoHosts := endorse.TwoHosts(endorse.Check{Host: k.cfg.Host}, endorse.Check{Host: other.Host})
	return k.cfg.TrustsClock || other.Trusted || onTwoHosts
}

// ReadClock returns a reading that a neighbour has taken since the call, or the zero value if it does not answer.
func (k *Keeper) ReadClock(node id.Node) Reading {
	if !k.cfg.Network.Answers(node) {
		return Reading{}
	}
	k.mu.Lock()
	next, asking := k.unsentGlances[node]
	if next == nil {
		next = &glance{answered: make(chan struct{})}
		k.unsentGlances[node] = next
	}
	k.mu.Unlock()
	if !asking {
		go k.sendGlances(node)
	}
	<-next.answered
	return next.reading
}

func (k *Keeper) sendGlances(node id.Node) {
	for g := k.takeGlance(node); g != nil; g = k.takeGlance(node) {
		if k.call(node, methodClock, func(wire.Codec) {}, g.reading.code) != nil {
			g.reading = Reading{}
		}
		close(g.answered)
	}
}

// takeGlance closes the next glance to further callers, and returns it if there is one.
func (k *Keeper) takeGlance(node id.Node) *glance {
	k.mu.Lock()
	defer k.mu.Unlock()
	next := k.unsentGlances[node]
	k.unsentGlances[node] = nil
	if next == nil {
		delete(k.unsentGlances, node)
	}
	return next
}
