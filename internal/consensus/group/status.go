package group

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// stuckAfter keeps an ordinary failover or recovery from being called stuck.
const stuckAfter = 3 * time.Second

// Summary is the part of a [Status] that changes rarely.
type Summary struct {
	Leader id.Node // empty if none is known
	Term   id.Term
	Self   id.Member // zero while this run has no ID
	Kind   Kind      // zero if this node is not in the configuration
	// Admitted says that this run has an ID and has caught up with a leader since
	// it started. Until then it must answer nothing (I8, I10).
	Admitted bool
	HasCopy  bool
	// Established says that this member leads, and has committed in its term. Until then it changes nothing.
	Established bool
	// Removed says that this node is not a member, and that its copy can go.
	Removed bool
	// Forked says that the group has two histories. The member has stopped for good, and keeps its log and its copy.
	Forked bool
	// Configuration is the newest known to be committed, or nil. It must not be modified.
	Configuration *Configuration
	// Absent counts the members whose nodes have said that they are not running.
	// Nothing reads it. It is here so that the Summary changes when they do, which wakes whoever watches the group.
	Absent int
	// Problem says why this node is not part of a working group.
	Problem string
	// Stuck says that the problem has lasted, and looks like the loss of more than
	// f members.
	Stuck bool
}

// Status is one node's view of its group.
type Status struct {
	Summary
	Commit, Applied, Last id.Index
	// LastTerm is that of entry Last. Of two logs, the one with the higher is the more complete.
	LastTerm id.Term
	// MinLog is set after a recovery. This member neither votes for a log that ends before it, nor stands with one.
	MinLog Position
	// LogBytes keeps growing while fewer than f+1 copies take checkpoints.
	LogBytes int64
	Members  []MemberStatus

	NextRestart NextRestart `json:"-"`
}

// NextRestart is the one that this run would commit as the leader, if it owed one. That may be long after the cause.
type NextRestart struct {
	Nonce uint64
	// Causes counts the times that this run has learnt of a member that goes on from a disk which may be old.
	Causes uint64
}

// MemberStatus is one node's view of a member.
type MemberStatus struct {
	Member
	Up bool
	// Only the leader knows the rest.
	Match             id.Index
	HasCopy, CaughtUp bool
	// Behind says that commits take seconds to reach it, which it may not know yet.
	Behind bool
	// Recorded says that the catalog is sure to list it as a voter.
	Recorded bool
	// Uninformed says that it may still go by earlier voters, and so wait for those if the leader is lost.
	Uninformed bool
}

// Summary is cheap enough to call after every input.
func (g *Group) Summary() Summary {
	s := Summary{
		Leader: g.leader.node, Term: g.term, Self: g.self, Kind: g.kind(), Admitted: g.catchUp.admitted,
		HasCopy: g.copy.present, Established: g.established(), Removed: g.removed, Forked: g.forked, Configuration: g.configuration, Absent: len(g.absent),
	}
	if g.err != nil {
		s.Leader, s.Admitted = "", false
	}
	s.Problem, s.Stuck = g.problem()
	return s
}

