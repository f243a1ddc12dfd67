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
	// Requests that come further apart than floodGap are not what fills the run queue, since each takes a gateway
	// far less time. Refusing them would free little, and the members see any queue of theirs.
	floodGap = 2 * time.Millisecond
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
	// arrivals counts the requests since then.
	arrivals int
	// longFor is the time for which the run queue has lately been long, less that for which it has not.
	longFor time.Duration
}

// saturated counts a request, and takes a sample if one is due.
// It needs no timer, since it matters only while requests keep arriving.
func (s *saturation) saturated() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.arrivals++
	if elapsed := time.Since(s.sampled); elapsed >= sampleInterval && s.runQueue != nil {
		isFlood := elapsed < min(time.Duration(s.arrivals)*floodGap, saturatedAfter)
		if s.sampled, s.arrivals = time.Now(), 0; isFlood && s.runQueue() >= longRunQueue {
			// The queue is always long when the host gives the processor back, so that time counts for little.
			s.longFor = min(s.longFor+min(elapsed, 2*sampleInterval), saturatedAfter)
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
