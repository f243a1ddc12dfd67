package sim

import (
	"testing"
	"time"
)

// The backup's copy recovers with a report from the witness's copy, which the primary never hears. The witness's
// original has missed that recovery, so its memo still recognises the backup's original.
func TestAnOriginalDoesNotResumeAfterItsCopyHasReportedToARecovery(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	for _, n := range []*node{s.backup, s.witness} {
		n.kill()
		n.moveAway()
	}
	s.link(s.witness, false, s.primary)
	s.wait(2 * time.Second)
	s.witness.boot()
	s.backup.boot()
	s.until("recover", s.backup.hasID)
	s.witness.powerOff()
	s.writeWithout(s.witness)

	s.witness.comeHome()
	s.link(s.witness, true, s.primary)
	s.witness.boot()
	s.until("repair the witness", s.witness.hasID)
	s.wait(2 * time.Second)
	s.writeWithout(s.witness)
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.comeHome()
	s.expectNoID(s.backup)
}

// The witness's copy vouches for the backup's clean stop. Its original still has that proof, unused.
func TestAnOriginalKeepsNoProofThatItsCopyMayHaveUsed(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	old := s.leaveProofWithTheWitness()
	s.witness.kill()
	s.witness.moveAway()
	s.link(s.witness, false, s.primary)
	s.wait(2 * time.Second)
	s.stall(s.primary, s.backup, time.Second) // so that the backup needs only one round
	s.witness.boot()
	s.backup.boot()
	s.until("resume", s.backup.hasID)
	s.expect("resumed", 1)
	s.witness.powerOff()
	s.writeWithout(s.witness)

	s.witness.comeHome()
	s.link(s.witness, true, s.primary)
	s.witness.boot()
	s.until("repair the witness", s.witness.hasID)
	s.wait(2 * time.Second)
	s.writeWithout(s.witness)
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.disk, s.backup.harmed = old, true
	s.expectNoID(s.backup)
}

// The witness vouches for the backup, goes back to its own clean stop, and resumes by the proof of that.
func TestARestoredHolderKeepsNoProofThatItMayHaveUsed(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	old := s.leaveProofWithTheWitness()
	s.stop(s.witness, s.witness.halt)
	stopped := s.witness.disk.clone()
	s.link(s.witness, false, s.primary)
	s.wait(2 * time.Second)
	s.witness.boot()
	s.backup.boot()
	s.until("resume", s.backup.hasID)
	s.witness.powerOff()
	s.writeWithout(s.witness)

	s.witness.disk, s.witness.harmed = stopped, true
	s.link(s.witness, true, s.primary)
	s.witness.boot()
	s.until("repair the witness", s.witness.hasID)
	s.wait(2 * time.Second)
	s.expect("resumed", 2)
	s.writeWithout(s.witness)
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.disk, s.backup.harmed = old, true
	s.expectNoID(s.backup)
}

// The backup's copy resumes by the proof at the witness's copy. The witness's original hears from neither, so the last
// run that it has heard of the backup is the one whose memo the backup's original still has.
func TestAnOriginalForgetsTheRunOfAProofThatItsCopyMayHaveUsed(t *testing.T) {
	t.Parallel()
	withEachClaimOnADisk(t, func(s *scene, stop func(*node)) {
		s.link(s.backup, false, s.primary)
		s.wait(2 * time.Second)
		stop(s.backup)
		s.link(s.backup, true, s.primary)
		s.backup.moveAway()
		s.witness.kill()
		s.witness.moveAway()
		s.link(s.witness, false, s.primary)
		s.wait(2 * time.Second)
		s.stall(s.primary, s.backup, time.Second) // so that the backup needs only one round
		s.witness.boot()
		s.backup.boot()
		s.until("resume", s.backup.hasID)
		s.expect("resumed", 1)
		s.witness.powerOff()
		s.writeWithout(s.witness)

		s.witness.comeHome()
		s.link(s.witness, true, s.primary)
		s.witness.boot()
		s.until("repair the witness", s.witness.hasID)
		s.wait(2 * time.Second)
		s.writeWithout(s.witness)
		s.primary.powerOff()
		s.backup.powerOff()
		s.backup.comeHome()
		s.expectNoID(s.backup)
	})
}
