package sim

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// These are voters that return while another is away or returning too.

func TestACleanRestartOutlivesTheRestartOfItsProofsHolder(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.primary.powerOff()
	s.expectWritesAgain()
	s.backup.kill()
	s.backup.boot()
	s.beginStop(s.witness, func() {}) // Its node waits for other services, and it answers meanwhile.
	s.until("resume", s.backup.hasID)
	s.bounce(s.witness)
	s.expectWritesAgain()
}

func TestAVoteOutlivesAnyNumberOfCrashesOutOfReach(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.primary.powerOff()
	s.expectWritesAgain()
	s.cutOff(s.backup)
	s.wait(time.Second)
	for range 50 {
		s.bounce(s.backup)
	}
	s.connect(s.backup)
	s.expectWritesAgain()
}

// loseAsItReturns leaves the backup down with a new ID, and so the group with one voter too few.
func (s *scene) loseAsItReturns() {
	s.backup.powerOff()
	s.backup.boot()
	for !s.checker.configuration.On(s.backup.name).Returning && s.now < patience {
		s.wait(time.Millisecond)
	}
	s.backup.powerOff()
	s.wait(2 * time.Second)
}

func TestARebootedVoterReturnsWhileAnotherIsLostAsItReturns(t *testing.T) {
	t.Parallel()
	for name, oldDisk := range map[string]bool{"on its disk": false, "on an old disk": true} {
		t.Run(name, func(t *testing.T) {
			s := newNearScene(t, 2)
			old := s.witness.disk.clone()
			s.loseAsItReturns()
			s.witness.powerOff()
			if oldDisk {
				s.witness.disk, s.witness.harmed = old, true
			}
			s.witness.boot()
			s.wait(30 * time.Second)
			if !s.witness.hasID() {
				t.Fatal("it has no ID, though the group has a leader")
			}
			s.primary.powerOff()
			s.expectWritesAgain()
		})
	}
}

// They cannot tell themselves from former members on old disks, beside one that has been cut off since it left.
func TestVotersThatHaveRestartedGoOnWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]int{"all": 0, "most": 1} {
		t.Run(name, func(t *testing.T) {
			if testkit.KnownBug(t, "the group did not take writes") {
				return
			}
			s := newNearScene(t, 1)
			s.catalog.downUntil = time.Hour
			for _, step := range []func(*node){(*node).powerOff, (*node).boot} {
				for _, n := range s.nodes[first:3] {
					step(n)
				}
			}
			s.expectWritesAgain()
		})
	}
}

func TestMoreThanFVotersAreReplacedWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, `(?s)n2 is replaced.*the group did not change`) {
		return
	}
	s := newNearScene(t, 1)
	s.catalog.downUntil = time.Hour
	for i, old := range []*node{s.witness, s.backup} {
		next := s.nodes[3+i]
		s.change(group.Change{Op: group.Add, Node: next.name, Site: id.Site(next.name), Kind: group.Full})
		s.change(group.Change{Op: group.Promote, Node: next.name})
		s.change(group.Change{Op: group.Demote, Node: old.name})
		t.Logf("%s is replaced", old.name)
	}
}
