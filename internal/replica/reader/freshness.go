package reader

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/lease"
)

// asksPerBound is how often a copy asks within one staleness bound. In a partition
// it thus goes on answering for at least three quarters of the bound.
const asksPerBound = 4

var errNoClock = errors.New("no clock that is sure to run could time a confirmation")

// A confirmation says that version held every write acknowledged before askedAt.
type confirmation struct {
	askedAt time.Duration
	// askedNearby is that time by the clock of another node at the site, if any answered.
	askedNearby lease.Reading
	version     id.Version
}

// Neighbours reads the clocks of the other nodes at the site, as a [lease.Keeper] does.
type Neighbours interface {
	ReadAnyClock() lease.Reading
	ReadClock(id.Node) lease.Reading
}

// Freshness is what a copy has lately heard from its primary. It asks only while
// bounded-staleness reads arrive, on a goroutine that ends with the answer.
type Freshness struct {
	// Neighbours may be nil, for a node that is alone at its site.
	Neighbours Neighbours
	// TrustsClock lets this machine's clock time a bound alone, where no neighbour's does.
	TrustsClock bool

	mu        sync.Mutex
	confirmed []confirmation // oldest first, and all by the same clocks
	asking    bool
}

// Within returns the oldest version that is known to have been current no longer
// than bound ago. The newest would have a snapshot replaced after every ask.
//
// It waits for a neighbour's clock, since this machine's may have been stopped. It never waits for the primary, since
// forwarding the read is no slower.
func (f *Freshness) Within(now, bound time.Duration, ask func() (id.Version, error)) (id.Version, bool) {
	nearby := f.readNearby()
	f.mu.Lock()
	defer f.mu.Unlock()
	bound -= bound / 25 // for a clock that runs slow (I9)
	f.confirmed = slices.DeleteFunc(f.confirmed, func(c confirmation) bool { return c.age(now, nearby) > bound })
	known := len(f.confirmed) > 0 && f.confirmed[0].askedNearby.Clock == nearby.Clock
	if !f.asking && (!known || f.confirmed[len(f.confirmed)-1].age(now, nearby) > bound/asksPerBound) {
		f.asking = true
		go f.refresh(now, ask)
	}
	if !known {
		return 0, false
	}
	return f.confirmed[0].version, true
}

func (c confirmation) age(now time.Duration, nearby lease.Reading) time.Duration {
	if nearby.Clock != c.askedNearby.Clock {
		return now - c.askedAt
	}
	return max(now-c.askedAt, nearby.Time-c.askedNearby.Time)
}

// readNearby reads the second clock of the confirmations, if they have one.
func (f *Freshness) readNearby() lease.Reading {
	var neighbour id.Node
	f.mu.Lock()
	if len(f.confirmed) > 0 {
		neighbour = f.confirmed[0].askedNearby.Clock.Node
	}
	f.mu.Unlock()
	if neighbour == "" {
		return lease.Reading{}
	}
	return f.Neighbours.ReadClock(neighbour)
}

func (f *Freshness) refresh(askedAt time.Duration, ask func() (id.Version, error)) {
	var nearby lease.Reading
	if f.Neighbours != nil {
		nearby = f.Neighbours.ReadAnyClock()
	}
	version, err := id.Version(0), errNoClock
	if f.TrustsClock || nearby.Clock != (lease.Clock{}) {
		version, err = ask()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.asking = false
	if err == nil {
		byAnotherClock := func(c confirmation) bool { return c.askedNearby.Clock != nearby.Clock }
		f.confirmed = append(slices.DeleteFunc(f.confirmed, byAnotherClock), confirmation{askedAt, nearby, version})
	}
}
