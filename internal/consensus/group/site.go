package group

// A quorum spans f+1 sites only if each voter is where the configuration has it. The catalog checks a node's change
// of site, but one that has been rebuilt may know nothing of the node. So a member also checks for itself, whenever it needs its vote back.

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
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
	crowds := slices.ContainsFunc(g.configuration.Members, func(m Member) bool {
		return another(&m) && (m.Voter || m.Returning) && m.Site == g.options.Site && g.listedSite(&m) == m.Site
	})
	return crowds || g.lost && g.configuration.hasQuorum(another)
}

// listedSite returns where the catalog has a member's node, or else where the configuration has it.
func (g *Group) listedSite(m *Member) id.Site {
	if g.options.ListedSite == nil {
		return m.Site
	}
	return cmp.Or(g.options.ListedSite(m.Node), m.Site)
}

// planRelocation has a leader without a copy record the new site of a copy that waits for that, since there may be no other
// to become the primary and do it. A wrong site gives no vote: the member still checks it against its own.
func (g *Group) planRelocation() *Configuration {
	if g.copy.present {
		return nil
	}
	for _, m := range g.configuration.Members {
		if p := g.lead.followers[m.ID].progress; m.Voter || !p.hasCopy || p.checkpoint != 0 {
			continue
		}
		site := g.listedSite(&m)
		if slices.ContainsFunc(g.configuration.Members, func(o Member) bool { return o.ID != m.ID && g.listedSite(&o) == site }) {
			continue
		}
		if next, err := g.plan(Change{Op: Relocate, Node: m.Node, Site: site}); err == nil && next != nil {
			g.event("relocated", "%s has moved to %s", m.Node, site)
			return next
		}
	}
	return nil
}

func (g *Group) describeMove() string {
	return fmt.Sprintf("it has no vote while it is at the site %s and the group has it at %s", g.options.Site, g.configuration.On(g.options.Self).Site)
}
