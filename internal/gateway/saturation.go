package gateway

import (
	"sync"
	"sync/atomic"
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
	// crowdedNode is more requests than one service has in progress without manyRequests of any kind.
	crowdedNode = 4 * manyRequests
	// sharesSample is over how many requests the services' shares of a flood are counted.
	sharesSample = 1 << 14
)

// saturation tells whether requests arrive faster than the node's own process can take them in.
//
// No member can see that. The excess waits in the scheduler, where it delays the requests that were
// admitted and their commits as much as itself, and its clients leave before it reaches any queue.
type saturation struct {
	runQueue func() int // nil if it is not known
	// inProgress counts the requests of all services.
	inProgress atomic.Int64

	mu      sync.Mutex
	sampled time.Time
	// arrivals counts the requests since then.
	arrivals int
	// longFor is the time for which the run queue has lately been long, less that for which it has not.
	longFor time.Duration
	// sent splits the requests, sentByAll in number, that have lately come while it was long.
	sent      map[*throttle]int
	sentByAll int
}

// blames counts a request, and reports whether the node is saturated and that throttle's requests are among the cause.
// Those of a small service are only if it sends as many as the average one. The caller holds t.mu.
func (s *saturation) blames(t *throttle) bool {
	isLarge := t.inProgress >= manyRequests
	if !isLarge && s.inProgress.Load() < crowdedNode {
		return false
	}
	saturated, sendsMany := s.saturated(), s.sendsMany(t)
	return saturated && (isLarge || sendsMany && t.inProgress > 0)
}

func (s *saturation) sendsMany(t *throttle) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.longFor == 0 || s.sentByAll == sharesSample {
		s.sent, s.sentByAll = nil, 0
		return false
	} else if s.sent == nil {
		s.sent = map[*throttle]int{}
	}
	s.sent[t]++
	s.sentByAll++
	return s.sentByAll >= manyRequests && s.sent[t]*len(s.sent) >= s.sentByAll
}

// saturated counts a request, and takes a sample if one is due.
// It needs no timer, since it matters only while requests keep arriving.
func (s *saturation) saturated() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.arrivals++
	if elapsed := time.Since(s.sampled); elapsed >= sampleInterval && s.runQueue != nil {
		isFlood := elapsed < min(time.Duration(s.arrivals)*floodGap, saturatedAfter)
		s.sampled, s.arrivals = time.Now(), 0
		if isFlood && s.runQueue() >= longRunQueue {
			// The queue is always long when the host gives the processor back, so that time counts for little.
			s.longFor = min(s.longFor+min(elapsed, 2*sampleInterval), saturatedAfter)
		} else {
			s.longFor = max(s.longFor-elapsed, 0)
		}
	}
	return s.longFor == saturatedAfter
}

// Overloaded returns the services of which this gateway has lately found an overload that no member sees.
func (g *Gateway) Overloaded() map[string]bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	services := map[string]bool{}
	for name, s := range g.services {
		for _, t := range s.throttles() {
			t.mu.Lock()
			if time.Since(t.saturatedAt) < liftAfter {
				services[id.ParentOf(name)] = true
			}
			t.mu.Unlock()
		}
	}
	return services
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
