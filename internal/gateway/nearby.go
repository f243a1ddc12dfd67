package gateway

import (
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// minSaving is how much nearer than the primary a member must be to be tried.
	minSaving = time.Millisecond
	// minAvoid and maxAvoid bound how long a member is spared the reads that it
	// has refused. A copy that is behind or starting soon catches up; a witness never answers.
	minAvoid = 100 * time.Millisecond
	maxAvoid = 4 * time.Second
	// never is longer than any round trip.
	never = time.Duration(1 << 62)
)

// detour remembers that a member let a nearby read down, so that others do not
// pay for the same trip. One read at a time goes to see whether that has changed.
type detour struct {
	avoid time.Duration // zero if the member is in good standing
	tried time.Time
	// If behind is set, the member can still answer reads up to reached.
	behind  bool
	reached id.Version
}

func (d *detour) appliesTo(need consistency.Need) bool {
	return d.avoid > 0 && (!d.behind || !need.MetBy(d.reached, consistency.Unconfirmed))
}

func (d *detour) failed(refusal *exchange.Refused) {
	if refusal.Code == exchange.Overloaded {
		return // Sending all its reads elsewhere would only move the overload, and leave it idle.
	}
	d.behind, d.reached = refusal.Code == exchange.Behind, refusal.Version
	d.tried = time.Now()
	if d.behind || refusal.Code == exchange.Starting {
		d.avoid = minAvoid
	} else {
		d.avoid = min(max(2*d.avoid, minAvoid), maxAvoid)
	}
}

func (d *detour) succeeded(need consistency.Need) {
	if d.appliesTo(need) {
		*d = detour{}
	}
}

// pickNearby returns the nearest member that is expected to answer a read sooner
// than the primary would, with its queue. The caller holds r.mu.
func (r *route) pickNearby(c choice, primaryWorks bool) (target, bool) {
	// With no primary to turn to, any member is worth a try, and often.
	toPrimary, avoidAtMost := never, minAvoid
	if primaryWorks {
		toPrimary, avoidAtMost = r.peers.RTT(r.primary), maxAvoid
	}
	var best id.Node
	bestRTT, saving := never, time.Duration(0)
	for node, m := range r.members {
		avoided := m.detour.appliesTo(c.need) && time.Since(m.detour.tried) < min(m.detour.avoid, avoidAtMost)
		// A read with an allowance may succeed where those that could not wait so long were refused.
		if primaryWorks && node == r.primary || avoided && (!m.detour.behind || c.allowance <= toPrimary) {
			continue
		}
		rtt, viaPrimary := r.peers.RTT(node), toPrimary+r.extraQueueing(m)
		if rtt < min(bestRTT, viaPrimary-minSaving) && c.allows(node) && r.peers.Alive(node) {
			best, bestRTT, saving = node, rtt, viaPrimary-rtt
		}
	}
	if best == "" {
		return target{}, false
	}
	if d := &r.members[best].detour; d.appliesTo(c.need) {
		d.tried = time.Now()
	}
	return target{node: best, nearby: true, maxWait: max(min(saving, holdFor), c.allowance)}, true
}
