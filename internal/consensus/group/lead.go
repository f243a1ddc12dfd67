package group

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/driftwell/driftwell/internal/id"
)

// witnessNoticeDelay is how long a commit waits for an append to carry it to a witness, before
// it is given a message of its own. A copy that is being read is told at once.
const witnessNoticeDelay = 50 * time.Millisecond

// quorumPatience is how long a leader whose app is starting goes on without a quorum.
const quorumPatience = 2 * time.Second

// leadership is what a member keeps for the term in which it leads.
type leadership struct {
	first       id.Index // of the term's first entry
	inherited   bool     // all entries before first were known to be committed when it was elected
	owesRestart bool     // see [Group.restarting]
	restartAt   id.Index // of that entry, once it is proposed
	followers   map[id.Member]*follower
	votersSince id.Index  // a configuration from which on the voters have been the present ones
	wanted      Ask       // the latest that it has drawn
	granted     Ask       // the latest that a quorum has answered
	transferee  id.Member // nonzero while a handover holds up proposals
	swap        []Change  // what is left to propose of that handover's
	onward      Swap      // what the transferee is to make, if it is only a stopover
	stopsOver   bool      // this member has taken on such a handover
	// givesUpAt is zero while it has a quorum.
	givesUpAt time.Duration
}

// follower is the leader's view of a member, itself included.
type follower struct {
	match       id.Index
	replicating bool // Raft is streaming to it rather than probing

	// since is the configuration that a member must know for its progress to count. One
	// that is behind may yet learn that it was made a witness, and drop its copy, or that it is not at its site.
	since    id.Index
	heard    bool
	progress progress
	pings    retry
	idle     bool // it lacks nothing, so no ping is scheduled
	probe    bool // let one empty append through, to find out what was lost

	flow
	lag
	told       id.Index      // the last commit sent to it
	noticeAt   time.Duration // zero unless a commit notice is waiting
	asking     asking
	returnedAs Boot // a run on its node that is asking for an ID
}

// lag is the leader's own measure of a follower, and is only reported. The follower's comes late, since a ping waits behind the entries.
type lag struct {
	goal id.Index // a commit that it lacks, or zero
	due  time.Duration
	late bool // it has missed its last goal
}

func (g *Group) measureFollower(f *follower, rtt time.Duration) {
	if f.match >= g.commit {
		f.lag = lag{}
	} else if f.match >= f.goal {
		f.lag = lag{goal: g.commit, due: g.now + 2*maxLag + rtt, late: f.goal != 0 && g.now > f.due}
	}
}

func (l lag) behind(now time.Duration) bool { return l.late || l.goal != 0 && now > l.due }

func (f *follower) forget() {
	f.heard, f.progress, f.idle, f.returnedAs = false, progress{}, false, 0
	f.pings.reset()
}

// ByHandover ends the message of the event "elected", if the last leader asked for that election.
const ByHandover = ", by a handover"

func (g *Group) beginLeadership() {
	// Raft's first entry of the term is about to be stored.
	g.lead = &leadership{first: g.log.Last() + 1, inherited: g.commit == g.log.Last(), owesRestart: g.owesRestart(), followers: map[id.Member]*follower{}}
	g.lead.votersSince = g.configuration.At.Index
	g.follow(contact{g.self, g.options.Self})
	g.trackFollowers(g.configuration)
	for _, m := range g.configuration.Members {
		g.lead.followers[m.ID].presumed = true
	}
	how := ""
	if g.offeredTerm == g.term {
		how = ByHandover
	}
	g.event("elected", "%s leads in term %d%s", g.options.Self, g.term, how)
}

// trackFollowers brings the followers into line with the configuration.
func (g *Group) trackFollowers(old *Configuration) {
	l := g.lead
	for _, m := range old.Members {
		if now := g.configuration.member(m.ID); now == nil {
			delete(l.followers, m.ID)
		} else if now.Kind != m.Kind || now.Site != m.Site && !now.Voter {
			l.followers[m.ID].forget()
			l.followers[m.ID].since = g.configuration.At.Index
		}
	}
	for i := range g.configuration.Members {
		if m := &g.configuration.Members[i]; l.followers[m.ID] == nil {
			l.followers[m.ID] = &follower{since: g.configuration.At.Index}
			// A new member must learn its ID before Raft's first append arrives.
			g.advancePings(m, l.followers[m.ID])
		}
	}
}

