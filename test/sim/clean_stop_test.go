package sim

import (
	"fmt"
	"testing"
	"time"
)

// A clean stop leaves a proof, and keeps the memo. These scripts are for the rules by which the two go together.

func (s *scene) expectWritesAgain() {
	s.t.Helper()
	before := s.checker.commit()
	s.until("take writes", func() bool { return s.checker.commit() > before+10 })
}

func TestACrashJustAfterACleanRestartNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for f := 1; f <= 2; f++ {
		s := newNearScene(t, f)
		for _, n := range s.nodes[f+1 : 2*f+1] {
			n.powerOff()
		}
		s.wait(2 * time.Second)
		s.stop(s.backup, s.backup.kill)
		s.cutOff(s.backup)
		s.backup.boot()
		s.wait(time.Second) // Its claim is off the disk.
		s.connect(s.backup)
		s.bounce(s.backup)
		s.expectWritesAgain()
	}
}

func TestCleanRestartsOfAllThatAreLeftNeedNoOperator(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.witness.powerOff()
	s.wait(2 * time.Second)
	s.beginStop(s.primary, s.primary.kill)
	s.stop(s.backup, s.backup.kill)
	s.until("stop", func() bool { return !s.primary.up })
	s.primary.boot()
	s.backup.boot()
	s.expectWritesAgain()
}

// The copy with the claim is an old disk once the original has run, so the original must use up the proof first.
func TestAMemoLeavesNoProofUnused(t *testing.T) {
	t.Parallel()
	withEachClaimOnADisk(t, func(s *scene, stop func(*node)) {
		s.link(s.backup, false, s.primary)
		stop(s.backup)
		old := s.backup.disk.clone()
		s.cutOff(s.witness)
		s.link(s.backup, true, s.primary)
		s.backup.boot()
		s.wait(10 * time.Second)
		s.primary.powerOff()
		s.backup.powerOff()
		s.backup.disk, s.backup.harmed = old, true
		s.connect(s.witness)
		s.backup.boot()
		s.wait(10 * time.Second)
		s.expect("continued", 0)
	})
}

// Whoever stops first holds no proof of the later ones, and may be the only voter that they meet again.
func TestAfterACleanStopOfAllVotersAnyMajorityGoesOn(t *testing.T) {
	t.Parallel()
	for f := 1; f <= 2; f++ {
		for firstAway := range 2*f + 1 {
			for _, gap := range []time.Duration{0, 4 * time.Millisecond, 12 * time.Millisecond, 2 * time.Second} {
				t.Run(fmt.Sprintf("f=%d/n%d stays away/%v apart", f, firstAway, gap), func(t *testing.T) {
					t.Parallel()
					s := newNearScene(t, f)
					voters := s.nodes[:2*f+1]
					for _, n := range voters {
						s.beginStop(n, n.kill)
						s.wait(gap)
					}
					for _, n := range voters {
						s.until("stop", func() bool { return !n.up })
					}
					for i := f; i < len(voters); i++ {
						voters[(firstAway+i)%len(voters)].boot()
					}
					s.expectWritesAgain()
				})
			}
		}
	}
}

// The backup's proof is with the witness, and stays unused while the backup goes on with the primary.
func TestASnapshotOfAStoppedMembersDiskHasNoClaim(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.link(s.backup, false, s.primary)
	s.stop(s.backup, s.backup.kill)
	old := s.backup.disk.clone()
	s.cutOff(s.witness)
	s.link(s.backup, true, s.primary)
	s.backup.boot()
	s.writeWithout(s.witness)
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.disk, s.backup.harmed = old, true
	s.expectNoID(s.backup)
}

func TestAStoppedMemberIsRecognisedByAVoterThatHasRestartedMeanwhile(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.stop(s.witness, s.witness.kill)
	s.stop(s.backup, s.backup.kill)
	s.backup.boot()
	s.expectWritesAgain()
	s.primary.powerOff()
	s.wait(time.Second)
	s.witness.boot()
	s.expectWritesAgain()
}

// withEachClaimOnADisk runs a script for each way in which a claim gets to the disk of a machine that then runs on.
func withEachClaimOnADisk(t *testing.T, script func(s *scene, stop func(*node))) {
	t.Run("a reboot is called off", func(t *testing.T) {
		s := newNearScene(t, 1)
		script(s, func(n *node) { s.stop(n, func() { n.prepareReboot(); n.kill() }) })
	})
	t.Run("0.4.0 stops", func(t *testing.T) {
		s := newNearScene(t, 1)
		s.editLog = (*node).storeProofsAsVersion4
		script(s, func(n *node) { s.stop(n, func() { n.stopAsVersion4(); n.kill() }) })
		s.expect("stop of version 4", 1)
	})
}
