package reader

import (
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// asksPerBound is how often a copy asks within one staleness bound. In a partition
// it thus goes on answering for at least three quarters of the bound.
const asksPerBound = 4

// A confirmation says that version held every write acknowledged before askedAt.
type confirmation struct {
	askedAt time.Duration
	version id.Version
}

// Freshness is what a copy has lately heard from its primary. It asks only while
// bounded-staleness reads arrive, on a goroutine that ends with the answer.
type Freshness struct {
	mu        sync.Mutex
	confirmed []confirmation // oldest first
	asking    bool
}

// Within returns the oldest version that is known to have been current no longer
// than bound ago. The newest would have a snapshot replaced after every ask.
//
// It never waits for the primary, since forwarding the read is no slower.
func (f *Freshness) Within(now, bound time.Duration, ask func() (id.Version, error)) (id.Version, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	bound -= bound / 25 // for a clock that runs slow (I9)
	f.confirmed = slices.DeleteFunc(f.confirmed, func(c confirmation) bool { return now-c.askedAt > bound })
	known := len(f.confirmed) > 0
	if !f.asking && (!known || now-f.confirmed[len(f.confirmed)-1].askedAt > bound/asksPerBound) {
		f.asking = true
		go f.refresh(now, ask)
	}
	if !known {
		return 0, false
	}
	return f.confirmed[0].version, true
}

func (f *Freshness) refresh(askedAt time.Duration, ask func() (id.Version, error)) {
	version, err := ask()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.asking = false; err == nil {
		f.confirmed = append(f.confirmed, confirmation{askedAt, version})
	}
}