func (g *Group) endLeadership() {
	if g.lead != nil {
		g.lead, g.resigned = nil, g.term
		if g.copy.led == g.term {
			g.copy.ledThrough = g.commit
		}
	}
}

// resign steps down without a change of term.
func (g *Group) resign(reason string) {
	g.event("resigned", "%s stops leading in term %d: %s", g.options.Self, g.term, reason)
	g.endLeadership()
	g.loseLeader()
	g.restartRaft()
}

// established reports whether this member leads and has committed in its term.
func (g *Group) established() bool { return g.lead != nil && g.commit >= g.lead.first }

// Propose appends data to the log. It is refused unless a [Lead] task has been
// issued for the term, and while a handover is under way.
func (g *Group) Propose(now time.Duration, term id.Term, data []byte) error {
	if len(data) == 0 || len(data) > MaxEntryBytes {
		return fmt.Errorf("%w: an entry of %d bytes", ErrRefused, len(data))
	}
	if g.err != nil || g.lead == nil || g.term != term || g.copy.led != term || g.lead.transferee != 0 {
		return ErrNotLeader
	}
	g.run(now, func() { g.proposed(g.raft.Propose(data)) })
	return nil
}

func (g *Group) proposed(err error) {
	if err != nil {
		g.fail(fmt.Errorf("propose as leader: %w", err))
	}
	g.processReady()
}

func (g *Group) checkQuorum() {
	switch {
	case g.lead == nil:
	case g.configuration.hasQuorum(g.live) || g.rescue() != nil:
		g.lead.givesUpAt = 0
	case !g.awaitsQuorum():
		g.resign("it cannot reach a quorum")
	}
}

// awaitsQuorum reports whether a leader whose app is starting may wait a little for voters that are only silent.
// It can commit and confirm nothing meanwhile, and holds up no election. So only its own clients wait, as they must
// for the start in any case.
func (g *Group) awaitsQuorum() bool {
	mayOnlyBeLate := func(m *Member) bool { return m.Boot != 0 && !g.absent[m.ID] }
	if g.options.IsStarting == nil || !g.options.IsStarting() || !g.configuration.hasQuorum(mayOnlyBeLate) {
		return false
	}
	if g.lead.givesUpAt == 0 {
		g.lead.givesUpAt = g.now + quorumPatience
	}
	return !g.due(g.lead.givesUpAt)
}

func (g *Group) advanceLeadership() {
	g.checkQuorum()
	if g.lead == nil {
		return
	}
	g.advanceRestart()
	g.observeFollowers()
	g.advanceRescue()
	if g.lead == nil {
		return
	}
	g.advanceHandover()
	if g.lead == nil {
		return
	}
	g.advanceConfiguration()
	g.advanceConfirmation()
	for i := range g.configuration.Members {
		m := &g.configuration.Members[i]
		f := g.lead.followers[m.ID]
		g.advanceFlow(m, f)
		g.advanceNotice(m, f)
		g.advancePings(m, f)
	}
}

func (g *Group) observeFollowers() {
	g.raft.WithProgress(func(member uint64, _ raft.ProgressType, p tracker.Progress) {
		f := g.lead.followers[id.Member(member)]
		g.noteMatch(f, id.Index(p.Match))
		f.replicating = p.State == tracker.StateReplicate
	})
	g.catchUp.admitted = g.catchUp.admitted || g.copy.led == g.term || g.kind() == Witness
	g.catchUp.current = g.catchUp.admitted
	self := g.lead.followers[g.self]
	self.heard, self.progress = true, g.progress()
}

func (g *Group) onAck(a *ack) {
	if a.voter || !g.configuration.isVoter(g.sender.id) {
		g.stepFrom(pb.MsgAppResp, Position{Index: g.countableIndex(g.sender.id, a.index)}, &pb.Message{})
	}
}

