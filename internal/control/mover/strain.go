package mover

// A host that starves a node does so for seconds or minutes. No remedy is free. While a vote passes within a site,
// the group cannot lose that site, and while a copy has lent its vote, a failover goes far. A move stops writes,
// and a copy may take longer than the trouble lasts.

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/limp"
)

// calmerThan reports whether n should be preferred to other, which is at the same site.
// It takes a wide gap to bring in a new member, and a narrow one to keep it, so that noise moves no vote to and fro.
// A vote passes so quickly that it follows the present strain. Only a choice between non-members heeds the forecast.
func (n Node) calmerThan(other Node) bool {
	const narrow, wide = 0.05, 0.15
	if !other.Member && !n.Member {
		return n.Health.Risk()+narrow <= other.Health.Risk()
	}
	if !other.Member || n.Voter || n.newWitness() {
		return n.Health.Peak+narrow <= other.Health.Peak
	}
	return 1.25*n.Health.Peak+wide <= other.Health.Peak
}

// outdone reports whether a calmer node at n's site could take its part.
func (g Group) outdone(n Node) bool {
	return n.Health.Risk() > 0 && slices.ContainsFunc(g.Nodes, func(o Node) bool {
		if !o.sharesSite(n) || !o.calmerThan(n) {
			return false
		}
		broken := slices.ContainsFunc(g.Broken, func(l Link) bool { return l.From == o.Name || l.To == o.Name })
		awaitsCopy := o.Full && !o.HasCopy && !o.Voter
		return o.mayBeAskedFor() && !broken && !awaitsCopy
	})
}

// tooStrainedToVote asks for less once a neighbour has joined to take the vote, so that it does not go to and fro.
// It goes by the peak, which two bad seconds raise. See journal/bad-seconds.md.
func (g Group) tooStrainedToVote(n Node) bool {
	const lendsFrom, recoveredBelow = 0.4, 0.25
	standsIn := func(o Node) bool { return o.Member && o.sharesSite(n) && o.Name != n.Name }
	return n.Health.Peak >= lendsFrom || n.Health.Peak >= recoveredBelow && slices.ContainsFunc(g.Nodes, standsIn)
}

// yieldsVote reports whether n leaves its site's vote to a calmer node, because every commit of leader's waits for
// that site. A copy does so only if f+1 others can vote, so that a failover still finds one.
func (g Group) yieldsVote(n, leader Node, rtt func(Node) time.Duration) bool {
	holdsUpCommits := func(m Node) bool {
		asNear := func(o Node) bool {
			return o.mayBeAskedFor() && !o.sharesSite(m) && !o.sharesSite(leader) && rtt(o) <= rtt(m)+nearRTT
		}
		worthIt := m.Member && (g.Busy || !m.Voter) && g.tooStrainedToVote(m)
		return worthIt && !m.sharesSite(leader) && g.outdone(m) && len(g.sites(asNear)) < g.F
	}
	keepsVoting := func(o Node) bool { return g.reliable(o) && !holdsUpCommits(o) }
	return holdsUpCommits(n) && (!n.HasCopy || g.sparable(n, keepsVoting))
}

// IsRefuge reports whether the primary ails, and would do so much better at n that a move pays.
// The clients are taken to be near the primary.
func (g Group) IsRefuge(n Node) bool {
	self, _ := g.node(g.Primary)
	if sound := !n.Health.Ails() && n.Down == 0 && !g.leaving(n); !sound || !self.Health.Ails() {
		return false
	}
	// An estimate is the most to expect, so it must be a multiple of the round trip.
	const margin = 3
	here, there := limp.PrimaryDelay(self.Health.Strain), limp.PrimaryDelay(n.Health.Risk())
	needsNoProof := self.Health.Crippled() && here-there > margin*n.RTT
	return needsNoProof || g.Toll.PaysForFlight(there+n.RTT)
}

// QuorumTrip returns the round trip for which the primary's commits wait.
func (g Group) QuorumTrip() time.Duration {
	self, _ := g.node(g.Primary)
	return g.commitTrip(self, fromPrimary, Node.isVoter)
}

// WhyFlee is the reason for a move to a refuge.
func (g Group) WhyFlee() string {
	self, _ := g.node(g.Primary)
	return fmt.Sprintf("%s limps, because %s", self.Name, self.Health.Why)
}

// Superseded reports whether n's copy limps, and a sound one at its site is ready to do its work.
func (g Group) Superseded(n Node) bool {
	return n.Health.Limps() && slices.ContainsFunc(g.Nodes, func(o Node) bool {
		return o.sharesSite(n) && g.reliable(o) && !o.Health.Limps()
	})
}

// RepairWouldRelieve reports whether, if n's copy were to leave, a repair would first make a sound one about as near.
func (g Group) RepairWouldRelieve(n Node) bool {
	g.Nodes = slices.DeleteFunc(g.nearestFirst(fromPrimary), func(o Node) bool { return o.Name == n.Name })
	to, repairs := g.repairCopy()
	return repairs && !to.Health.Limps() && (to.RTT-n.RTT).Abs() < n.Health.Drag()
}
