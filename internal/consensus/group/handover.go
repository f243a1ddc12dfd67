package group

import (
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftwell/driftwell/internal/id"
)

// ErrHandoverFailed reports that the chosen member did not take over.
var ErrHandoverFailed = errors.New("the handover failed")

// Handover begins to pass the lead to the full voter on a node, and returns the
// term that is to end. Proposals are refused from now on. [Group.HandedOver] tells the outcome.
func (g *Group) Handover(now time.Duration, node id.Node) (id.Term, error) {
	if g.err != nil || g.lead == nil {
		return 0, ErrNotLeader
	}
	term, m := g.term, g.roster.On(node)
	switch {
	case node == g.config.Self:
		return term, nil
	case g.lead.successor != 0:
		return 0, fmt.Errorf("%w: another handover is under way", ErrRefused)
	case m == nil || !m.Voter || m.Kind != Full:
		return 0, fmt.Errorf("%w: %s is not a voter with a full copy", ErrRefused, node)
	case !g.live(m):
		return 0, fmt.Errorf("%w: %s cannot be reached", ErrRefused, node)
	}
	g.run(now, func() { g.lead.successor = m.ID })
	return term, nil
}

// HandedOver reports whether the handover that began in a term is complete.
func (g *Group) HandedOver(term id.Term, node id.Node) (bool, error) {
	switch {
	case g.leader.node == node:
		return true, nil
	case g.lead != nil && g.term == term && g.lead.successor != 0, g.leader.id == 0 && g.term == term+1:
		return false, nil
	}
	return false, ErrHandoverFailed
}

// AbandonHandover lets proposals resume, unless the offer has been made.
func (g *Group) AbandonHandover(now time.Duration) {
	g.run(now, func() {
		if g.lead != nil {
			g.lead.successor = 0
		}
	})
}

func (g *Group) tendHandover() {
	l := g.lead
	if l.successor == 0 && !g.copy.present {
		l.successor = g.chooseSuccessor()
	}
	switch to := g.roster.member(l.successor); {
	case to == nil || !to.Voter || !g.live(to) || l.followers[to.ID].heard && !g.fitToLead(to):
		l.successor = 0
	case g.readyToLead(to):
		g.offer(to)
	}
}

// offer tells a member to stand at once, and votes for it without being asked,
// which saves a round trip. That ends this member's term, and with it the lease
// whose promises the other voters will now disregard (I9). If the offer is lost,
// an ordinary election follows.
func (g *Group) offer(to *Member) {
	g.event("handover", "%s hands over to %s", g.config.Self, to.Node)
	last := g.last()
	g.send(to.contact(), &ping{commit: last, roster: g.roster, offer: true})
	g.raiseTerm(g.term + 1)
	g.sender = to.contact()
	g.stepFrom(pb.MsgVote, last, &pb.Message{})
	g.election.offered = true
}

func (g *Group) fitToLead(m *Member) bool {
	p := g.lead.followers[m.ID].progress
	return m.Voter && m.Kind == Full && g.live(m) && p.hasCopy && p.electable
}

// readyToLead does not wait to hear that the last entries have arrived, if the
// member is keeping up: the offer travels behind them.
func (g *Group) readyToLead(m *Member) bool {
	f, last := g.lead.followers[m.ID], g.log.Last()
	return g.fitToLead(m) && g.commit == last &&
		(f.match == last || f.replicating && f.sent == last && f.progress.caughtUp)
}

// chooseSuccessor picks, for a leader that has no copy, the copy that has
// applied most among those that are ready.
func (g *Group) chooseSuccessor() (best id.Member) {
	var applied id.Index
	for i := range g.roster.Members {
		m := &g.roster.Members[i]
		if p := g.lead.followers[m.ID].progress; g.readyToLead(m) && p.applied > applied {
			best, applied = m.ID, p.applied
		}
	}
	return best
}
