package balance

import "time"

const (
	// hedgeDelay is how late a read must be before it is also sent elsewhere.
	hedgeDelay = 20 * time.Millisecond
	// slowWait is the expected wait from which a member counts as slow. Its reads are hedged, and it is sent no hedges.
	slowWait = 15 * time.Millisecond
	// A hedge that comes second was wasted. Beyond the first maxWasted, each must be paid for by readsPerWasted reads.
	maxWasted, readsPerWasted = 8, 20
)

// HedgeAfter returns how long after it was sent a read can first be worth a hedge.
func (t Ticket) HedgeAfter() time.Duration { return t.trip + appSpread*t.usual + hedgeDelay }

// ShouldHedge reports whether a read is late because its member is slow. One that is late while the member answers
// others promptly is a costly read, and would be as slow anywhere.
func (b *Balancer) ShouldHedge(now time.Duration, t Ticket) bool {
	c := &t.target.capacity
	memberIsSlow := max(c.queueWait(now), c.silence(now, t.trip, t.usual)) >= slowWait
	return t.lateness(now) >= hedgeDelay && memberIsSlow && b.wasted < maxWasted
}

// Finished counts a read that has been answered. hedgedInVain says that it was hedged, and its first attempt won.
func (b *Balancer) Finished(hedgedInVain bool) {
	b.wasted = max(b.wasted-1.0/readsPerWasted, 0)
	if hedgedInVain {
		b.wasted = min(b.wasted+1, 2*maxWasted)
	}
}
