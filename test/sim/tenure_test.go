package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/testkit"
)

// These scripts are for group/tenure.go: what a voter knows of the others outlives changes of their votes.

// replace has whoever leads give a lost voter's place to a spare node.
func (s *scene) replace(lost, spare *node) {
	s.change(group.Change{Op: group.Add, Node: spare.name, Site: spare.site, Kind: group.Witness})
	s.wait(2 * time.Second)
	s.every(2*time.Millisecond, func() {
		c := group.Change{Op: group.Promote, Node: spare.name}
		if s.checker.configuration.On(spare.name).Voter {
			c = group.Change{Op: group.Demote, Node: lost.name}
		}
		if leader := s.leader(); leader != nil {
			s.world.change(leader, c)
		}
	})
}

func TestAnyVoterMayRestartAtAnyStageOfALostOnesReplacement(t *testing.T) {
	t.Parallel()
	restarts := map[string]func(*scene, *node){
		"crashes": (*scene).bounce,
		"reboots": func(s *scene, n *node) { s.stop(n, n.halt); n.boot() },
	}
	try := func(t *testing.T, f, who int, restart func(*scene, *node), after time.Duration) {
		s := newNearScene(t, f)
		for _, n := range s.nodes[f+1 : 2*f+1] {
			n.powerOff()
		}
		s.replace(s.witness, s.nodes[2*f+1])
		s.wait(after)
		restart(s, s.nodes[who])
		s.wait(time.Second)
		s.expectWritesAgain()
	}
	for f := 1; f <= 2; f++ {
		for name, restart := range restarts {
			for _, who := range []int{0, 1, 2*f + 1} {
				for after := 3 * time.Millisecond; after < 20*time.Millisecond; after += 8 * time.Millisecond {
					t.Run(fmt.Sprintf("f=%d/n%d %s after %v", f, who, name, after), func(t *testing.T) {
						t.Parallel()
						try(t, f, who, restart, after)
					})
				}
			}
		}
	}
}

// The backup's copy recovers while the fourth node has no vote, and so is not asked. It has known the original.
func TestAVoterThatWasALearnerLetsNoOriginalIn(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	fourth := s.nodes[3]
	s.change(group.Change{Op: group.Add, Node: fourth.name, Site: fourth.site, Kind: group.Witness})
	s.change(group.Change{Op: group.Promote, Node: fourth.name})
	s.wait(2 * time.Second)
	s.change(group.Change{Op: group.Demote, Node: fourth.name})
	s.wait(2 * time.Second)
	s.backup.kill()
	s.backup.moveAway()
	s.link(s.backup, false, fourth)
	s.link(s.primary, false, s.witness) // so that no leader gives the copy a new ID
	s.wait(time.Second)
	s.backup.boot()
	s.until("recover", s.backup.hasID)
	s.expect("recovered", 1)
	s.connect(s.witness)
	s.until("settle", s.staffed)
	s.handOver(s.leader(), s.primary.name, group.Swap{})
	s.until("lead", func() bool { return s.primary.leading != 0 })
	s.change(group.Change{Op: group.Promote, Node: fourth.name})
	s.wait(time.Second)
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.comeHome()
	s.connect(fourth)
	s.backup.boot()
	s.wait(15 * time.Second)
	if s.backup.hasID() {
		t.Error("the original has an ID")
	}
}

func TestTwoKilledVotersThatMissedARestartResumeBesideOneThatRuns(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 2)
	killed, lost := s.nodes[3:5], s.nodes[1:3]
	for _, n := range killed {
		n.kill()
	}
	s.wait(2 * time.Second)
	restarts := s.checker.configuration.Restarts.Count
	for _, n := range s.nodes[:3] { // Whoever leads next owes a restart.
		s.bounce(n)
		s.expectWritesAgain()
	}
	s.wait(time.Second)
	if s.checker.configuration.Restarts.Count == restarts {
		t.Fatal("there has been no restart, so the test shows nothing")
	}
	for i := range killed {
		lost[i].powerOff()
	}
	s.wait(2 * time.Second)
	for _, n := range killed {
		n.boot()
	}
	s.expectWritesAgain()
}

func TestAWordIsRefusedForADiskThatHasChangedMachines(t *testing.T) {
	t.Parallel()
	for _, moves := range []bool{false, true} {
		s := newNearScene(t, 1)
		s.backup.serial = 1
		s.bounce(s.backup)
		s.wait(2 * time.Second)
		s.witness.kill()
		s.backup.powerOff()
		if moves {
			s.backup.serial = 2
		}
		s.wait(time.Second)
		s.backup.boot()
		s.wait(time.Second)
		err := s.backup.vouch(s.witness)
		s.wait(group.WordLifetime)
		if errors.Is(err, group.ErrRefused) != moves || s.backup.hasID() == moves {
			t.Errorf("if it is %t that the disk has moved, the answer is: %v", moves, err)
		}
	}
}

func TestACleanRestartOutlivesTheLossOfAnyVoterMeanwhile(t *testing.T) {
	t.Parallel()
	for lost := range 2 {
		s := newNearScene(t, 1)
		s.stop(s.witness, s.witness.kill)
		s.nodes[lost].powerOff()
		s.wait(time.Second)
		s.witness.boot()
		s.expectWritesAgain()
	}
}

// shutDown stops the witness with its machine. Its nearest voter, and so the holder of its proof, is the backup.
func (s *scene) shutDown() {
	n := s.witness
	s.network.link(n, s.primary).delay = ocean
	s.checker.leaving(n)
	n.whenLeft = n.halt
	n.step(func(g *group.Group) { g.Leave(n.now()) })
	s.until("stop", func() bool { return !n.up })
}

func TestARebootOutlivesTheLossOfAVoterThatHoldsNoProof(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.shutDown()
	s.primary.powerOff()
	s.wait(time.Second)
	s.witness.boot()
	s.expectWritesAgain()
}

// If the disk could do with either voter's word, it could be used twice.
func TestARebootOutlivesTheLossOfItsProofsHolder(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "the group did not take writes") {
		return
	}
	s := newNearScene(t, 1)
	s.shutDown()
	s.backup.powerOff()
	s.wait(time.Second)
	s.witness.boot()
	s.expectWritesAgain()
}
