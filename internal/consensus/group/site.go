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
	// A voter that has moved and lost its log would leave the recovery to this one.
	recovers := func(m *Member) bool {
		r := g.rejoin.reports[m.Node]
		return m.Node != g.options.Self && (r == nil || !r.lost || g.listedSite(m) == m.Site)
	}
	crowds := slices.ContainsFunc(g.configuration.Members, func(m Member) bool {
		// Of two voters that have moved to one site, the first by name may vote.
		first := m.Site == g.options.Site && (m.Voter || m.Returning) || m.Voter && m.Node < g.options.Self && recovers(&m)
		return m.Node != g.options.Self && g.listedSite(&m) == g.options.Site && first
	})
	return crowds || g.lost && g.configuration.hasQuorum(recovers)
}

// isListedBesideAVoter reports whether this voter must not resume even after a clean stop: it has moved, and the catalog has it
// at another voter's site, as a catalog from disk format 1 may. One listing must show both there, since a claim that is
// given up is gone.
func (g *Group) isListedBesideAVoter() bool {
	self, here, listed := g.options.Self, g.options.Site, g.options.ListedSite
	return g.hasMoved() && g.configuration.On(self).Voter && listed != nil && listed(self) == here &&
		slices.ContainsFunc(g.configuration.Members, func(m Member) bool {
			return m.Voter && m.Node != self && listed(m.Node) == here && (m.Site == here || m.Node < self)
		})
}

// listedSite returns where the catalog has a member's node, or else where the configuration has it.
func (g *Group) listedSite(m *Member) id.Site {
	if g.options.ListedSite == nil {
		return m.Site
	}
	return cmp.Or(g.options.ListedSite(m.Node), m.Site)
}

// presentSite is for a leader. It believes the member, since its own mirror of the catalog may be old.
func (g *Group) presentSite(m *Member) id.Site {
	return cmp.Or(g.lead.followers[m.ID].progress.site, g.listedSite(m))
}

// planRelocation has a leader without a copy record the new site of a member that waits for that, since there may be no copy
// to become the primary and do it. A wrong site gives no vote: the member still checks it against its own.
func (g *Group) planRelocation() *Configuration {
	if g.copy.present {
		return nil
	}
	for _, m := range g.configuration.Members {
		// A witness's vote may be needed before a crashed copy can be admitted.
		f := g.lead.followers[m.ID]
		if m.Voter || !g.live(&m) || !f.heard || f.progress.caughtUp || f.progress.checkpoint != 0 || !f.progress.hasCopy && !m.Returning {
			continue
		}
		site := g.presentSite(&m)
		if site == m.Site || slices.ContainsFunc(g.configuration.Members, func(o Member) bool {
			return o.ID != m.ID && g.presentSite(&o) == site && (o.Voter || g.live(&o))
		}) {
			continue
		}
		// A member that the configuration has there has left, or is down and has no vote. It makes way first.
		c := Change{Op: Relocate, Node: m.Node, Site: site}
		if i := slices.IndexFunc(g.configuration.Members, func(o Member) bool { return o.Site == site }); i >= 0 {
			c.Node = g.configuration.Members[i].Node
			c.Site = SiteBetween(c.Node)
		}
		if next, err := g.plan(c); err == nil && next != nil {
			if c.Node == m.Node {
				g.event("relocated", "%s has moved to %s", m.Node, site)
			}
			return next
		}
	}
	return nil
}

// SiteBetween is where a configuration has a member that has made way for another, until its own site is recorded. No node is there.
func SiteBetween(node id.Node) id.Site { return id.Site("moving-" + node) }

func (g *Group) describeMove() string {
	return fmt.Sprintf("it has no vote while it is at the site %s and the group has it at %s", g.options.Site, g.configuration.On(g.options.Self).Site)
}
