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

func (s Swap) changes() []Change {
	if s == (Swap{}) {
		return nil
	}
	return []Change{{Op: Promote, Node: s.In}, {Op: Demote, Node: s.Out}}
}

// Handover begins to pass the lead to the full voter on a node, and returns the
// term that is to end. Proposals are refused from now on. [Group.HandedOver] tells the outcome.
//
// The swap is made on the way, if it is safe, and may be what gives that node its vote.
// So the old leader commits with voters near it until the handover, and the new leader
// commits with voters near it from the start.
func (g *Group) Handover(now time.Duration, node id.Node, swap Swap) (id.Term, error) {
	if g.err != nil || g.lead == nil {
		return 0, ErrNotLeader
	}
	term, m := g.term, g.configuration.On(node)
	switch {
	case node == g.options.Self:
		return term, nil
	case g.lead.transferee != 0:
		return 0, fmt.Errorf("%w: another handover is under way", ErrRefused)
	case m == nil || !m.Voter && node != swap.In || m.Kind != Full:
		return 0, fmt.Errorf("%w: %s is not a voter with a full copy", ErrRefused, node)
	case !g.live(m):
		return 0, fmt.Errorf("%w: %s cannot be reached", ErrRefused, node)
	}
	g.run(now, func() {
		l := g.lead
		l.transferee, l.swap, l.onward = m.ID, swap.changes(), Swap{}
		g.planStopover(m, swap)
	})
	return term, nil
}

// HandedOver reports whether the handover that began in a term is complete.
func (g *Group) HandedOver(term id.Term, node id.Node) (bool, error) {
	switch {
	case g.leader.node == node:
		return true, nil
	case g.lead != nil && g.term == term && g.lead.transferee != 0, g.leader.id == 0 && g.term == term+1:
		return false, nil
	case g.stopover.term == term+1:
		return false, nil
	}
	return false, ErrHandoverFailed
}

// AbandonHandover lets proposals resume, unless the offer has been made.
func (g *Group) AbandonHandover(now time.Duration) {
	g.run(now, func() {
		if g.lead != nil {
			g.lead.transferee, g.lead.swap = 0, nil
		}
	})
}

func (g *Group) advanceHandover() {
	l := g.lead
	if l.transferee == 0 && !g.copy.present {
		l.transferee, l.onward = g.chooseTransferee(), Swap{}
	}
	g.advanceSwap()
	switch to := g.configuration.member(l.transferee); {
	case to == nil || !g.live(to):
		l.transferee, l.swap = 0, nil
	case len(l.swap) > 0:
	case !to.Voter || l.followers[to.ID].heard && !g.canLead(to):
		l.transferee = 0
	case g.readyToLead(to):
		g.offer(to)
	}
}

// advanceSwap proposes the next half of a handover's swap, once the last change has
// committed (I11). Writes are held meanwhile, so a half that is not safe now is dropped.
// So is one that would leave too few voters: the swap was chosen earlier, and may have added none.
func (g *Group) advanceSwap() {
	for l := g.lead; l.transferee != 0 && len(l.swap) > 0 && g.established() && len(g.pending) == 0; {
		next, err := g.plan(l.swap[0])
		if errors.Is(err, errNotYet) && g.stopover.term == g.term {
			return // A new leader has yet to hear how far its followers are.
		}
		l.swap = l.swap[1:]
		if err != nil || next != nil && next.voters() < min(g.configuration.voters(), 2*next.F+1) {
			l.swap = nil
		} else if next != nil {
			g.proposeConfiguration(next)
		}
	}
}

// offer tells a member to stand at once. It is also a vote for that member, which saves a
// round trip. The vote ends this member's term, so the other voters may
// disregard what they promised it (I9). If the offer is lost, an ordinary election follows.
func (g *Group) offer(to *Member) {
	g.event("handover", "%s hands over to %s", g.options.Self, to.Node)
	if swap := g.lead.onward; swap != (Swap{}) {
		g.send(to.contact(), &itinerary{swap, g.recorded})
		g.expectStopover(swap)
	}
	offer := g.packet(to.contact(), &ping{commit: g.last(), configuration: g.configuration, offer: true})
	g.voteUnasked(to)
	g.hold(held{after: g.written, packet: offer})
}

// acceptedOffer waits for the transferee's own disk, on which its last entry's commit may rest.
type acceptedOffer struct {
	last  Position
	after uint64 // changes to the log
}

func (g *Group) onOffer(last Position) {
	if g.leader == g.sender && g.holds(last) && !g.belowMinLog() && g.configuration.isVoter(g.self) {
		g.election.accepted = &acceptedOffer{last, g.written}
	}
}

// advanceOffer stands for election, and counts the vote that came with the offer.
// A change of term or of leader has dropped the offer by then.
func (g *Group) advanceOffer() {
	offer := g.election.accepted
	if offer == nil || g.synced < offer.after {
		return
	}
	g.election.accepted, g.sender = nil, g.leader
	if onward := g.election.onward; onward.swap != (Swap{}) {
		g.noteRecorded(onward.recorded)
		g.expectStopover(onward.swap)
	}
	g.learnCommit(offer.last)
	if g.self != 0 {
		g.offeredTerm = g.term + 1
		g.stepFrom(pb.MsgTimeoutNow, Position{}, &pb.Message{})
		g.stepFrom(pb.MsgVoteResp, Position{}, &pb.Message{})
	}
}

func (g *Group) canLead(m *Member) bool {
	p := g.lead.followers[m.ID].progress
	return m.Voter && m.Kind == Full && g.live(m) && p.hasCopy && p.electable
}

// readyToLead does not wait to hear that the last entries have arrived, if the
// member is keeping up: the offer travels behind them. But until it has
// this leader's restart, it may be ignoring them: see sharesHistory.
func (g *Group) readyToLead(m *Member) bool {
	f, last := g.lead.followers[m.ID], g.log.Last()
	return g.canLead(m) && (g.commit == last || g.needsOnlyAckOf(m)) &&
		(f.match == last || f.replicating && f.sent == last && f.progress.caughtUp && f.match >= g.lead.restartAt)
}

// needsOnlyAckOf reports whether the only uncommitted entry is a change of voters, and needs
// only the transferee's acknowledgement. The transferee can count that itself, a round trip
// sooner. This would be safe for any entry. But the old leader would never learn of the
// commit, and its clients' answers wait for the commits of its cuts.
func (g *Group) needsOnlyAckOf(transferee *Member) bool {
	if r := g.configuration; r.sharingSites() > 0 && !r.sharesSite(r.member(g.self)) {
		return false // If that site were lost now, nobody could be elected.
	}
	last := g.log.Last()
	return g.commit == last-1 && len(g.pending) == 1 && g.pending[0].At == Position{last, g.term} &&
		g.pending[0].isVoter(transferee.ID) && g.configuration.hasQuorum(func(m *Member) bool {
		return (m.ID == transferee.ID || g.lead.followers[m.ID].match == last) && g.countableIndex(m.ID, last) == last
	})
}

// chooseTransferee picks, for a leader that has no copy, the copy that has
// applied most among those that are ready.
func (g *Group) chooseTransferee() (best id.Member) {
	var applied id.Index
	for i := range g.configuration.Members {
		m := &g.configuration.Members[i]
		if p := g.lead.followers[m.ID].progress; g.readyToLead(m) && p.applied > applied {
			best, applied = m.ID, p.applied
		}
	}
	return best
}
