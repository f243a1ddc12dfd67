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

// Swap replaces one voter with a member that has caught up. The zero Swap does nothing.
type Swap struct{ In, Out id.Node }

// Handover begins to pass the lead to the full voter on a node, and returns the
// term that is to end. Proposals are refused from now on. [Group.HandedOver] tells the outcome.
//
// The swap is made on the way, if it is safe, and may be what gives that node its
// vote. So the old leader commits with the voters near it to the last, and the new
// one with those near it from the first.
func (g *Group) Handover(now time.Duration, node id.Node, swap Swap) (id.Term, error) {
	if g.err != nil || g.lead == nil {
		return 0, ErrNotLeader
	}
	term, m := g.term, g.roster.On(node)
	switch {
	case node == g.config.Self:
		return term, nil
	case g.lead.successor != 0:
		return 0, fmt.Errorf("%w: another handover is under way", ErrRefused)
	case m == nil || !m.Voter && node != swap.In || m.Kind != Full:
		return 0, fmt.Errorf("%w: %s is not a voter with a full copy", ErrRefused, node)
	case !g.live(m):
		return 0, fmt.Errorf("%w: %s cannot be reached", ErrRefused, node)
	}
	g.run(now, func() {
		g.lead.successor, g.lead.swap = m.ID, nil
		if swap != (Swap{}) {
			g.lead.swap = []Change{{Op: Promote, Node: swap.In}, {Op: Demote, Node: swap.Out}}
		}
	})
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
			g.lead.successor, g.lead.swap = 0, nil
		}
	})
}

func (g *Group) tendHandover() {
	l := g.lead
	if l.successor == 0 && !g.copy.present {
		l.successor = g.chooseSuccessor()
	}
	g.tendSwap()
	switch to := g.roster.member(l.successor); {
	case to == nil || !g.live(to):
		l.successor, l.swap = 0, nil
	case len(l.swap) > 0:
	case !to.Voter || l.followers[to.ID].heard && !g.fitToLead(to):
		l.successor = 0
	case g.readyToLead(to):
		g.offer(to)
	}
}

// tendSwap proposes the next half of a handover's swap, once the last change has
// committed (I11). Writes are held meanwhile, so a half that is not safe now is dropped.
func (g *Group) tendSwap() {
	for l := g.lead; l.successor != 0 && len(l.swap) > 0 && g.established() && len(g.pending) == 0; {
		next, err := g.plan(l.swap[0])
		if l.swap = l.swap[1:]; err != nil {
			l.swap = nil
		} else if next != nil {
			g.proposeRoster(next)
		}
	}
}

// offer tells a member to stand at once, and is itself a vote for it, which saves
// a round trip. That ends this member's term, and with it the lease whose promises
// the other voters will now disregard (I9). If the offer is lost, an ordinary
// election follows.
func (g *Group) offer(to *Member) {
	g.event("handover", "%s hands over to %s", g.config.Self, to.Node)
	offer := g.packet(to.contact(), &ping{commit: g.last(), roster: g.roster, offer: true})
	g.voteUnasked(to)
	g.hold(held{after: g.written, packet: offer})
}

// acceptedOffer waits for the heir's own disk, on which its last entry's commit may rest.
type acceptedOffer struct {
	last  Position
	after uint64 // changes to the log
}

func (g *Group) onOffer(last Position) {
	if g.leader == g.sender && g.holds(last) && !g.barred() && g.roster.isVoter(g.self) {
		g.election.accepted = &acceptedOffer{last, g.written}
	}
}

// tendOffer stands for election, and counts the vote that came with the offer.
// A change of term or of leader has dropped the offer by then.
func (g *Group) tendOffer() {
	offer := g.election.accepted
	if offer == nil || g.synced < offer.after {
		return
	}
	g.election.accepted, g.sender = nil, g.leader
	if g.learnCommit(offer.last); g.self != 0 {
		g.stepFrom(pb.MsgTimeoutNow, Position{}, &pb.Message{})
		g.stepFrom(pb.MsgVoteResp, Position{}, &pb.Message{})
	}
}

func (g *Group) fitToLead(m *Member) bool {
	p := g.lead.followers[m.ID].progress
	return m.Voter && m.Kind == Full && g.live(m) && p.hasCopy && p.electable
}

// readyToLead does not wait to hear that the last entries have arrived, if the
// member is keeping up: the offer travels behind them.
func (g *Group) readyToLead(m *Member) bool {
	f, last := g.lead.followers[m.ID], g.log.Last()
	return g.fitToLead(m) && (g.commit == last || g.lacksOnly(m)) &&
		(f.match == last || f.replicating && f.sent == last && f.progress.caughtUp)
}

// lacksOnly reports whether all that is left to commit is a change of voters, and
// all that it lacks is the heir's acknowledgement. The heir can count that itself,
// a round trip sooner. The same would be safe for any entry, but this member would
// never learn of the commit, and answers wait for those of its cuts.
func (g *Group) lacksOnly(heir *Member) bool {
	last := g.log.Last()
	return g.commit == last-1 && len(g.pending) == 1 && g.pending[0].At == Position{last, g.term} &&
		g.pending[0].isVoter(heir.ID) && g.roster.hasQuorum(func(m *Member) bool {
		return (m.ID == heir.ID || g.lead.followers[m.ID].match == last) && g.countable(m.ID, last) == last
	})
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
