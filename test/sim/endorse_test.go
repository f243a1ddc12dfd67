package sim

import (
	"bytes"
	"flag"
	"os/exec"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

func TestAGatewayConfirmsNoStaleRead(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]Config{
		"suspicions": {Suspicious: true}, "migration": {Migrates: true}, "clean stops": {Restarts: true},
		"crashes": {Crashes: true},
	} {
		t.Run(name, func(t *testing.T) {
			goals := []string{"gateway confirmed", "gateway confirmed amid a change", "claim of a deposed leader", "handover"}
			if config.Crashes {
				goals = append(goals, "continued", "vouched")
			}
			config.GroupOnly, config.GatewaysConfirm = true, true
			sample(t, config, goals...)
		})
	}
}

// These script one clause of the rule each.

// confirms asks a node for its claim and some for their endorsements, and reports whether that confirms the read.
func (s *scene) confirms(read *gatewayRead, leader *node, endorsers ...*node) bool {
	s.t.Helper()
	if leader != nil {
		read.askForClaim(leader)
	}
	for _, n := range endorsers {
		read.askForEndorsement(n)
	}
	confirmed := read.confirm()
	s.wait(0)
	return confirmed
}

func (s *scene) confirmsNow(leader *node, endorsers ...*node) bool {
	s.t.Helper()
	return s.confirms(s.beginGatewayRead(), leader, endorsers...)
}

// separate cuts all links between two sets of nodes. The first set never notices, as if its clocks had stopped.
func (s *scene) separate(unaware, others []*node) {
	for _, a := range unaware {
		for _, b := range others {
			s.network.link(a, b).cut, s.network.link(b, a).cut = true, true
			s.network.reassess(b, a)
		}
	}
}

// addLearner gives the group a member without a vote.
func (s *scene) addLearner() *node {
	n := s.nodes[len(s.nodes)-1]
	s.change(group.Change{Op: group.Add, Node: n.name, Site: n.site, Kind: group.Full})
	s.wait(3 * time.Second)
	return n
}

func TestAGatewayNeedsAQuorumInTheLeadersTerm(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	if s.confirmsNow(s.primary) || !s.confirmsNow(s.primary, s.witness) {
		t.Fatal("a read must be confirmed with one other voter, and not without")
	}
	s.separate([]*node{s.primary}, []*node{s.backup, s.witness})
	s.until("get a new primary", func() bool { return s.backup.leading != 0 })
	s.wait(time.Second)
	if s.primary.group.Claim() == nil {
		t.Fatal("the old leader knows that it is deposed")
	}
	if s.confirmsNow(s.primary, s.backup, s.witness) {
		t.Error("the old leader is confirmed")
	}
}

func TestAGatewayCountsNoLearner(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	learner := s.addLearner()
	s.separate([]*node{s.primary, learner}, []*node{s.backup, s.witness})
	s.until("get a new primary", func() bool { return s.backup.leading != 0 })
	s.wait(time.Second)
	if claim := s.primary.group.Claim(); claim == nil || learner.group.Endorsement().Of != claim.Lead {
		t.Fatal("the learner does not follow the old leader")
	}
	// Counted as a voter, it would raise the quorum to three, so the true leader is tried too.
	if s.confirmsNow(s.primary, learner) || !s.confirmsNow(s.backup, s.witness) {
		t.Error("the learner counts")
	}
}

func TestAGatewayConfirmsNoLeaderBeforeItsFirstCommit(t *testing.T) {
	t.Parallel()
	s := newScene(t, 2)
	s.primary.powerOff()
	s.until("lose the leader", func() bool { return s.backup.group.Summary().Leader == "" })
	elected := func() bool { return s.leaderInRaft() != nil }
	s.until("elect another", elected)
	leader := s.leaderInRaft()
	hasCommitted := func() bool {
		status := leader.group.Status()
		term, _ := leader.log().Term(status.Commit) // zero if it is gone
		return term == status.Term
	}
	if hasCommitted() {
		t.Fatal("the new leader has committed already")
	}
	for !hasCommitted() {
		if s.confirmsNow(leader, s.nodes[1:5]...) {
			t.Fatal("a leader is confirmed before it has committed in its term")
		}
		s.wait(time.Millisecond)
	}
	if !s.confirmsNow(leader, s.nodes[1:5]...) {
		t.Error("the new leader is not confirmed")
	}
}

func (s *scene) leaderInRaft() *node {
	for _, n := range s.nodes {
		if n.up && n.group != nil && n.group.Confirmation().Term != 0 {
			return n
		}
	}
	return nil
}

func TestAGatewayNeedsAQuorumOfEachPendingConfiguration(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	learner, promotion := s.addLearner(), group.Change{Op: group.Promote}
	promotion.Node = learner.name
	s.until("propose the promotion", func() (proposed bool) {
		before := s.primary.log().Last()
		s.primary.step(func(g *group.Group) { _, _ = g.Change(s.primary.now(), promotion) })
		return s.primary.log().Last() > before
	})
	if s.confirmsNow(s.primary, s.witness) {
		t.Error("two of four future voters confirm a read")
	}
	if !s.confirmsNow(s.primary, s.witness, learner) {
		t.Error("three of four future voters do not confirm a read while the promotion is pending")
	}
}

