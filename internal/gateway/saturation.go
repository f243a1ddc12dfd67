package gateway

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	sampleInterval = 10 * time.Millisecond
	// Behind longRunQueue goroutines, each step of an admitted request or of a commit waits for several milliseconds.
	longRunQueue = 128
	// saturatedAfter is longer than it takes to read a burst of requests, or those that a short stall has held up.
	saturatedAfter = 200 * time.Millisecond
	// backlogTime is how long a new primary's backlog may keep the run queue long.
	backlogTime = 4 * time.Second
)

// saturation tells whether requests arrive faster than the node's own process can take them in.
//
// No member can see that. The excess waits in the scheduler, where it delays the requests that were
// admitted and their commits as much as itself, and its clients leave before it reaches any queue.
type saturation struct {
	runQueue func() int // nil if it is not known

	mu      sync.Mutex
	sampled time.Time
	// longFor is the time for which the run queue has lately been long, less that for which it has not.
	longFor time.Duration
}

// saturated takes a sample if one is due. It needs no timer, since it matters only while requests keep arriving.
func (s *saturation) saturated() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if elapsed := time.Since(s.sampled); elapsed >= sampleInterval && s.runQueue != nil {
		if s.sampled = time.Now(); elapsed < saturatedAfter && s.runQueue() >= longRunQueue {
			s.longFor = min(s.longFor+elapsed, saturatedAfter)
		} else {
			s.longFor = max(s.longFor-elapsed, 0)
		}
	}
	return s.longFor == saturatedAfter
}

// teller returns a function that calls tell for a service and its primary, once a second at most.
func teller(tell func(id.Service, id.Node), service id.Service, r *route) func() {
	sometimes := &rate.Sometimes{Interval: time.Second}
	return func() {
		if tell != nil {
			sometimes.Do(func() { tell(service, r.primaryNode()) })
		}
	}
}
