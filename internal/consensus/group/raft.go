package group

import (
	"fmt"
	"io"
	"log"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// MaxEntryBytes bounds one proposal.
	MaxEntryBytes = 2 << 20

	maxAppendBytes = 256 << 10
	// What is in flight to one follower must cover a round trip of the longest
	// link at full speed: 1 Gbit/s for 250 ms, or 16,000 entries a second.
	maxInflightBytes   = 32 << 20
	maxInflightAppends = 4096
)

var silent = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// restartRaft makes Raft a follower with the Group's term, vote, log and configuration.
func (g *Group) restartRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                          uint64(g.self),
		HeartbeatTick:               1, // required, though it is never ticked
		ElectionTick:                2,
		Storage:                     storage{g},
		Applied:                     uint64(g.commit),
		AsyncStorageWrites:          true,
		MaxSizePerMsg:               maxAppendBytes,
		MaxInflightMsgs:             maxInflightAppends,
		MaxInflightBytes:            maxInflightBytes,
		DisableProposalForwarding:   true,
		DisableConfChangeValidation: true, // it would turn a refused change into an empty entry
		StepDownOnRemoval:           true,
		Logger:                      silent,
	})
	if err != nil {
		g.fail(fmt.Errorf("start raft: %w", err))
	}
	g.raft = node
}

// step passes a message to Raft, whose errors mean only that it had no use for it.
func (g *Group) step(m *pb.Message) {
	if g.raft != nil {
		_ = g.raft.Step(m)
	}
}

// stepFrom passes Raft a message from the sender, in the current term.
func (g *Group) stepFrom(kind pb.MessageType, at Position, m *pb.Message) {
	m.Type, m.From, m.Term = &kind, new(uint64(g.sender.id)), new(uint64(g.term))
	m.Index, m.LogTerm = new(uint64(at.Index)), new(uint64(at.Term))
	g.step(m)
	g.processReady()
}

func (g *Group) raiseTerm(term id.Term) {
	g.step(&pb.Message{Type: new(pb.MsgForgetLeader), Term: new(uint64(term))})
	g.processReady()
}

func (g *Group) learnCommit(commit Position) {
	if commit.Index > g.commit && g.holds(commit) {
		g.stepFrom(pb.MsgHeartbeat, Position{}, &pb.Message{Commit: new(uint64(commit.Index))})
	}
}

// reconfigure takes Raft from one configuration to another. Voters come before they
// go, so that it is never left with none.
func (g *Group) reconfigure(old, next *Configuration) {
	apply := func(kind pb.ConfChangeType, m Member) {
		g.raft.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: new(uint64(m.ID))})
	}
	for _, m := range next.Members {
		if m.Voter && !old.isVoter(m.ID) {
			apply(pb.ConfChangeAddNode, m)
		}
	}
	for _, m := range next.Members {
		if !m.Voter && (old.member(m.ID) == nil || old.isVoter(m.ID)) {
			apply(pb.ConfChangeAddLearnerNode, m)
		}
	}
	for _, m := range old.Members {
		if next.member(m.ID) == nil {
			apply(pb.ConfChangeRemoveNode, m)
		}
	}
	if g.lead != nil {
		g.trackFollowers(old)
		if !next.sameVoters(old) {
			g.lead.votersSince = next.At.Index
		}
	}
}

// processReady carries out all that Raft wants done.
func (g *Group) processReady() {
	for g.err == nil && g.raft != nil {
		// Entries are applied from the log, so Raft need not hand them out.
		state := g.raft.BasicStatus()
		if state.Applied < state.GetCommit() {
			g.step(&pb.Message{
				Type: new(pb.MsgStorageApplyResp), From: new(raft.LocalApplyThread),
				Entries: []*pb.Entry{{Index: state.Commit}},
			})
		}
		if !g.raft.HasReady() {
			return
		}
		ready := g.raft.Ready()
		g.noteRole(state)
		for _, m := range ready.Messages {
			if m.GetType() == pb.MsgStorageAppend {
				g.store(m)
			} else {
				g.transmit(m)
			}
		}
		g.commit = id.Index(state.GetCommit())
		g.release()
		g.adoptCommitted()
		g.clearMinLog()
	}
}

func (g *Group) noteRole(state raft.BasicStatus) {
	term, vote := id.Term(state.GetTerm()), id.Member(state.GetVote())
	if term != g.term || state.RaftState != raft.StateLeader && g.lead != nil {
		g.endLeadership()
		g.loseLeader()
	}
	if term != g.term || vote != g.vote {
		g.term, g.vote = term, vote
		g.save()
		if vote != 0 {
			g.awaitElection()
		}
	}
	if state.RaftState == raft.StateLeader && g.lead == nil {
		g.beginLeadership()
	}
}

func (g *Group) adoptCommitted() {
	for _, r := range slices.Backward(g.pending) {
		if r.At.Index <= g.commit {
			g.adopt(r)
			return
		}
	}
}