func (g *Group) onReject(r *reject) {
	if g.lead != nil && g.lead.followers[g.sender.id] != nil {
		g.lead.followers[g.sender.id].presumed = false
	}
	g.stepFrom(pb.MsgAppResp, Position{r.index, r.hint.Term}, &pb.Message{Reject: new(true), RejectHint: new(uint64(r.hint.Index))})
}

// countableIndex returns how much of an acknowledgement may count towards a commit.
//
// Raft needs only that quorums overlap, but here a commit must also survive the loss of f
// disks. So the entry must be with f+1 members that a recovery will ask. That leaves out a
// learner whose promotion is pending, and a voter whose leaving would leave at most 2f.
// Their acknowledgements count only for the entries before that change.
func (g *Group) countableIndex(from id.Member, index id.Index) id.Index {
	voter := g.configuration.isVoter(from)
	for _, next := range g.pending {
		joins := !voter && next.isVoter(from)
		leavesBareQuorum := voter && !next.isVoter(from) && next.voters() <= 2*next.F
		if joins || leavesBareQuorum {
			index = min(index, next.At.Index-1)
		}
	}
	return index
}

// blocked reports whether a pending change lacks the voters to commit it.
func (g *Group) blocked() bool { return len(g.pending) > 0 && !g.pending[0].hasQuorum(g.live) }

func (g *Group) advanceNotice(m *Member, f *follower) {
	commit := min(g.commit, f.sent)
	if commit <= f.told || !g.live(m) {
		f.noticeAt = 0
		return
	}
	if f.noticeAt == 0 {
		f.noticeAt = g.now
		if m.Kind == Witness && commit > g.configuration.At.Index {
			f.noticeAt = g.now + witnessNoticeDelay
		} else if !f.isRead(m) && g.isSteady() && commit > g.configuration.At.Index {
			f.noticeAt = max(g.now, f.postedAt+unreadGap)
		}
	}
	if g.due(f.noticeAt) {
		f.told, f.noticeAt = commit, 0
		g.send(m.contact(), &commitNotice{g.position(commit)})
	}
}

// advancePings pings a follower until it is known to be up to date. Its replies show
// what it lacks, which is how every kind of lost message is made up for.
func (g *Group) advancePings(m *Member, f *follower) {
	if m.ID == g.self || !g.alive(m.Node) {
		return
	}
	rtt := g.options.Peers.RTT(m.Node)
	g.measureFollower(f, rtt)
	if g.upToDate(m, f) {
		f.idle = true
		return
	}
	if f.idle {
		f.idle, f.pings = false, retry{at: g.now + retryInterval + rtt}
	}
	if g.retryDue(&f.pings, rtt) {
		p := &ping{commit: g.position(g.commit)}
		if f.progress.configuration < g.configuration.At.Index {
			p.configuration = g.configuration
		}
		g.send(m.contact(), p)
	}
}

func (g *Group) upToDate(m *Member, f *follower) bool {
	p := &f.progress
	return f.heard && f.match == g.log.Last() && p.commit >= g.commit && p.configuration >= g.configuration.At.Index &&
		p.caughtUp && (p.electable || !m.Voter || g.copy.present) &&
		(m.Kind == Witness || p.applied >= g.commit && p.checkpoint >= g.configuration.Floor.Index)
}

func (g *Group) onProgress(p *progress) {
	if g.lead == nil || g.lead.followers[g.sender.id] == nil {
		return
	}
	f := g.lead.followers[g.sender.id]
	f.returnedAs = 0
	if f.progress.unread && !p.unread {
		f.noticeAt = 0
	}
	if p.configuration >= f.since {
		f.heard, f.progress = true, *p
	}
	f.pings = retry{at: g.now + retryInterval}
	// Whatever was sent before the ping has arrived or is lost, so Raft may
	// look for a gap.
	f.probe = true
	g.raft.ReportSnapshot(uint64(g.sender.id), raft.SnapshotFailure)
	g.stepFrom(pb.MsgHeartbeatResp, Position{}, &pb.Message{})
	f.probe = false
	if g.lead != nil {
		g.probeFlow(g.sender, f)
	}
}
