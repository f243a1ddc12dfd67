package mover

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// wantedVoters returns who should vote: 2f+1 nodes, if there are sites enough.
func (g Group) wantedVoters() []Node {
	transferee, arranging := g.arranging()
	leader, _ := g.node(g.Primary)
	rtt := fromPrimary
	if arranging {
		leader, rtt, g.Nodes = transferee, fromTransferee, g.nearestFirst(fromTransferee)
	}
	var wanted []Node
	take := func(limit int, fits func(Node) bool) {
		for _, n := range g.Nodes {
			if len(wanted) < limit && fits(n) && !slices.ContainsFunc(wanted, n.sharesSite) {
				wanted = append(wanted, n)
			}
		}
	}
	fit := func(n Node) bool {
		return !n.Draining && (n.Down == 0 || n.Down < g.patience(n)) && !g.yieldsVote(n, leader, rtt)
	}
	take(1, func(n Node) bool { return n.Name == g.Primary })
	take(2, func(n Node) bool { return arranging && n.Name == transferee.Name })
	// A voter that still lacks its copy takes no vote from one that has it.
	short := g.count(func(n Node) bool { return n.Voter && n.readyCopy() && !g.leaving(n) }) <= g.F
	take(g.F+1, func(n Node) bool { return fit(n) && n.Full && !g.leaving(n) && (n.HasCopy || n.Voter && short) })
	// A site whose node is to hold a copy votes through that node, when it is ready.
	// Until then a witness beside it stands in, if the group has all its voters.
	mayVoteNow := func(n Node) bool { return n.Voter || !n.Full || n.HasCopy || g.count(Node.isVoter) < 2*g.F+1 }
	mayVote := func(n Node) bool {
		votesForSite := func(o Node) bool { return o.sharesSite(n) && o.Full && fit(o) && mayVoteNow(o) }
		return fit(n) && mayVoteNow(n) && (n.Voter || n.Full || g.count(votesForSite) == 0)
	}
	// A repair goes on with the witness that it has begun with, even if another site now seems much nearer.
	if !arranging && g.count(Node.liveVoter) <= 2*g.F && slices.ContainsFunc(g.Nodes, func(n Node) bool { return n.newWitness() && mayVote(n) }) {
		take(2*g.F+1, func(n Node) bool { return n.Member && mayVote(n) })
	}
	take(2*g.F+1, func(n Node) bool {
		return mayVote(n) && !slices.ContainsFunc(wanted, func(o Node) bool { return g.apart(n, o) })
	})
	take(2*g.F+1, mayVote)
	// With nobody to replace it, a voter that is being drained keeps its place. So does a lost one, which may yet return.
	take(2*g.F+1, Node.liveVoter)
	take(2*g.F+1, Node.isVoter)
	return wanted
}

// patience is how long a node may be down and still be wanted as a voter.
func (g Group) patience(n Node) time.Duration {
	asNear := func(o Node) bool { return o.Voter && o.Down == 0 && !MuchFarther(o.RTT, n.RTT) }
	spare := func(o Node) bool {
		return o.Member && !o.Voter && o.promotable() && !o.Draining && !g.hasVoterAt(o.Site)
	}
	switch {
	case n.Voter && (g.count(asNear) <= g.F || g.count(spare) > 0 || g.count(Node.isVoter) > 2*g.F+1): // or its replacement votes already
		return ReplaceNearVoterAfter
	case n.Voter:
		return ReplaceVoterAfter
	case n.Full && !n.Joining: // or a lost primary would get its site's place back as soon as it had lost its vote
		return ReplaceNearVoterAfter
	case n.Member:
		return ReplaceLearnerAfter // it counts as down until its first answer
	}
	return 0
}

func (g Group) hasVoterAt(site id.Site) bool {
	return g.count(func(n Node) bool { return n.Voter && n.Down == 0 && n.Site == site }) > 0
}

