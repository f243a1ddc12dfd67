package sim

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
)

// inferUnknownToTheLeader has a backup infer a commit, while the leader still leads and the witness follows it again.
func inferUnknownToTheLeader(t *testing.T) *scene {
	s := newScene(t, 1)
	s.setDelays(time.Millisecond)
	s.clients = false
	s.wait(2 * time.Second)
	leader, backup, witness := s.primary, s.backup, s.witness
	believe := func(n *node, alive bool) {
		s.network.link(n, leader).alive = alive
		n.step(func(g *group.Group) { g.LivenessChanged(n.now(), leader.name) })
	}
	// Nothing is lost. Three links stall for a moment, and both followers suspect the leader meanwhile.
	s.stall(backup, leader, 400*time.Millisecond)
	s.stall(witness, leader, 200*time.Millisecond)
	s.stall(backup, witness, 400*time.Millisecond)
	for before := leader.log().Last(); leader.log().Last() == before; {
		propose := func(data []byte) error { return leader.propose(leader.leading, data) }
		leader.check(leader.machine.(*chain).work(propose))
	}
	s.wait(20 * time.Millisecond)
	believe(backup, false)
	believe(witness, false)
	s.wait(50 * time.Millisecond)
	believe(witness, true)
	if known, inferred := leader.group.Status().Commit, backup.group.Status().Commit; inferred <= known {
		t.Fatalf("the backup has committed %d, and the leader has committed %d", inferred, known)
	} else if leader.leading == 0 {
		t.Fatal("the leader has been deposed")
	}
	return s
}

func TestALeaderConfirmsNoLessThanACopyHasApplied(t *testing.T) {
	t.Parallel()
	s := inferUnknownToTheLeader(t)
	named, applied := s.primary.group.Status().Commit, s.backup.applied
	confirmed := s.read(s.primary)
	for range 300 {
		s.wait(time.Millisecond)
		if confirmed() && named < applied {
			t.Fatalf("a read is confirmed at entry %d, and began after a copy had applied entry %d", named, applied)
		}
	}
}

func TestAnInferredCommitIsNotAppliedAfterARestart(t *testing.T) {
	t.Parallel()
	s := inferUnknownToTheLeader(t)
	known := s.primary.group.Status().Commit
	// The leader hears nothing more, and the witness holds the proof of the backup's clean stop.
	s.stall(s.backup, s.primary, time.Minute)
	s.stall(s.witness, s.primary, time.Minute)
	s.stall(s.primary, s.backup, time.Minute)
	s.checker.leaving(s.backup)
	s.backup.whenLeft = s.backup.restart
	s.backup.step(func(g *group.Group) { g.Leave(s.backup.now()) })
	s.until("resume", func() bool { return s.Counts["resumed"] == 1 })
	s.wait(50 * time.Millisecond)
	if s.backup.group.Summary().Leader != "" {
		t.Fatal("there is a later leader")
	}
	if s.backup.applied > known {
		t.Errorf("the backup has applied entry %d, and the leader would confirm reads at %d", s.backup.applied, known)
	}
}