// store writes what Raft asks for. Raft may read it back at once, but the
// acknowledgements and votes that rest on it wait for the sync.
func (g *Group) store(m *pb.Message) {
	if floor := m.GetSnapshot().GetMetadata(); floor != nil {
		g.reset(Position{id.Index(floor.GetIndex()), id.Term(floor.GetTerm())})
	}
	if len(m.Entries) > 0 {
		g.append(fromRaftEntries(m.Entries))
	}
	for _, response := range m.Responses {
		if response.GetType() == pb.MsgStorageAppendResp {
			g.step(response)
		} else {
			g.holdResponse(response)
		}
	}
}

// transmit sends a message that need not wait for the disk.
func (g *Group) transmit(m *pb.Message) {
	to := g.configuration.member(id.Member(m.GetTo()))
	if to == nil || id.Term(m.GetTerm()) != g.term {
		return
	}
	at := Position{id.Index(m.GetIndex()), id.Term(m.GetLogTerm())}
	switch kind := m.GetType(); {
	case kind == pb.MsgVote:
		g.send(to.contact(), &voteRequest{last: at, handover: len(m.Context) > 0})
	case g.lead == nil || kind != pb.MsgApp && kind != pb.MsgSnap:
	case !g.live(to):
		g.raft.ReportUnreachable(m.GetTo())
	case kind == pb.MsgSnap:
		g.send(to.contact(), &ping{commit: g.position(g.commit), configuration: g.configuration, restart: true})
	default:
		g.sendAppend(to, &appendEntries{prev: at, commit: id.Index(m.GetCommit()), entries: fromRaftEntries(m.Entries)})
	}
}

// held is something that must not happen before the log is synced.
type held struct {
	after  uint64
	local  *pb.Message // for this member's Raft; or else
	packet Packet
	acks   Position // what the packet acknowledges, in which term
}

func (g *Group) holdResponse(m *pb.Message) {
	h := held{after: g.written}
	to := g.sender
	if member := g.configuration.member(id.Member(m.GetTo())); member != nil {
		to = member.contact()
	}
	response := message{from: g.self, to: id.Member(m.GetTo()), term: id.Term(m.GetTerm())}
	index := id.Index(m.GetIndex())
	switch {
	case response.to == g.self:
		h.local = m
	case m.GetType() == pb.MsgVoteResp:
		response.body = &voteReply{granted: !m.GetReject(), last: g.last()}
	case m.GetReject():
		response.body = &reject{index, Position{id.Index(m.GetRejectHint()), id.Term(m.GetLogTerm())}}
	default:
		response.body, h.acks = &ack{index, g.configuration.isVoter(g.self)}, Position{index, response.term}
	}
	if h.local == nil {
		h.packet = Packet{to.node, encode(&response)}
	}
	g.hold(h)
}

// hold drops a message rather than queue it without end behind a stalled disk.
func (g *Group) hold(h held) {
	if h.local != nil || len(g.held) < 2*maxInflightAppends {
		g.held = append(g.held, h)
	}
}

// sendSynced sends a message once all that has been written is durable.
func (g *Group) sendSynced(to contact, b body) {
	g.hold(held{after: g.written, packet: g.packet(to, b)})
	g.release()
}

func (g *Group) release() {
	n := 0
	for n < len(g.held) && g.held[n].after <= g.synced {
		n++
	}
	for i, h := range g.held[:n] {
		switch {
		case h.local != nil:
			g.stepOwn(h.local)
		case i+1 < n && g.held[i+1].covers(h):
		default:
			g.outbox = append(g.outbox, h.packet)
		}
	}
	g.held = slices.Delete(g.held, 0, n)
}

// stepOwn gives Raft this member's own vote or acknowledgement.
func (g *Group) stepOwn(m *pb.Message) {
	if id.Member(m.GetTo()) == g.self {
		m.Index = new(uint64(g.countableIndex(g.self, id.Index(m.GetIndex()))))
		g.step(m)
	}
}

func (h held) covers(earlier held) bool {
	return earlier.acks.Index != 0 && h.packet.To == earlier.packet.To &&
		h.acks.Term == earlier.acks.Term && h.acks.Index >= earlier.acks.Index
}

// A SyncPoint stands for all that a Group had written at some moment.
type SyncPoint struct {
	changes uint64
	bytes   int64
	at      time.Duration
}

// Unsynced reports whether the log needs a sync now. If so, the caller syncs it and
// then passes the point to [Group.Synced].
func (g *Group) Unsynced() (SyncPoint, bool) {
	return SyncPoint{g.written, g.writtenBytes, g.now}, g.err == nil && g.written > g.synced && !g.pace.syncWaits
}

// UnsyncedBytes returns the size of the entries that await a sync.
func (g *Group) UnsyncedBytes() int64 { return g.writtenBytes - g.syncedBytes }

// Synced tells the Group that the log is durable up to a point.
func (g *Group) Synced(now time.Duration, p SyncPoint) {
	g.run(now, func() {
		g.synced, g.syncedBytes = max(g.synced, p.changes), max(g.syncedBytes, p.bytes)
		g.pace.syncedAt = p.at
		g.release()
	})
}