// voterBeside returns another voter at n's site. With f = 0 there is no harm in one, and it returns none.
func (g Group) voterBeside(n Node) (Node, bool) {
	return g.first(func(o Node) bool { return g.F > 0 && o.Voter && o.sharesSite(n) && o.Name != n.Name })
}

// mustVote reports whether the group would put off taking a voter's vote away. See [Node.Unrecorded].
func (g Group) mustVote(n Node) bool {
	return g.count(func(o Node) bool { return o.Voter && !o.Unrecorded && o.Name != n.Name }) <= g.F
}

// wouldCrowd reports whether giving n a vote would leave two at its site until the catalog has caught up.
func (g Group) wouldCrowd(n Node) bool {
	neighbour, shared := g.voterBeside(n)
	return !n.Voter && shared && g.mustVote(neighbour)
}

// wouldStretchQuorum reports whether giving n a vote would make every commit wait for a far voter until the catalog
// has caught up, though the group is sound as it is. With a voter too many, a quorum needs one more.
func (g Group) wouldStretchQuorum(n Node, wanted []Node) bool {
	out, found := g.worstVoter(wanted)
	_, arranging := g.arranging()
	optional := found && !out.Draining && !arranging && g.Redundant() && len(g.Broken) == 0
	return optional && g.mustVote(out) && MuchFarther(min(n.RTT, out.RTT), g.QuorumTrip())
}

// giveWayTo takes the vote from the other voter at n's site, if n should lose its own and cannot. A primary must first hand over.
func (g Group) giveWayTo(n Node) (Step, bool) {
	other, shared := g.voterBeside(n)
	if !shared || !g.mustVote(n) || g.mustVote(other) {
		return Step{}, false
	}
	reason := fmt.Sprintf("%s shares a site with %s, which must vote until the catalog has recorded the other voters", other.Name, n.Name)
	if other.Name != g.Primary {
		return Step{Action: Demote, Node: other, Reason: reason}, true
	}
	next, found := g.first(func(o Node) bool { return o.Voter && !o.sharesSite(n) && g.reliable(o) && !o.RefusesWrites })
	mayLeave := g.CatalogDown && g.Plan == Plan{} && !g.Undrainable
	return Step{Action: HandOver, Node: next, Reason: reason}, found && mayLeave
}

func (g Group) handOver(wanted []Node) (Step, bool) {
	transferee, ready := g.Transferee()
	_, arranging := g.arranging()
	voters, missing := g.count(Node.isVoter), slices.DeleteFunc(slices.Clone(wanted), Node.isVoter)
	step := Step{Action: HandOver, Node: transferee, Reason: fmt.Sprintf("%s is giving up its copy", g.Primary)}
	if transferee.Name == g.Plan.Primary {
		step.Reason = cmp.Or(g.Plan.Reason, "an operator asked for the move")
	} else if self, _ := g.node(g.Primary); self.Unfit != "" {
		step.Reason = self.unfitness()
	}
	neighbour, shared := g.voterBeside(transferee)
	switch out, spare := g.worstVoter(wanted); {
	case !ready || g.TransfereeCold || g.wouldCrowd(transferee):
		return Step{}, false
	case arranging && spare && voters == 2*g.F+1 && len(missing) == 1 && missing[0].promotable():
		if g.wouldCrowd(missing[0]) {
			return Step{}, false
		}
		if missing[0].BehindFloor || !g.CatalogDown && g.count(func(n Node) bool { return contains(wanted, n) && !n.Unrecorded }) <= g.F {
			// The group would not finish the swap, and the new primary's commits would need a distant voter.
			return Step{Action: Wait}, true
		}
		step.In, step.Out = missing[0].Name, out.Name
	case arranging && (len(missing) > 0 || voters > 2*g.F+1):
		return Step{}, false
	case !transferee.Voter && shared && voters == 2*g.F+1 && g.count(func(n Node) bool { return n.Returning }) == 0:
		// A handover may wait for minutes, so the vote passes with it. If the neighbour is this primary, the next takes its vote.
		step.In, step.Out = transferee.Name, neighbour.Name
		return step, !transferee.BehindFloor
	case !transferee.Voter:
		return Step{Action: Promote, Node: transferee, Reason: "it is to become the primary"}, voters <= 2*g.F+1
	}
	return step, true
}

