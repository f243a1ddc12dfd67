package group

import (
	"maps"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftwell/driftwell/internal/id"
)

// Receive handles a message from another node, and keeps data. A malformed one
// is an error that leaves the Group unharmed.
func (g *Group) Receive(now time.Duration, from id.Node, data []byte) error {
	var m message
	if err := decode(data, &m); err != nil {
		return err
	}
	if from != g.config.Self {
		g.run(now, func() { g.receive(from, &m) })
	}
	return nil
}

func (g *Group) receive(node id.Node, m *message) {
	g.sender = contact{m.from, node}
	switch b := m.body.(type) {
	case *hello:
		g.onHello(b)
		return
	case *report:
		g.onReport(b)
		return
	case *farewell:
		g.onFarewell(b)
		return
	case *receipt:
		g.onReceipt(b)
		return
	case *absence:
		g.onAbsence()
		return
	case *dismissal:
		g.onDismissal(b)
		return
	case *news:
		g.adopt(b.roster)
		return
	case *ping:
		g.adopt(b.roster)
	case *canvass:
		g.adopt(b.roster)
	}
	if g.screen(m) && !g.keepEarlyBallot(m) && g.reconcileTerm(m) {
		g.dispatch(m)
	}
}

// screen reports whether a message is from a member and for this one. It tells
// a sender that is out of date.
func (g *Group) screen(m *message) bool {
	valid := g.self != 0 && m.to == g.self && m.from != 0 && m.from != g.self && !g.roster.retired(m.from)
	c, canvassing := m.body.(*canvass)
	if _, pinging := m.body.(*ping); !pinging && !canvassing {
		return valid
	}
	if g.roster != nil && (g.roster.retired(m.from) || g.roster.retired(m.to) && m.to != 0 ||
		canvassing && c.roster != nil && c.roster.At.Index < g.roster.At.Index) {
		g.send(g.sender, &news{g.roster})
	}
	if g.self == 0 && g.surveying() {
		g.greet(g.sender.node)
	}
	return valid
}

// reconcileTerm catches up with the sender's term, and reports whether the
// message still means anything.
func (g *Group) reconcileTerm(m *message) bool {
	delete(g.absent, m.from)
	fromLeader, handover := false, false
	switch b := m.body.(type) {
	case *appendEntries:
		fromLeader = !b.relayed
	case *commitNotice, *ping, *leaseAsk:
		fromLeader = true
	case *voteRequest:
		handover = b.handover
	case *canvass:
		g.noteResignation(b.resigned)
	}
	// A follower leaves a leader that it can reach only for another leader, so a
	// member that is cut off from one cannot unseat it.
	following := g.leader.id != 0 && g.lead == nil
	if m.term > g.term && (fromLeader || handover || !following) {
		g.raiseTerm(m.term)
	}
	if fromLeader && m.term < g.term {
		g.sendProgress(g.sender)
	}
	if fromLeader && m.term == g.term && g.lead == nil && g.alive(g.sender.node) {
		g.follow(g.sender)
		g.leaderHeard = g.now
	}
	_, canvassing := m.body.(*canvass)
	return m.term == g.term || canvassing
}

func (g *Group) dispatch(m *message) {
	switch b := m.body.(type) {
	case *appendEntries:
		g.stepFrom(pb.MsgApp, b.prev, &pb.Message{Commit: new(uint64(b.commit)), Entries: toRaftEntries(b.entries)})
	case *ack:
		g.onAck(b)
	case *reject:
		g.stepFrom(pb.MsgAppResp, Position{b.index, b.hint.Term}, &pb.Message{Reject: new(true), RejectHint: new(uint64(b.hint.Index))})
	case *commitNotice:
		g.learnCommit(b.commit)
	case *ping:
		g.onPing(b)
	case *progress:
		g.onProgress(b)
	case *leaseAsk:
		g.onLeaseAsk(b)
	case *leaseGrant:
		g.onLeaseGrant(b)
	case *canvass:
		g.onCanvass(b)
	case *voteRequest:
		g.onVoteRequest(b)
	case *ballot:
		g.onBallot(b)
	}
}

// adopt puts a committed roster in force, unless it is old.
func (g *Group) adopt(r *Roster) {
	old := g.roster
	if r == nil || old != nil && r.At.Index <= old.At.Index {
		return
	}
	if g.lead != nil && !g.holds(r.At) {
		g.resign("the group has moved on without it")
	}
	g.voidProofs(r)
	g.roster = r
	g.prunePending()
	maps.DeleteFunc(g.absent, func(member id.Member, _ bool) bool { return r.member(member) == nil })
	if r.retired(g.leader.id) {
		g.loseLeader()
	}
	m := r.On(g.config.Self)
	if g.removed && m != nil {
		g.removed = false
		g.election.since = g.now
		g.beginSurvey()
	}
	g.save()
	if m != nil && m.Kind == Witness {
		g.dropCopy()
	}
	switch {
	case m == nil:
		// To a node that has lost its roster, one without it may just be old.
		if old != nil && old.On(g.config.Self) != nil {
			g.beRemoved()
		}
	case m.ID == g.self:
		g.reconfigure(old, r)
		g.noteDismissed(old, r)
		g.compact()
	case m.Boot == g.config.Boot && g.leaving == nil:
		g.beAdmitted(m.ID)
	case g.self != 0:
		g.relinquish()
		g.beginSurvey()
	}
}

// assume makes this run the member with the given ID.
func (g *Group) assume(member id.Member) {
	g.relinquish()
	g.self, g.survey.claim = member, claim{}
	delete(g.absent, member)
	g.save()
	g.restartRaft()
}

// relinquish makes this run a stranger.
func (g *Group) relinquish() {
	if g.lead != nil && g.roster.retired(g.self) {
		// It has committed its own removal, which nobody else knows yet.
		for _, to := range g.acquaintances() {
			g.send(to, &news{g.roster})
		}
	}
	g.endLeadership()
	g.loseLeader()
	g.self, g.raft, g.bar = 0, nil, Position{}
	g.catchUp = catchUp{}
}

// beRemoved gives up the log and the copy. The roster stays, to tell any member
// that missed the change and might otherwise recover the old group.
func (g *Group) beRemoved() {
	g.relinquish()
	g.dropCopy()
	g.removed, g.lost = true, true
	g.reset(g.roster.Floor)
	g.event("removed", "%s is no longer a member", g.config.Self)
}
