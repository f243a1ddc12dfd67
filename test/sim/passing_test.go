package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/testkit"
)

// addNeighbour returns a new copy without a vote, at a voter's site.
func (s *scene) addNeighbour(voter *node) *node {
	n := s.nodes[len(s.nodes)-1]
	n.site = voter.site
	s.change(group.Change{Op: group.Add, Node: n.name, Site: n.site, Kind: group.Full})
	s.wait(4 * time.Second)
	return n
}

// Each case loses the site at every stage of the vote's passing. Nobody asks for any change after that.
func TestWritesGoOnWheneverASiteIsLostAsAVotePassesWithinIt(t *testing.T) {
	t.Parallel()
	for name, pass := range map[string]func(*scene) (from, to *node){
		"a backup is drained": func(s *scene) (_, to *node) {
			to = s.addNeighbour(s.backup)
			s.world.change(s.primary, group.Change{Op: group.Promote, Node: to.name})
			s.every(5*time.Millisecond, func() {
				if to.up {
					s.world.change(s.primary, group.Change{Op: group.Demote, Node: s.backup.name})
				}
			})
			return s.backup, to
		},
		"the primary moves beside a backup": func(s *scene) (_, to *node) {
			to = s.addNeighbour(s.backup)
			s.handOver(s.primary, to.name, group.Swap{In: to.name, Out: s.backup.name})
			return s.backup, to
		},
		"the primary moves within its site": func(s *scene) (_, to *node) {
			to = s.addNeighbour(s.primary)
			s.handOver(s.primary, to.name, group.Swap{In: to.name, Out: s.primary.name})
			return s.primary, to
		},
	} {
		for after := time.Duration(0); after < 70*time.Millisecond; after += 9 * time.Millisecond {
			t.Run(fmt.Sprint(name, " after ", after), func(t *testing.T) {
				t.Parallel()
				s := newNearScene(t, 1)
				from, to := pass(s)
				s.wait(after)
				from.powerOff()
				to.powerOff()
				s.wait(time.Second)
				s.expectWritesAgain()
			})
		}
	}
}

func TestAHandoverWithinASiteStartsNoPrimaryElsewhere(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.bounce(s.primary)
	s.until("lead", s.staffed)
	s.handOver(s.leader(), s.primary.name, group.Swap{})
	s.until("lead again", func() bool { return s.primary.leading != 0 })
	to := s.addNeighbour(s.primary)
	clear(s.Counts)
	term := s.primary.leading
	s.handOver(s.primary, to.name, group.Swap{In: to.name, Out: s.primary.name})
	for done := false; !done; s.wait(time.Millisecond) {
		var err error
		if done, err = s.primary.group.HandedOver(term, to.name); err != nil || s.backup.leading != 0 {
			t.Fatalf("the error is %v, and the backup leads in term %d", err, s.backup.leading)
		}
	}
	s.expect("handover", 2)
	s.expectWritesAgain()
}

func TestAStopoverBecomesThePrimaryIfTheHandoverCannotGoOn(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	to := s.addNeighbour(s.primary)
	s.stall(s.backup, to, time.Minute)
	s.handOver(s.primary, to.name, group.Swap{In: to.name, Out: s.primary.name})
	s.until("lead", func() bool { return s.backup.leading != 0 })
	s.expectWritesAgain()
}

func TestGroupKeepsItsPromisesWhileVotesPassWithinASite(t *testing.T) {
	t.Parallel()
	sample(t, Config{GroupOnly: true, PassesVotes: true, GatewaysConfirm: true}, "vote-taken-back")
}

// Only a voter can be elected, and nothing sends the lead on from the far copy before its app has started.
func TestAFailoverGoesToTheNearCopyThoughItHasLentItsVote(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "the far copy is the primary") {
		return
	}
	s := newNearScene(t, 1)
	near := s.addNeighbour(s.witness)
	for _, n := range s.nodes {
		s.network.link(n, s.backup).delay, s.network.link(s.backup, n).delay = ocean, ocean
	}
	s.primary.powerOff()
	s.until("fail over", func() bool { return near.leading != 0 || s.backup.leading != 0 })
	if near.leading == 0 {
		t.Error("the far copy is the primary")
	}
}

func TestWritesGoOnIfTheLeaderIsLostTooAsAVotePasses(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "the group did not take writes") {
		return
	}
	s := newNearScene(t, 2)
	to := s.addNeighbour(s.backup)
	s.change(group.Change{Op: group.Promote, Node: to.name})
	for _, n := range []*node{s.primary, s.backup, to} {
		n.powerOff()
	}
	s.expectWritesAgain()
}

func TestWritesGoOnIfAThirdVoterCrashesAsAVotePasses(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "the group did not take writes") {
		return
	}
	s := newNearScene(t, 1)
	to := s.addNeighbour(s.witness)
	s.change(group.Change{Op: group.Promote, Node: to.name})
	s.witness.powerOff()
	to.powerOff()
	s.backup.kill()
	s.wait(2 * time.Second)
	s.backup.boot()
	s.expectWritesAgain()
}