func (g Group) changeVoters(wanted []Node) (Step, bool) {
	voters := g.count(Node.isVoter)
	if voters > 2*g.F+1 {
		n, ok := g.worstVoter(wanted)
		if step, back := g.giveWayTo(n); ok && back {
			return step, true
		}
		// A voter that has only just gone down may be the one to go, which is known in a second.
		others := g.sites(func(o Node) bool { return o.liveVoter() && o.Name != n.Name })
		ok = ok && len(others) >= min(len(g.sites(Node.liveVoter)), 2*g.F+1)
		return Step{Action: Demote, Node: n, Reason: "another votes in its place"}, ok
	}
	// No vote moves until the handover can follow at once, since the group is in an odd shape meanwhile. But a lost voter is replaced.
	_, arranging := g.arranging()
	early := arranging && g.count(Node.liveVoter) > 2*g.F &&
		(g.TransfereeCold || slices.ContainsFunc(wanted, func(n Node) bool { return !n.Voter && !n.current() }))
	for _, n := range wanted {
		due := !early && !n.Voter && n.promotable() && !g.failed(Promote, n)
		if due && !g.wouldCrowd(n) && !g.wouldStretchQuorum(n, wanted) {
			return Step{Action: Promote, Node: n, Reason: "it has caught up"}, true
		}
	}
	// A new group's nearest sites get the copies, which addCopies is about to make.
	if _, short := g.repairCopy(); short && g.count(func(n Node) bool { return n.Member && n.Down > 0 }) == 0 {
		return Step{}, false
	}
	for _, n := range wanted {
		if !n.Member && !g.failed(AddWitness, n) {
			return Step{Action: AddWitness, Node: n, Reason: g.whyVoter(wanted)}, true
		}
	}
	return Step{}, false
}

// worstVoter returns the voter to give up when there is one too many. Two at one
// site must not both stay, and otherwise one that is down goes first.
func (g Group) worstVoter(wanted []Node) (Node, bool) {
	spare := func(n Node) bool { return n.Voter && !contains(wanted, n) }
	shares := func(n Node) bool { return g.count(func(o Node) bool { return o.Voter && o.sharesSite(n) }) > 1 }
	for _, worse := range []func(Node) bool{
		func(n Node) bool { return shares(n) && n.Down > 0 },
		shares,
		func(n Node) bool { return n.Down > 0 },
		func(Node) bool { return true },
	} {
		for _, n := range slices.Backward(g.Nodes) {
			if spare(n) && worse(n) {
				return n, true
			}
		}
	}
	return Node{}, false
}

func (g Group) whyVoter(wanted []Node) string {
	old, ok := g.worstVoter(wanted)
	switch {
	case !ok:
		return fmt.Sprintf("the group needs %d voters", 2*g.F+1)
	case old.Down > 0:
		return fmt.Sprintf("%s has been unreachable for %v", old.Name, old.Down.Round(time.Second))
	case old.Unfit != "":
		return old.unfitness()
	case old.Draining:
		return fmt.Sprintf("%s is being drained", old.Name)
	case old.Health.Limps() || g.outdone(old):
		return fmt.Sprintf("%s is slowed by its host or its links", old.Name)
	}
	if i := slices.IndexFunc(wanted, func(n Node) bool { return g.apart(n, old) }); i >= 0 {
		return fmt.Sprintf("the link between %s and %s is broken", wanted[i].Name, old.Name)
	}
	if transferee, arranging := g.arranging(); arranging {
		return fmt.Sprintf("it is nearer than %s to %s, which is to become the primary", old.Name, transferee.Name)
	}
	return fmt.Sprintf("it is nearer to the primary than %s", old.Name)
}
