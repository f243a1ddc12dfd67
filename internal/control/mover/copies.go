package mover

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// repairCopy returns where to make a copy, if there are too few and it can be made.
func (g Group) repairCopy() (Node, bool) {
	if len(g.sites(g.staying)) > g.F {
		return Node{}, false
	}
	return g.vacancy()
}

// vacancy returns the nearest node that could take a copy, at a site that has none. One with broken links is the last choice.
func (g Group) vacancy() (Node, bool) {
	sites := g.sites(g.staying)
	vacant := func(n Node) bool { return n.Down == 0 && !n.Full && !g.leaving(n) && !sites[n.Site] }
	if len(g.Crowded) > 0 {
		hasFreeLink := func(n Node) bool { return vacant(n) && g.wellLinked(n) && !slices.Contains(g.Crowded, n.Name) }
		if n, found := g.first(hasFreeLink); found {
			return n, true
		}
	}
	if len(g.Broken) > 0 {
		if n, found := g.cheapest(func(n Node) bool { return vacant(n) && g.wellLinked(n) }); found {
			return n, true
		}
	}
	return g.cheapest(vacant)
}

// cheapest returns the first node that fits, unless that is so crowded that another is the better choice.
func (g Group) cheapest(fits func(Node) bool) (Node, bool) {
	best, found := g.first(fits)
	if !found || g.Crowding == nil || g.Crowding(best.Name) == 0 {
		return best, found
	}
	least := best.RTT + best.Health.Drag() + g.Crowding(best.Name)
	for _, n := range g.Nodes {
		if distance := n.RTT + n.Health.Drag(); distance < least && fits(n) && distance+g.Crowding(n.Name) < least {
			best, least = n, distance+g.Crowding(n.Name)
		}
	}
	return best, true
}

// CannotRepair reports whether the group has lost a copy that it needs, and no node can take another.
func (g Group) CannotRepair() bool {
	_, possible := g.repairCopy()
	return !possible && len(g.sites(func(n Node) bool { return g.staying(n) || n.HasCopy && n.Down == 0 })) <= g.F
}

// HasSitesEnough reports whether the nodes within reach are at as many sites as there should be voters.
func (g Group) HasSitesEnough(withinReach func(Node) bool) bool {
	return len(g.sites(func(n Node) bool { return withinReach(n) && (n.Voter || !n.Draining) })) > 2*g.F
}

// UseTightDisks counts the nodes where a copy barely fits as having room, if no other repair is possible.
func (g Group) UseTightDisks() {
	if g.CannotRepair() {
		for i, n := range g.Nodes {
			g.Nodes[i].NoRoom = n.NoRoom && !n.BarelyFits
		}
	}
}

func (g Group) staying(n Node) bool  { return n.Full && !g.leaving(n) }
func (g Group) reliable(n Node) bool { return n.readyCopy() && !g.leaving(n) }

// sites returns where the nodes that fit are. Copies are counted by site, as I7 counts them.
func (g Group) sites(fits func(Node) bool) map[id.Site]bool {
	sites := map[id.Site]bool{}
	for _, n := range g.Nodes {
		if fits(n) {
			sites[n.Site] = true
		}
	}
	return sites
}

// sparable reports whether f+1 sites have a copy that fits, even without n's.
func (g Group) sparable(n Node, fits func(Node) bool) bool {
	return len(g.sites(func(o Node) bool { return o.Name != n.Name && fits(o) })) > g.F
}

func (g Group) addCopies([]Node) (Step, bool) {
	// Only a second copy at some site can have taken the room for a repair, and it is shed afterwards.
	if target, needed := g.repairCopy(); needed {
		return Step{Action: AddCopy, Node: target, Reason: fmt.Sprintf("the group needs %d full copies", g.F+1)}, true
	}
	if self, _ := g.node(g.Primary); self.Draining && g.roomForCopy() && g.count(func(n Node) bool { return g.staying(n) && !n.RefusesWrites }) == 0 {
		if target, found := g.vacancy(); found {
			return Step{Action: AddCopy, Node: target, Reason: "the disks of all other copies are too full for a primary"}, true
		}
	}
	target, known := g.node(g.Plan.Add)
	step := Step{Action: AddCopy, Node: target, Reason: cmp.Or(g.Plan.Reason, "an operator asked for it")}
	return step, known && !target.Full && target.Down == 0 && g.roomForCopy() && g.Plan.Drop == ""
}

// roomForCopy does not let a copy that is lost or leaving hold up its own replacement.
func (g Group) roomForCopy() bool {
	return g.count(g.staying) < g.MaxCopies
}

// shed gives up the members and copies that are no longer needed.
func (g Group) shed(wanted []Node) (Step, bool) {
	for _, n := range g.Nodes {
		reason := g.whyShed(n, wanted)
		switch {
		case reason == "" || n.Name == g.Primary || n.HasCopy && !g.sparable(n, g.reliable):
		case g.failed(Remove, n) || g.failed(AddWitness, n):
		case !n.Voter:
			return Step{Action: Remove, Node: n, Reason: reason}, true
		case n.Full && contains(wanted, n):
			return Step{Action: AddWitness, Node: n, Reason: reason}, true
		}
	}
	return Step{}, false
}

func (g Group) whyShed(n Node, wanted []Node) string {
	switch {
	case !n.Member:
	case !n.Full && !contains(wanted, n) && !n.keepsCache():
		return "it is not needed as a witness"
	case !n.Full:
	case n.Unfit != "":
		return n.Unfit
	case n.Draining:
		return "it is being drained"
	case n.Name == g.Plan.Drop:
		return "its copy is no longer wanted"
	case n.NoRoom && !n.HasCopy:
		return "its disk has no room for a copy"
	case n.OutOfDisk && n.Down >= ReplaceVoterAfter && g.sparable(n, g.reliable):
		return "its disk is full" // It would never catch up, even with a state that has shrunk since.
	case n.Down >= ForgetCopyAfter, n.Down >= ReplaceCopyAfter && g.count(Node.isFull) > g.MaxCopies:
		return fmt.Sprintf("it has been unreachable for %v", n.Down.Round(time.Second))
	case (!n.Voter || g.lastOfVotingCopies(n)) && n.Name != g.Plan.Add && n.Name != g.Plan.Primary &&
		g.count(g.staying) > g.MaxCopies && g.sparable(n, g.staying):
		return fmt.Sprintf("the spec allows only %d full copies", g.MaxCopies)
	}
	return ""
}

// lastOfVotingCopies reports whether all the copies vote, and n's is the farthest that can be spared.
func (g Group) lastOfVotingCopies(n Node) bool {
	var last Node
	for _, o := range g.Nodes {
		if g.staying(o) && !o.Voter {
			return false
		}
		if g.staying(o) && o.Name != g.Primary && g.sparable(o, g.staying) {
			last = o
		}
	}
	return last.Name == n.Name
}