func (g *Group) problem() (problem string, stuck bool) {
	lasting := g.now-g.election.since >= stuckAfter && g.rejoin.problem != catalogYoung
	switch {
	case g.err != nil:
		return "it has failed: " + g.err.Error(), false
	case g.stopping != nil:
		return "it is stopping", false
	case g.forked:
		return "it has stopped, because the service has two histories", true
	case g.forgottenBy != nil:
		return "its disk is too old to tell whether it is of the group's history, so it takes no part", true
	case g.removed:
		return "it is not a member", false
	case g.self == 0 && (g.rejoin.problem == "" || g.rejoin.leaderSeen > max(g.rejoin.began, g.now-stuckAfter)):
		return "it is rejoining the group", false
	case g.self == 0 && lasting:
		return g.rejoin.problem + g.adviseWord(), true
	case g.self == 0:
		return g.rejoin.problem, false
	case g.leader.id == 0 && !g.configuration.hasQuorum(g.live):
		return fmt.Sprintf("it has no quorum: of %d voters, %s cannot be reached or must rejoin",
			g.configuration.voters(), g.missingVoters()), lasting
	case g.leader.id == 0 && !g.configuration.hasQuorum(func(m *Member) bool { return g.live(m) && g.stays(m) }):
		return "it has no quorum without a voter that is being removed, and is waiting for " + g.missingVoters(), lasting
	case g.leader.id == 0 && g.belowMinLog() && g.rejoin.problem != "":
		return g.rejoin.problem, lasting
	case g.leader.id == 0:
		return "a leader is being elected", false
	case g.awaitsRelocation():
		return g.describeMove(), false
	case g.lead != nil && g.blocked():
		return "a change of voters is waiting for " + g.missingVoters(), false
	case g.lead != nil && g.copy.applied.Index > g.log.Last():
		return "the logs have lost entries that the leader's copy holds", true
	case g.lead != nil && !g.copy.present:
		if _, sites := g.checkpointedThrough(0); sites == 0 {
			return "no member that can be reached has a full copy", true
		}
		return "the leader has no full copy, and is waiting to hand over", false
	}
	return "", false
}

func (g *Group) missingVoters() string {
	var nodes []string
	for i := range g.configuration.Members {
		if m := &g.configuration.Members[i]; m.Voter && !g.live(m) {
			nodes = append(nodes, string(m.Node))
		}
	}
	return strings.Join(nodes, ", ")
}

// Progress returns how far the log is known to be committed, and how far this node has applied it.
func (g *Group) Progress() (commit, applied id.Index) { return g.commit, g.copy.applied.Index }

// Status describes the group as this node sees it.
func (g *Group) Status() Status {
	s := Status{
		Summary: g.Summary(), Commit: g.commit, Applied: g.copy.applied.Index,
		Last: g.last().Index, LastTerm: g.last().Term, MinLog: g.minLog, LogBytes: g.log.Bytes(g.log.First()),
	}
	s.NextRestart = NextRestart{uint64(g.options.Boot), g.restartCauses}
	if g.configuration == nil {
		return s
	}
	s.Members = make([]MemberStatus, 0, len(g.configuration.Members))
	for _, m := range g.configuration.Members {
		member := MemberStatus{Member: m, Up: g.live(&m)}
		if g.lead != nil && g.err == nil {
			f := g.lead.followers[m.ID]
			member.Match, member.Recorded = f.match, g.surelyRecorded(m.Node)
			member.HasCopy, member.CaughtUp, member.Behind = f.progress.hasCopy, f.progress.caughtUp, f.behind(g.now)
			member.Uninformed = m.ID != g.self && f.progress.configuration < g.lead.votersSince
		}
		s.Members = append(s.Members, member)
	}
	return s
}

// ConfigurationIndex is where the Configuration stands in the log, or zero if there is none.
func (s Summary) ConfigurationIndex() id.Index {
	if s.Configuration == nil {
		return 0
	}
	return s.Configuration.At.Index
}

// Voters counts the members that a quorum is a majority of.
func (s Status) Voters() (n int) {
	for _, m := range s.Members {
		if m.Voter {
			n++
		}
	}
	return n
}

// NeedsRecord reports whether a leader has a voter too many, or a member beside a voter whose vote
// it may be waiting for, and can spare none of those that the catalog lists.
func (s Status) NeedsRecord() bool {
	voters, recorded, waiting := 0, 0, false
	for _, m := range s.Members {
		if m.Voter || m.Returning {
			voters++
		} else if slices.ContainsFunc(s.Members, func(o MemberStatus) bool { return o.Voter && o.Site == m.Site }) {
			waiting = true
		}
		if m.Recorded {
			recorded++
		}
	}
	return s.Configuration != nil && (voters > 2*s.Configuration.F+1 || waiting) && recorded <= s.Configuration.F+1
}

// Nodes returns the members' nodes, in the order of the members.
func (s Status) Nodes() []id.Node {
	nodes := make([]id.Node, len(s.Members))
	for i, member := range s.Members {
		nodes[i] = member.Node
	}
	return nodes
}
