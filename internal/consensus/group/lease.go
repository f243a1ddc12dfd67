package group

import (
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// promiseDuration is below the time in which a lost node is noticed, so that
	// a lease does not lengthen a failover.
	promiseDuration = 500 * time.Millisecond
	// leaseDuration allows two clocks' rates to differ by 4%.
	leaseDuration = 480 * time.Millisecond
	// renewInterval leaves no gap between leases up to a round trip of 360 ms.
	renewInterval = leaseDuration / 4

	longAgo = time.Duration(math.MinInt64 / 2)
)

// Lease is what a leader knows of its right to answer reads (I9). The zero Lease
// confirms nothing.
type Lease struct {
	Term id.Term // zero unless this member leads
	// Asked is the latest time after which a quorum was still in Term.
	Asked time.Duration
	// Until is the time before which no other member can be elected.
	Until time.Duration
	// RenewAt is the time from which a read should call [Group.WantLease].
	RenewAt time.Duration
}

// Confirms reports, at time now, whether this member has been the one leader at
// some moment since the given one.
func (l Lease) Confirms(term id.Term, since, now time.Duration) bool {
	return l.Term == term && term != 0 && (now < l.Until || l.Asked > since)
}

// promise is a member's word that it will neither vote nor stand.
type promise struct {
	to    id.Member // zero if an earlier run may have given it
	term  id.Term
	until time.Duration
}

type leaseState struct {
	wanted, asked time.Duration
	waiting       bool // a read that came at wanted is not confirmed yet
}

// Lease returns the present lease.
func (g *Group) Lease() Lease {
	if g.err != nil || g.lead == nil {
		return Lease{}
	}
	l := Lease{Term: g.term, Asked: longAgo, Until: longAgo, RenewAt: g.lead.lease.asked + renewInterval}
	if !g.established() {
		return l
	}
	l.Asked = g.grantedBy(g.configuration)
	for _, r := range g.pending {
		l.Asked = min(l.Asked, g.grantedBy(r))
	}
	l.Until = l.Asked + leaseDuration
	return l
}

// grantedBy returns the latest ask that a quorum of a configuration has granted.
func (g *Group) grantedBy(r *Configuration) time.Duration {
	grants := make([]time.Duration, 0, 8)
	for _, m := range r.Members {
		if m.Voter {
			grants = append(grants, g.lead.followers[m.ID].granted)
		}
	}
	slices.Sort(grants)
	return grants[len(grants)-r.quorum()]
}

// WantLease tells the Group that a read needs confirming. It asks for leases
// until one confirms that read, and then stops.
func (g *Group) WantLease(now time.Duration) {
	g.run(now, func() {
		if g.lead != nil {
			g.lead.lease.wanted, g.lead.lease.waiting = now, true
		}
	})
}

func (g *Group) advanceLease() {
	s := &g.lead.lease
	if s.waiting && s.asked >= s.wanted && g.Lease().Confirms(g.term, s.wanted, g.now) {
		s.waiting = false
	}
	if !s.waiting || !g.due(s.asked+renewInterval) {
		return
	}
	s.asked = g.now
	g.lead.followers[g.self].granted = g.now
	for i := range g.configuration.Members {
		m := &g.configuration.Members[i]
		// One that is about to vote must have granted before its promotion.
		votes := m.Voter || slices.ContainsFunc(g.pending, func(r *Configuration) bool { return r.isVoter(m.ID) })
		if votes && m.ID != g.self && g.live(m) {
			g.send(m.contact(), &leaseAsk{g.now})
		}
	}
	g.due(s.asked + renewInterval)
}

func (g *Group) onLeaseAsk(ask *leaseAsk) {
	if g.leader == g.sender {
		g.promise = promise{to: g.sender.id, term: g.term, until: g.now + promiseDuration}
		g.send(g.sender, &leaseGrant{ask.at})
	}
}

func (g *Group) onLeaseGrant(grant *leaseGrant) {
	if g.lead == nil || grant.at > g.lead.lease.asked {
		return
	}
	if f := g.lead.followers[g.sender.id]; f != nil {
		f.granted = max(f.granted, grant.at)
	}
}
