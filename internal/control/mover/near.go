package mover

// A primary without a near voter makes every commit, and every linearizable read, wait for a far one.

import (
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// commitTrip returns a leader's round trip to its quorum, if the nodes that fit were its voters.
func (g Group) commitTrip(leader Node, rtt func(Node) time.Duration, fits func(Node) bool) time.Duration {
	bySite := map[id.Site]time.Duration{}
	for _, n := range g.Nodes {
		if reachable := n.Down == 0 || n.Joining; reachable && !n.sharesSite(leader) && fits(n) {
			bySite[n.Site] = rtt(n)
		}
	}
	trips := slices.Sorted(maps.Values(bySite))
	if g.F == 0 || len(trips) == 0 {
		return 0
	}
	return trips[min(g.F, len(trips))-1]
}

// wouldCommitFar reports whether the transferee's quorum is much farther with some voters than with the others too.
func (g Group) wouldCommitFar(voters, others func(Node) bool) bool {
	transferee, ready := g.Transferee()
	either := func(n Node) bool { return voters(n) || others(n) }
	trip := func(fits func(Node) bool) time.Duration { return g.commitTrip(transferee, fromTransferee, fits) }
	return ready && MuchFarther(trip(voters), trip(either))
}

// MuchFarther reports whether a quorum at one round trip is too far for a primary that could have it at another.
func MuchFarther(trip, than time.Duration) bool { return trip > 2*than+nearRTT }

// MayStay reports whether the primary can go on where it is, so that a handover can wait for a good moment.
func (g Group) MayStay() bool {
	self, _ := g.node(g.Primary)
	return !self.Draining && !g.RefusesWrites
}

// AwaitsNearVoter reports whether a handover waits for a copy in transit, because
// no other node near the transferee can vote, and that one cannot until its copy is whole.
func (g Group) AwaitsNearVoter() bool {
	if _, arranging := g.arranging(); !arranging || !g.MayStay() {
		return false
	}
	wanted := g.wantedVoters()
	arriving := func(n Node) bool { return g.staying(n) && !n.HasCopy }
	return g.wouldCommitFar(func(n Node) bool { return contains(wanted, n) }, arriving)
}

// missedNearVoter reports whether the planner's move has not got, in time, the near voter on which its gain rests.
func (g Group) missedNearVoter() bool {
	optional := g.Plan.Reason != "" && g.MayStay() && !g.CatalogDown
	couldVote := func(n Node) bool { return !n.Draining && (!n.Full || n.HasCopy) }
	return optional && g.TransfereeWaited >= ArrangeFor && g.wouldCommitFar(Node.isVoter, couldVote)
}
