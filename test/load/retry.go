package load

import (
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	firstBackoff = 20 * time.Millisecond
	maxBackoff   = 250 * time.Millisecond
)

// pursue makes attempts at q until it has a final answer, it may not be sent
// again, or the client's patience runs out. It returns the last outcome.
//
// Clients back off by their own rule: Retry-After counts whole seconds, which
// would hide how soon a service recovers.
func (r *Run) pursue(c *client, q *request, twin bool) outcome {
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		if twin {
			r.sendTwin(*q)
			twin = false
		}
		o := r.attemptAs(c, q, r.route(q.home))
		if q.body != nil && q.key == "" && o.Status == http.StatusGatewayTimeout {
			q.key = o.namedKey
		}
		if !mayRetry(q, &o) || o.Done-q.due > r.config.Patience || !pause(r.ctx, backoff/2+rand.N(backoff)) {
			return o
		}
	}
}

func mayRetry(q *request, o *outcome) bool {
	repeatable := q.body == nil || q.key != ""
	switch {
	case o.Fate == NotSent, o.Code != "" && o.Status == http.StatusServiceUnavailable:
		return true
	case o.Fate == Lost, o.Code != "" && o.Status == http.StatusGatewayTimeout:
		return repeatable
	}
	return false
}

// route prefers a healthy gateway at home, and then a healthy one anywhere.
func (r *Run) route(home *site) *gateway {
	if g := anyHealthy(home.gateways); g != nil {
		return g
	}
	if g := anyHealthy(r.gateways); g != nil {
		return g
	}
	return anyOf(home.gateways)
}

// attemptAs makes and records one attempt within c's session.
func (r *Run) attemptAs(c *client, q *request, g *gateway) outcome {
	header := http.Header{}
	c.present(header)
	o := r.attempt(q, g, header)
	o.Client, o.Traits = c.id, o.Traits|InSession
	c.adopt(o.header)
	r.keep(o.Attempt)
	return o
}

// attemptAlone makes and records one attempt that belongs to no session and that nobody waits for.
func (r *Run) attemptAlone(q request, g *gateway, header http.Header) {
	q.timed = false
	r.keep(r.attempt(&q, g, header).Attempt)
}

func (r *Run) sendTwin(q request) {
	r.requests.Go(func() { r.attemptAlone(q, anyOf(r.gateways), http.Header{}) })
}

func (r *Run) keep(a Attempt) {
	r.recorder.add(a)
	if a.Succeeded() && a.Traits.Has(InSession) {
		if a.Kind == Write {
			r.writes.Add(1)
		} else {
			r.reads.Add(1)
		}
	}
	for seen := r.newest.Load(); a.Ticket > seen && !r.newest.CompareAndSwap(seen, a.Ticket); {
		seen = r.newest.Load()
	}
}