func TestAGatewayCountsAVoterOnlyUnderItsID(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	read, old := s.beginGatewayRead(), s.witness.group.Status().Self
	read.askForClaim(s.primary)
	lead := read.claims[0].Lead
	s.witness.powerOff()
	s.witness.boot()
	s.until("rejoin", func() bool { return s.witness.group != nil && s.witness.group.Endorsement().Of == lead })
	if now := s.witness.group.Status().Self; now == old || now == id.Member(0) {
		t.Fatalf("the witness was member %d, and is member %d", old, now)
	}
	if s.confirms(read, nil, s.witness) {
		t.Error("a member that may have forgotten its votes stands for the voter that it was")
	}
}

func TestAGatewayCountsNoVoterOfAnotherHistory(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	before := s.witness.group.Endorsement()
	for _, n := range s.nodes[:3] {
		n.powerOff()
	}
	for _, n := range s.nodes[:3] {
		n.boot()
	}
	s.until("restart", func() bool { return s.leader() != nil })
	s.wait(5 * time.Second)
	// A second group from the same disks could reach the same term and IDs, but not the same restart.
	read, leader := s.beginGatewayRead(), s.leader()
	twin := s.witness.group.Endorsement()
	twin.Of.History = before.Of.History
	read.endorsements = append(read.endorsements, twin)
	if s.confirms(read, leader) {
		t.Error("a voter that lacks the leader's restart confirms it")
	}
	if !s.confirms(read, nil, s.witness) {
		t.Error("the true voter does not")
	}
}

func TestAGatewayConfirmsNoLessThanACopyHasApplied(t *testing.T) {
	t.Parallel()
	s := inferUnknownToTheLeader(t)
	s.read(s.primary) // so that the witness hears from it again
	confirmed := false
	for range 300 {
		s.wait(time.Millisecond)
		confirmed = s.confirmsNow(s.primary, s.witness) || confirmed
	}
	if !confirmed {
		t.Error("the witness never endorsed the leader again")
	}
}

var mutateClauses = flag.Bool("clauses", false, "run the tests that take each clause out of a rule")

// TestEachClauseOfTheGatewaysRuleIsNeeded takes each clause out of the product, and expects its script to fail.
func TestEachClauseOfTheGatewaysRuleIsNeeded(t *testing.T) {
	const rule, member = "internal/endorse/endorse.go", "internal/consensus/group/endorse.go"
	const match = "slices.Contains(endorsements, Endorsement{Of: c.Lead, By: voter})"
	matchIf := func(condition string) mutation {
		loose := "slices.ContainsFunc(endorsements, func(e Endorsement) bool { return " + condition + " })"
		return mutation{file: rule, old: match, new: loose}
	}
	expectScriptsToFail(t, "TestAGateway", map[string]clause{
		"quorum": {mutation{file: rule, old: "len(voters)/2 + 1", new: "len(voters) / 2"}, "NeedsAQuorumIn"},
		"term":   {matchIf("e.By == voter && e.Of.History == c.History"), "NeedsAQuorumIn"},
		"ID":     {matchIf("e.Of == c.Lead && e.By.Node == voter.Node"), "CountsAVoterOnly"},
		"history": {
			mutation{file: member, old: "History: history,", new: "History: history * 0,"}, "CountsNoVoterOfAnother",
		},
		"first commit": {mutation{file: member, old: "!g.established()", new: "g.lead == nil"}, "ConfirmsNoLeaderBefore"},
		"pending":      {mutation{file: member, old: "g.pending...", new: "g.pending[:0]..."}, "NeedsAQuorumOfEach"},
		"learners":     {mutation{file: member, old: "if !m.Voter {", new: "if false {"}, "CountsNoLearner"},
		"inferred commit": {
			mutation{file: "internal/consensus/group/elect.go", old: "|| last.Index > g.commit"}, "ConfirmsNoLessThan",
		},
	})
}

// clause is a part of a rule, and the end of the name of the test that must fail without it.
type clause struct {
	mutation
	script string
}

func expectScriptsToFail(t *testing.T, prefix string, clauses map[string]clause) {
	if !*mutateClauses {
		t.Skip("it needs -clauses")
	}
	for name, c := range clauses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlay, err := c.writeOverlay(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			args := []string{"test", "-overlay", overlay, "-vet=off", "-count=1", "-run", "^" + prefix + c.script, "."}
			out, _ := exec.CommandContext(t.Context(), "go", args...).CombinedOutput() // It is meant to fail.
			t.Logf("%s", out)
			if !bytes.Contains(out, []byte("--- FAIL: "+prefix+c.script)) {
				t.Error("the script has not noticed")
			}
		})
	}
}
