package load

import (
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"
)

// A retryPolicy is how a client behaves when a request is slow or fails.
type retryPolicy struct {
	firstBackoff, maxBackoff time.Duration
	// An attempt that can be repeated is abandoned at some time between these two, if they are set.
	minTimeout, maxTimeout time.Duration
	// The probabilities that a retry goes to any site, and that a request's client obeys Retry-After.
	changesSite, obeysRetryAfter float64
}

var (
	// Patient clients ignore Retry-After, which counts whole seconds and would hide how soon a service recovers.
	patient   = retryPolicy{firstBackoff: 20 * time.Millisecond, maxBackoff: 250 * time.Millisecond}
	impatient = retryPolicy{
		firstBackoff: 50 * time.Millisecond, maxBackoff: time.Second,
		minTimeout: 300 * time.Millisecond, maxTimeout: 3 * time.Second,
		changesSite: 0.4, obeysRetryAfter: 0.7,
	}
)

// drawTimeout is uniform in the logarithm, so an impatient client's median is about a second.
func (p retryPolicy) drawTimeout() time.Duration {
	if p.minTimeout == 0 {
		return 0
	}
	return time.Duration(float64(p.minTimeout) * math.Pow(float64(p.maxTimeout)/float64(p.minTimeout), rand.Float64()))
}

// pursue makes attempts at q until it has a final answer, it may not be sent
// again, or the client's patience runs out. It returns the last outcome.
func (r *Run) pursue(c *client, q *request, twin bool) outcome {
	policy := patient
	if r.config.Impatient && q.timed {
		policy = impatient
	}
	defer func() { q.timeout = 0 }()
	at, obedient := q.home, rand.Float64() < policy.obeysRetryAfter
	for backoff := policy.firstBackoff; ; backoff = min(2*backoff, policy.maxBackoff) {
		if twin {
			r.sendTwin(*q)
			twin = false
		}
		if q.repeatable() {
			q.timeout = policy.drawTimeout()
		}
		o := r.attemptAs(c, q, r.route(at))
		if q.body != nil && q.key == "" && o.Status == http.StatusGatewayTimeout {
			q.key = o.namedKey
		}
		delay := backoff/2 + rand.N(backoff)
		if seconds, err := strconv.Atoi(o.header.Get("Retry-After")); err == nil && obedient {
			delay = max(delay, time.Duration(seconds)*time.Second)
		}
		givesUp := o.Done-q.due > r.config.Patience || r.config.Impatient && o.Done+delay-q.due > r.config.Patience
		if !mayRetry(q, &o) || givesUp || !pause(r.ctx, delay) {
			return o
		}
		if at = q.home; rand.Float64() < policy.changesSite {
			at = anyOf(r.sites)
		}
	}
}

func (q *request) repeatable() bool { return q.body == nil || q.key != "" }

func mayRetry(q *request, o *outcome) bool {
	switch {
	case o.Fate == NotSent, o.Code != "" && o.Status == http.StatusServiceUnavailable:
		return true
	case o.Fate == Lost, o.Code != "" && o.Status == http.StatusGatewayTimeout:
		return q.repeatable()
	}
	return false
}

// route prefers a healthy gateway at home, and then a healthy one anywhere.
// If the generator has stood still, it waits until that gateway has been probed again. The wait is the request's.
func (r *Run) route(home *site) *gateway {
	for {
		g := r.choose(home)
		if r.config.Bare || !g.probedBefore(r.pulse.beat()) && (g.isHealthy() || anyHealthy(r.gateways) == nil) {
			return g
		}
		if !pause(r.ctx, pulseInterval) {
			return g
		}
	}
}

func (r *Run) choose(home *site) *gateway {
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
		switch a.Kind {
		case Write:
			r.writes.Add(1)
		case Read:
			r.reads.Add(1)
		}
	}
	r.saw(a.Ticket)
}

func (r *Run) saw(ticket int64) {
	for seen := r.newest.Load(); ticket > seen && !r.newest.CompareAndSwap(seen, ticket); {
		seen = r.newest.Load()
	}
}
