package group

// A quorum spans f+1 sites only if each voter is where the configuration has it. The catalog checks a node's change
// of site, but one that has been rebuilt may know nothing of the node. So a member also checks for itself, whenever it needs its vote back.

import (
	"fmt"
	"slices"
)

// hasMoved reports whether the configuration has this node at another site than its own.
func (g *Group) hasMoved() bool {
	m := g.configuration.On(g.options.Self)
	return m != nil && g.options.Site != "" && m.Site != g.options.Site
}

// awaitsRelocation reports whether this member must pass for one that has neither caught up nor taken a checkpoint,
// so that it gets no vote and counts as no site's copy. A leader makes a [Relocate] only if no other member is at the new site.
func (g *Group) awaitsRelocation() bool {
	return g.hasMoved() && !g.configuration.On(g.options.Self).Voter
}

// leavesRecoveryToOthers reports whether this voter may not take its vote back in a recovery. It still answers the others'.
func (g *Group) leavesRecoveryToOthers() bool {
	if g.self != 0 || !g.hasMoved() {
		return false
	}
	another := func(m *Member) bool { return m.Node != g.options.Self }
	crowds := slices.ContainsFunc(g.configuration.Members, func(m Member) bool { return another(&m) && (m.Voter || m.Returning) && m.Site == g.options.Site })
	return crowds || g.lost && g.configuration.hasQuorum(another)
}

func (g *Group) describeMove() string {
	return fmt.Sprintf("it has no vote while it is at the site %s and the group has it at %s", g.options.Site, g.configuration.On(g.options.Self).Site)
}
