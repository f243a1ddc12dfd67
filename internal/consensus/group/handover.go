package group

import (
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// ErrHandoverFailed reports that the chosen member did not take over.
var ErrHandoverFailed = errors.New("the handover failed")

// offerTimeout is allowed to an offer beyond its round trips.
const offerTimeout = time.Second

// handover stops proposals until its target has the whole log, and then offers
// it the lead. An offer cannot be taken back, so it ends the leader's term one
// way or the other.
type handover struct {
	to       id.Member
	offered  bool
	deadline time.Duration
	resend   retry
}

// Handover begins to pass the lead to the full voter on a node, and returns the
// term that is to end. [Group.HandedOver] tells the outcome.
func (g *Group) Handover(now time.Duration, node id.Node) (id.Term, error) {
	if g.err != nil || g.lead == nil {
		return 0, ErrNotLeader
	}
	term, m := g.term, g.roster.On(node)
	switch {
	case node == g.config.Self:
		return term, nil
	case g.lead.handover != nil:
		return 0, fmt.Errorf("%w: another handover is under way", ErrRefused)
	case m == nil || !m.Voter || m.Kind != Full:
		return 0, fmt.Errorf("%w: %s is not a voter with a full copy", ErrRefused, node)
	case !g.live(m):
		return 0, fmt.Errorf("%w: %s cannot be reached", ErrRefused, node)
	}
	g.run(now, func() { g.lead.handover = &handover{to: m.ID} })
	return term, nil
}

// HandedOver reports whether the handover that began in a term is complete.
func (g *Group) HandedOver(term id.Term, node id.Node) (bool, error) {
	switch {
	case g.leader.node == node:
		return true, nil
	case g.lead != nil && g.term == term && g.lead.handover != nil, g.leader.id == 0 && g.term == term+1:
		return false, nil
	}
	return false, ErrHandoverFailed
}

// AbandonHandover lets proposals resume, unless the offer has been made.
func (g *Group) AbandonHandover(now time.Duration) {
	g.run(now, func() {
		if g.lead != nil && g.lead.handover != nil && !g.lead.handover.offered {
			g.lead.handover = nil
		}
	})
}

func (g *Group) tendHandover() {
	l := g.lead
	if l.handover == nil && !g.copy.present {
		l.handover = g.chooseSuccessor()
	}
	h := l.handover
	if h == nil {
		return
	}
	to := g.roster.member(h.to)
	gone := to == nil || !to.Voter || !g.live(to)
	switch {
	case h.offered && (gone || g.due(h.deadline)):
		g.resign("its offer of a handover was not taken up")
		return
	case gone || !h.offered && l.followers[h.to].heard && !g.fitToLead(to):
		l.handover = nil
		return
	case !h.offered && g.readyToLead(to):
		h.offered, h.deadline = true, g.now+offerTimeout+2*g.farthest()
		g.due(h.deadline)
		g.event("handover", "%s hands over to %s", g.config.Self, to.Node)
	}
	if h.offered && g.retryDue(&h.resend, g.config.Peers.RTT(to.Node)) {
		g.send(to.contact(), &ping{commit: g.position(g.commit), roster: g.roster, offer: true})
	}
}

func (g *Group) fitToLead(m *Member) bool {
	p := g.lead.followers[m.ID].progress
	return m.Voter && m.Kind == Full && g.live(m) && p.hasCopy && p.electable
}

func (g *Group) readyToLead(m *Member) bool {
	return g.fitToLead(m) && g.lead.followers[m.ID].match == g.log.Last() && g.commit == g.log.Last()
}

// chooseSuccessor picks, for a leader that has no copy, the copy that has
// applied most among those that have the whole log.
func (g *Group) chooseSuccessor() *handover {
	var best *handover
	var applied id.Index
	for i := range g.roster.Members {
		m := &g.roster.Members[i]
		if p := g.lead.followers[m.ID].progress; g.readyToLead(m) && p.applied > applied {
			best, applied = &handover{to: m.ID}, p.applied
		}
	}
	return best
}
