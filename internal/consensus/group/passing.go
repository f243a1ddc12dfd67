package group

// A vote passes between two nodes of a site in two changes, a promotion and a demotion. Between them the site has two
// of 2f+2 voters, so its loss can leave no majority. Two rules keep the group going then.
//
// The leader ends that state with the voters at the other sites. There are 2f of those, and every quorum, from before
// the promotion until after the demotion, has f of them. So an entry that f+1 of them hold is in the log of every
// later leader, and on f+1 disks that a recovery asks: it is committed. Only configurations are counted in this way.
// Writes, reads and elections always take a majority of the voters.
//
// So the leader has to outlive that site. One whose own vote is to pass, in a handover, lets a voter elsewhere lead
// for as long as the two changes take. That is called a stopover. No primary starts there.

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// sharesSite reports whether another voter is at a member's site.
func (r *Configuration) sharesSite(m *Member) bool {
	return r.countVoters(func(o *Member) bool { return o.ID != m.ID && o.Site == m.Site }) > 0
}

// otherSitesAgree reports whether a site has two voters, and f+1 of the other 2f voters match.
func (r *Configuration) otherSitesAgree(matches func(*Member) bool) bool {
	passing := r.sharingSites() == 1 && r.voters() == 2*r.F+2
	return passing && r.countVoters(func(m *Member) bool { return !r.sharesSite(m) && matches(m) }) > r.F
}

// rescue returns the configuration that gives this leader a quorum again, if it has lost that with a passing vote.
func (g *Group) rescue() *Configuration {
	r := g.configuration
	if r.hasQuorum(g.live) || !g.established() || g.restarting() || !r.otherSitesAgree(g.live) {
		return nil
	}
	if next := g.newest(); !next.sameVoters(r) {
		return next
	}
	for i := range r.Members {
		if m := &r.Members[i]; m.Voter && r.sharesSite(m) && !g.live(m) {
			if next, err := g.plan(Change{Op: Demote, Node: m.Node}); err == nil {
				return next
			}
		}
	}
	return nil
}

// advanceRescue proposes that configuration, and commits it and any before it.
func (g *Group) advanceRescue() {
	for next := g.rescue(); next != nil && g.err == nil; next = g.rescue() {
		if len(g.pending) == 0 {
			g.event("vote-taken-back", "a site with two voters is out of reach, so %s takes one vote away", g.options.Self)
			g.proposeConfiguration(next)
			return
		}
		first := g.pending[0]
		holds := func(m *Member) bool { return g.lead.followers[m.ID].match >= first.At.Index }
		if !g.configuration.otherSitesAgree(holds) {
			return
		}
		g.adopt(first)
		if g.configuration != first {
			return
		}
		g.processReady()
	}
}

// stopoverTrips is how many round trips a stopover may take, beyond stopoverSlack. It needs about four.
const (
	stopoverTrips = 8
	stopoverSlack = 2 * time.Second
)

// An itinerary comes just before an offer, and has its receiver hand over again. If it is lost, that member stays.
type itinerary struct {
	swap Swap // whose In is to lead
	// recorded is what the sender knows of the catalog's record. Only a primary reads that.
	recorded voterSet
}

func (i *itinerary) code(c wire.Codec) {
	wire.Text(c, &i.swap.In)
	wire.Text(c, &i.swap.Out)
	wire.Number(c, &i.recorded.index)
	wire.List(c, &i.recorded.nodes, func(node *id.Node) { wire.Text(c, node) })
}

// stopover is what the first two leaders of such a handover keep. term is the one in which the second leads.
type stopover struct {
	swap  Swap
	term  id.Term
	until time.Duration
}

// planStopover sends the handover that has just begun by way of the nearest voter that can make its swap, if the swap
// would put a second voter at this leader's site.
func (g *Group) planStopover(to *Member, swap Swap) {
	l, own := g.lead, g.configuration.member(g.self)
	withinSite := !to.Voter && to.Site == own.Site && swap == Swap{In: to.Node, Out: own.Node}
	if !withinSite || g.configuration.F == 0 {
		return
	}
	if _, err := g.plan(l.swap[0]); err != nil {
		l.transferee, l.swap = 0, nil // The handover had better fail here, where the primary is.
		return
	}
	nearest := Never
	for i := range g.configuration.Members {
		m := &g.configuration.Members[i]
		if m == own || !g.canLead(m) || !l.followers[m.ID].progress.caughtUp {
			continue
		}
		if rtt := g.options.Peers.RTT(m.Node); rtt < nearest {
			nearest, l.transferee, l.swap, l.onward = rtt, m.ID, nil, swap
		}
	}
}

// expectStopover notes that the next term's leader is to make a swap and hand over.
func (g *Group) expectStopover(swap Swap) {
	g.stopover = stopover{swap, g.term + 1, g.now + stopoverSlack + stopoverTrips*g.longestRTT()}
}

// advanceStopover takes the handover on from its second leader, who stays if that takes too long.
func (g *Group) advanceStopover() {
	s, l := g.stopover, g.lead
	if s.term == 0 {
		return
	}
	leads, to := l != nil && g.term == s.term, g.configuration.On(s.swap.In)
	switch {
	case to == nil || g.term > s.term && g.leader.id != 0 || g.due(s.until):
		g.stopover = (stopover{})
		if leads {
			l.transferee, l.swap = 0, nil
		}
	case leads && !l.stopsOver:
		l.stopsOver, l.transferee, l.swap = true, to.ID, s.swap.changes()
	}
}
