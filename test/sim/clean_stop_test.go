package sim

import (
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
	s := newNearScene(t, 1)
	s.link(s.backup, false, s.primary)
	s.stop(s.backup, s.backup.kill)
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
}
