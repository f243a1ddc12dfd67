package gateway

// A read that waits at a slow member is also sent to another, and the first answer counts. Package balance says when.

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/readindex"
)

// hedging is what a read knows of its attempts at members that the balancer chose.
type hedging struct {
	underWay int
	// first is the attempt that a hedge would overtake.
	first target
	began time.Time
	// index is set while the primary is asked for the version that a linearizable read's hedge needs.
	index chan *readindex.Index
}

// noteAttempt is called as each attempt begins.
func (d *delivery) noteAttempt(t target) {
	if t.ticket.Valid() {
		d.hedging.underWay++
	}
	if !d.choice.hedge {
		d.hedging.first, d.hedging.began = t, d.lastStart
	}
}

// awaitsBalanced reports whether the read is under way at a member that the balancer chose, and that may yet answer it.
func (d *delivery) awaitsBalanced() bool {
	return d.hedging.underWay > 0 && !d.endless
}

// needsAnother reports whether such a read is due a hedge. It has one at a time.
func (d *delivery) needsAnother() bool {
	h := d.hedging
	if h.first.hedgeAfter == 0 || time.Since(h.began) < h.first.hedgeAfter {
		return false
	}
	return slices.Equal(d.choice.pending, []id.Node{h.first.node}) && d.route.shouldHedge(h.first)
}

// untilNextLook returns how long a request with attempts under way waits before it considers another.
func (d *delivery) untilNextLook() time.Duration {
	if !d.awaitsBalanced() && d.route.isHeldByPrimary(d.choice) {
		// There is nowhere else to go, and a crowd that looked often would take the CPU from the starts that it waits for.
		return min(max(time.Since(d.start)/4, watchInterval), recheckInterval)
	} else if !d.awaitsBalanced() {
		return watchInterval
	}
	// A read that is slow by itself, such as a long poll, looks less and less often.
	early := d.hedging.first.hedgeAfter - time.Since(d.hedging.began)
	return max(early, -early/4, watchInterval/2)
}

// hedgedInVain reports whether the first attempt has answered while a hedge was under way.
func (d *delivery) hedgedInVain(winner target) bool {
	return d.hedging.underWay > 1 && winner.node == d.hedging.first.node
}

func (r *route) shouldHedge(t target) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.balancer.ShouldHedge(r.now(), t.ticket)
}
