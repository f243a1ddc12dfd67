package group

// These are a member's part in the confirmation of a read by its gateway: see package endorse.

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/endorse"
)

// Endorsement says whom this member follows. Whoever keeps a copy must renew it before sending the [Group.Outbox].
func (g *Group) Endorsement() endorse.Endorsement {
	if g.err != nil || g.self == 0 || g.leader.id == 0 {
		return endorse.Endorsement{}
	}
	history := uint64(g.configuration.Restarts.Latest().Digest())
	return endorse.Endorsement{
		Of: endorse.Lead{History: history, Term: g.term, Leader: g.leader.id},
		By: endorse.Voter{ID: g.self, Node: g.options.Self},
	}
}

// Promise returns an endorsement that lasts for [endorse.PromiseDuration], or none unless this member follows lead.
func (g *Group) Promise(now time.Duration, lead endorse.Lead) endorse.Endorsement {
	e := g.Endorsement()
	if e.Of != lead || lead.Term == 0 {
		return endorse.Endorsement{}
	}
	g.promiseLeader(now)
	return e
}

// Claim is nil unless this member leads and has committed in its term. Until then it may not know all that is
// committed, nor who the voters are.
func (g *Group) Claim() *endorse.Claim {
	if g.err != nil || !g.established() {
		return nil
	}
	claim := &endorse.Claim{Lead: g.Endorsement().Of}
	for _, r := range append([]*Configuration{g.configuration}, g.pending...) {
		voters, trips := make([]endorse.Voter, 0, len(r.Members)), make([]time.Duration, 0, 8)
		for i := range r.Members {
			m := &r.Members[i]
			if !m.Voter {
				continue
			}
			if voters = append(voters, endorse.Voter{ID: m.ID, Node: m.Node}); g.live(m) {
				trips = append(trips, g.options.Peers.RTT(m.Node))
			}
		}
		claim.Configurations = append(claim.Configurations, voters)
		slices.Sort(trips)
		if len(trips) > 0 {
			claim.QuorumTrip = max(claim.QuorumTrip, trips[min(r.quorum(), len(trips))-1])
		}
	}
	return claim
}
