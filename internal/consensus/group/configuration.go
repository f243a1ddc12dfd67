package group

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/id"
)

// Position names one entry of the log.
type Position struct {
	Index id.Index
	Term  id.Term
}

// Origin is where every log begins. A founder's state stands there.
var Origin = Position{Index: 1, Term: 1}

// compare orders the ends of two logs as Raft does: the greater is the better.
func (p Position) compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

func (p Position) before(q Position) bool { return p.compare(q) < 0 }

// clashes reports whether no log can hold both positions, because terms never fall along one.
// The zero Position fits any.
func (p Position) clashes(q Position) bool {
	if p.Index == 0 || q.Index == 0 {
		return false
	}
	return p.Index <= q.Index && p.Term > q.Term || p.Index >= q.Index && p.Term < q.Term
}

// Kind says what a member keeps.
type Kind uint8

// The kinds of member.
const (
	Full    Kind = iota + 1 // the log and a copy of the state
	Witness                 // the log alone
)

func (k Kind) String() string {
	switch k {
	case Full:
		return "full"
	case Witness:
		return "witness"
	}
	return "none"
}

// Boot names one run of a Group. It is random and never zero.
type Boot uint64

// Member is one line of a configuration.
type Member struct {
	ID    id.Member
	Node  id.Node
	Site  id.Site
	Kind  Kind
	Voter bool
	// Returning marks a voter that crashed and was added anew. The leader
	// promotes it once it has caught up.
	Returning bool
	// Checkpointed marks a full member whose copy is known to have reached the floor.
	// It may not give up its copy until f+1 other sites have one (I7).
	Checkpointed bool
	// Boot is the run to which the ID was given. It is zero until the node has
	// been heard from.
	Boot Boot
	// VotesSince, unless it is zero, is an index from which every configuration has had its node among [Configuration.VoterNodes].
	VotesSince id.Index
	// Acknowledged is how far it had got when this configuration was proposed.
	Acknowledged Acknowledged `json:"-"`
}

// maxMembers bounds a configuration, and with it all that is kept per member.
const maxMembers = 64

// Configuration is a group's members, and how far its logs may be truncated. Each
// change is a log entry that holds a whole new Configuration, which is in force from
// when it is known to be committed.
//
// A member may adopt a committed Configuration from anyone, even before its own log
// has the entry. That is safe because a member that lacks the entry cannot win an
// election under it. A Configuration is never modified once it is shared.
type Configuration struct {
	At      Position // of its entry
	F       int
	Floor   Position // where a new log begins, and how far any may be truncated
	NextID  id.Member
	Members []Member // at most one for each node
	// Restarts tell this history from any other.
	Restarts lineage.Restarts
	// RestartsAt is where the latest of them stand, oldest first.
	// They show a member that it is of another history when the log no longer can. A stored one may lack them.
	RestartsAt []RestartPlace
	// TermsAt gives the terms of the log's latest entries, oldest first: each lasts from its index until the next one's.
	// It may be empty.
	TermsAt []Position
	// Lossless tells which of the Restarts have undone no commit.
	Lossless Lossless `json:",omitzero"`
	// Departures are those of the nodes that have left most recently, oldest first. Some may have returned.
	Departures []Departure `json:"-"`

	// tagged says that it is encoded with tagged fields, as all are that were proposed at cluster version 3 or later.
	tagged bool
}

// RestartPlace is where a restart's entry stands. The entry before it is of the same term.
type RestartPlace struct {
	Position
	// Elections counts the entries just before it that each begin a term, and so are empty. Leaders that fell have left all but the last.
	Elections id.Index
}

// String lists the members, with a star on each voter.
func (r *Configuration) String() string {
	text := fmt.Sprintf("at %d, floor %d:", r.At.Index, r.Floor.Index)
	for _, m := range r.Members {
		text += fmt.Sprintf(" %s=%d/%s", m.Node, m.ID, m.Kind)
		if m.Voter {
			text += "*"
		}
	}
	return text
}

func (r *Configuration) clone() *Configuration {
	c := *r
	c.Members = slices.Clone(r.Members)
	return &c
}

// On returns the member on a node, or nil. A nil configuration has no members.
func (r *Configuration) On(node id.Node) *Member {
	for i := 0; r != nil && i < len(r.Members); i++ {
		if r.Members[i].Node == node {
			return &r.Members[i]
		}
	}
	return nil
}

func (r *Configuration) member(member id.Member) *Member {
	for i := range r.Members {
		if r.Members[i].ID == member {
			return &r.Members[i]
		}
	}
	return nil
}

func (r *Configuration) nodes() []id.Node {
	nodes := make([]id.Node, len(r.Members))
	for i, m := range r.Members {
		nodes[i] = m.Node
	}
	return nodes
}

// retired reports whether an ID was in the group and has left it.
func (r *Configuration) retired(member id.Member) bool {
	return member < r.NextID && r.member(member) == nil
}

func (r *Configuration) newID() id.Member {
	r.NextID++
	return r.NextID - 1
}

func (r *Configuration) countVoters(matches func(*Member) bool) int {
	n := 0
	for i := range r.Members {
		if m := &r.Members[i]; m.Voter && matches(m) {
			n++
		}
	}
	return n
}

func (r *Configuration) voters() int { return r.countVoters(func(*Member) bool { return true }) }

func (r *Configuration) quorum() int { return r.voters()/2 + 1 }

func (r *Configuration) hasQuorum(matches func(*Member) bool) bool {
	return r.countVoters(matches) >= r.quorum()
}

func (r *Configuration) isVoter(member id.Member) bool {
	m := r.member(member)
	return m != nil && m.Voter
}

// votesOn reports whether a node is among [Configuration.VoterNodes]. None is in a nil configuration.
func (r *Configuration) votesOn(node id.Node) bool {
	m := r.On(node)
	return m != nil && (m.Voter || m.Returning)
}

func (r *Configuration) sameVoters(other *Configuration) bool {
	shared := r.countVoters(func(m *Member) bool { return other.isVoter(m.ID) })
	return shared == r.voters() && shared == other.voters()
}

// sharingSites counts the voters that are at the same site as an earlier one.
func (r *Configuration) sharingSites() int {
	seen := map[id.Site]bool{}
	return r.countVoters(func(m *Member) bool {
		again := seen[m.Site]
		seen[m.Site] = true
		return again
	})
}

// quorumSites is the least number of sites that a quorum spans, given that at most
// one site has two voters.
func (r *Configuration) quorumSites() int { return r.quorum() - r.sharingSites() }

// valid reports whether a configuration from a peer or a disk is fit to hand to Raft.
func (r *Configuration) valid() bool {
	for i := range r.Members {
		m := &r.Members[i]
		if m.ID == 0 || m.ID >= r.NextID || r.member(m.ID) != m || r.On(m.Node) != m ||
			m.Kind != Full && m.Kind != Witness {
			return false
		}
	}
	return r.voters() > 0 && r.F >= 0 && r.F < maxMembers && r.Restarts.Valid() && len(r.RestartsAt) <= len(r.Restarts.Last) &&
		r.Floor.Index >= Origin.Index && r.Floor.Index <= r.At.Index
}
