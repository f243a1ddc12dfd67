package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

// Random seeds seldom find a hole in the rules of group/memo.go and group/vouch.go. So each rule has a script here,
// in which the checker finds a breach if the rule is taken out. No script has more than one old disk, with f = 1.

func newNearScene(t *testing.T, f int) *scene {
	s := newScene(t, f)
	s.setDelays(5 * time.Millisecond)
	s.wait(2 * time.Second)
	return s
}

// link cuts or mends both directions between a node and some others.
func (s *scene) link(n *node, works bool, others ...*node) {
	for _, other := range others {
		if other != n {
			s.network.setCut(n, other, !works)
			s.network.setCut(other, n, !works)
		}
	}
}

func (s *scene) cutOff(n *node)  { s.link(n, false, s.nodes...) }
func (s *scene) connect(n *node) { s.link(n, true, s.nodes...) }

func (n *node) hasID() bool { return n.group != nil && n.group.Summary().Self != 0 }

func (s *scene) bounce(n *node) {
	n.kill()
	n.boot()
	s.wait(50 * time.Millisecond)
}

// beginStop begins a clean one, after which the machine does as it is told.
func (s *scene) beginStop(n *node, then func()) {
	s.checker.leaving(n)
	n.whenLeft = then
	n.step(func(g *group.Group) { g.Leave(n.now()) })
}

func (s *scene) stop(n *node, then func()) {
	s.beginStop(n, then)
	s.until("stop", func() bool { return !n.up })
}

// writeWithout commits entries that only the primary and the backup have.
func (s *scene) writeWithout(witness *node) {
	s.cutOff(witness)
	before := s.checker.commit()
	s.until("commit", func() bool { return s.checker.commit() > before+20 })
}

// expectNoID gives a node with an old disk every chance to take back its ID, with only the witness to hear it.
func (s *scene) expectNoID(n *node) {
	s.t.Helper()
	s.connect(s.witness)
	s.witness.boot()
	n.boot()
	s.wait(15 * time.Second)
	if n.hasID() {
		s.t.Fatalf("%s has an ID", n.name)
	}
	s.heal()
	s.awaitWrites()
	s.wait(0)
}

// recoverOnAnOldDisk leaves the backup with its ID and below its minimum log, and the primary down.
func (s *scene) recoverOnAnOldDisk() {
	old := s.backup.disk.clone()
	s.writeWithout(s.witness)
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.disk, s.backup.harmed = old, true
	s.wait(time.Second)
	s.connect(s.witness)
	s.stall(s.witness, s.primary, 5*time.Second) // so that the primary does not recover first
	s.backup.boot()
	s.primary.boot()
	for !s.backup.hasID() && s.now < patience {
		s.wait(time.Millisecond)
	}
	s.primary.powerOff()
	s.wait(time.Second)
	if s.backup.group.Status().MinLog.Index == 0 {
		s.t.Fatal("the backup is not below a minimum log")
	}
}

func TestAnOldDiskGetsNoMemoFromTheNewOne(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	old := s.backup.disk.clone()
	s.writeWithout(s.witness)
	s.primary.powerOff()
	s.backup.kill()
	s.backup.disk, s.backup.harmed = old, true
	s.expectNoID(s.backup)
}

func TestAnOldDiskGetsNoMemoByStartingAndDying(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	old := s.backup.disk.clone()
	s.writeWithout(s.witness)
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.disk, s.backup.harmed = old, true
	s.connect(s.witness)
	s.backup.boot()
	s.wait(time.Second)
	s.backup.kill()
	s.expectNoID(s.backup)
}

func TestAnOldDiskGetsNoMemoBelowItsMinimumLog(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.recoverOnAnOldDisk()
	s.backup.kill()
	s.expectNoID(s.backup)
}

func TestADamagedLogHasNoMemo(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.writeWithout(s.witness)
	s.primary.powerOff()
	s.backup.kill()
	s.backup.harmed = true
	isOther := func(path string) bool { return !strings.HasSuffix(path, ".wal") }
	path := slices.Max(slices.DeleteFunc(s.backup.disk.Files(), isOther))
	file := testkit.Must(s.backup.disk.Open(path))
	content := make([]byte, testkit.Must(file.Size()))
	testkit.Must(file.ReadAt(content, 0))
	// The last frames stay whole, so the disk still ends where the memo says.
	end := int64(len(bytes.TrimRight(content, "\x00")))
	for offset := max(end-1500, 0); offset < end-1000; offset += 10 {
		testkit.Check(t, s.backup.disk.FlipBit(path, offset, 0))
	}
	s.expectNoID(s.backup)
	s.expect("log-damaged", 1)
}

func TestAnOriginalDoesNotResumeAfterItsCopyHasRecovered(t *testing.T) {
	t.Parallel()
	for name, witnessRestarts := range map[string]func(*node){
		"the witness runs on":      func(*node) {},
		"the witness has its memo": (*node).kill,
		"the witness forgets":      (*node).powerOff,
	} {
		t.Run(name, func(t *testing.T) {
			s := newNearScene(t, 1)
			s.backup.kill()
			s.backup.moveAway()
			s.link(s.primary, false, s.witness) // so that no leader gives the copy a new ID
			s.wait(time.Second)
			s.backup.boot()
			for !s.backup.hasID() && s.now < patience {
				s.wait(time.Millisecond)
			}
			s.publishAfter = s.now + patience // so that no inquiry learns of the restart
			s.writeWithout(s.witness)
			s.expect("recovered", 1)
			s.primary.powerOff()
			s.backup.powerOff()
			s.backup.comeHome()
			witnessRestarts(s.witness)
			s.expectNoID(s.backup)
		})
	}
}

func TestAnOriginalDoesNotResumeAfterItsCopyHasHadANewID(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.backup.kill()
	s.backup.moveAway()
	// The witness never hears the copy, and has the change of voters in its log but not the commit.
	s.link(s.backup, false, s.witness)
	s.backup.boot()
	last := s.checker.configuration.At
	for s.checker.configuration.At == last && s.now < patience {
		s.wait(time.Millisecond)
	}
	s.cutOff(s.witness)
	s.wait(100 * time.Millisecond)
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.comeHome()
	s.expectNoID(s.backup)
}

func TestAnOriginalDoesNotResumeAfterItsCopyHasProvedACleanStop(t *testing.T) {
	t.Parallel()
	withEachClaimOnADisk(t, func(s *scene, stop func(*node)) {
		s.cutOff(s.witness)
		stop(s.backup)
		s.backup.moveAway()
		s.backup.boot()
		s.writeWithout(s.witness)
		s.expect("resumed", 1)
		s.primary.powerOff()
		s.backup.powerOff()
		s.backup.comeHome()
		s.expectNoID(s.backup)
	})
}

// The witness is cut off and loses its vote, so a recovery does not ask it. The original has that change in its log,
// but not its commit.
func TestAVoterThatIsLeavingLetsNoOriginalIn(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	fourth := s.nodes[3]
	s.change(group.Change{Op: group.Add, Node: fourth.name, Site: fourth.site, Kind: group.Witness})
	s.change(group.Change{Op: group.Promote, Node: fourth.name})
	s.wait(2 * time.Second)
	s.cutOff(s.witness)
	s.wait(2 * time.Second)
	last := s.checker.configuration.At
	demotion := group.Change{Op: group.Demote, Node: s.witness.name}
	s.primary.step(func(g *group.Group) { testkit.Must(g.Change(s.primary.now(), demotion)) })
	for s.checker.configuration.At == last && s.now < patience {
		s.wait(time.Millisecond)
	}
	s.backup.kill()
	s.backup.moveAway()
	s.wait(time.Second)
	s.link(s.primary, false, fourth) // so that no leader gives the copy a new ID
	s.wait(time.Second)
	s.backup.boot()
	s.until("recover", s.backup.hasID)
	s.writeWithout(fourth)
	s.expect("recovered", 1)
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.comeHome()
	s.link(s.backup, true, s.witness)
	s.backup.boot()
	s.wait(time.Second)
	s.connect(fourth)
	s.expectNoID(s.backup)
}

func TestMembersWithMemosDoNotReviveAGroupThatHasMovedOn(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.backup.kill()
	s.witness.kill()
	// An operator has recovered the service from the primary's node, which ends this incarnation.
	s.primary.powerOff()
	s.catalog.ended = true
	s.backup.boot()
	s.witness.boot()
	s.wait(15 * time.Second)
	s.expect("continued", 0)
}

// restoreMemory takes a snapshot of the backup's machine, memory and all, and goes back to it after more writes.
func (s *scene) restoreMemory() {
	s.cutOff(s.witness)
	s.backup.kill()
	disk, memory := s.backup.disk.clone(), s.backup.memory.Clone()
	s.backup.boot()
	s.writeWithout(s.witness)
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.disk, s.backup.memory, s.backup.harmed = disk, memory, true
}

func TestAMachineThatLearnsOfItsRestoreHasNoMemo(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.restoreMemory()
	s.backup.memory = nil
	s.expectNoID(s.backup)
}

func TestAMemoFromASnapshotIsRefusedByAVoterThatHasHeardALaterRun(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.backup.kill()
	disk, memory := s.backup.disk.clone(), s.backup.memory.Clone()
	s.backup.boot()
	s.wait(time.Second)
	s.writeWithout(s.witness)
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.disk, s.backup.memory, s.backup.harmed = disk, memory, true
	s.expectNoID(s.backup)
}

// This is outside the fault model, and docs/guarantees.md says so. The test keeps that page true.
func TestAnUnannouncedRestoreOfMemoryCanBringBackAMemo(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.restoreMemory()
	s.connect(s.witness)
	s.backup.boot()
	s.runFor(15 * time.Second)
	if s.err == nil || !strings.Contains(s.err.Error(), "has resumed by its memo") {
		t.Errorf("got %v, want the old disk to resume", s.err)
	}
}

// vouchFor repeats an operator's word, as the command does, until the nodes have IDs.
func (s *scene) vouchFor(nodes []*node, off ...*node) {
	s.t.Helper()
	s.until("go on by the operator's word", func() bool {
		var waiting error
		for _, n := range nodes {
			waiting = errors.Join(waiting, n.vouch(off...))
		}
		return waiting == nil
	})
}

// The leader takes the returning voter's vote in order to give it a new ID, and only the lost voter could commit that.
func TestAWordCountsAVoterThatReturnedAsAnotherWasLost(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "the group did not go on by the operator's word") {
		return
	}
	s := newNearScene(t, 1)
	s.witness.powerOff()
	s.expectWritesAgain()
	s.stall(s.backup, s.primary, time.Minute)
	s.witness.boot()
	s.until("begin to admit the witness", func() bool { return s.Counts["replaced"] > 0 })
	s.backup.powerOff()
	s.wait(5 * time.Second)
	s.vouchFor([]*node{s.primary, s.witness}, s.backup)
	s.expectWritesAgain()
}

func TestAWordIsRefusedForALogBelowItsMinimum(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.recoverOnAnOldDisk()
	for _, n := range []*node{s.backup, s.witness} {
		n.powerOff()
		n.boot()
	}
	for range 10 {
		_ = s.witness.vouch(s.primary)
		err := s.backup.vouch(s.primary)
		s.wait(time.Second)
		if !errors.Is(err, group.ErrRefused) {
			t.Errorf("got %v, want a refusal", err)
		}
	}
}

func TestAWordIsRefusedForAnEmptyLog(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	for _, n := range s.nodes[:3] {
		n.powerOff()
	}
	_, s.backup.harmed = s.backup.disk.RemoveAll(walDir), true
	s.backup.boot()
	s.witness.boot()
	s.wait(time.Second)
	err := s.backup.vouch(s.primary)
	s.wait(group.WordLifetime)
	if !errors.Is(err, group.ErrRefused) || s.backup.hasID() {
		t.Errorf("got %v, want a refusal", err)
	}
}

// leaveProofWithTheWitness stops the backup cleanly, and returns a copy of its disk, which has the claim.
func (s *scene) leaveProofWithTheWitness() medium {
	s.link(s.backup, false, s.primary)
	s.stop(s.backup, s.backup.halt)
	s.link(s.backup, true, s.primary)
	return s.backup.disk.clone()
}

func TestAWordNeedsEveryVoterToReportOrBeOff(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	old := s.leaveProofWithTheWitness()
	s.cutOff(s.witness)
	s.primary.powerOff()
	s.primary.boot()
	s.backup.boot()
	for range 10 {
		_, _ = s.primary.vouch(), s.backup.vouch()
		s.wait(time.Second)
	}
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.disk, s.backup.harmed = old, true
	s.connect(s.witness)
	s.backup.boot()
	s.wait(10 * time.Second)
	s.expect("vouched", 0)
}

// The witness is off while the backup runs on a word, and so keeps the backup's proof. It must never be of use.
func TestAProofThatWasOffDuringAWordLetsNoOldDiskIn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		primaryRestarts, witnessReturnsFirst bool
		witnessStalls                        time.Duration // so that it does not recover at once
	}{
		"the witness recovers":        {},
		"the witness has no ID":       {witnessStalls: 3 * time.Second},
		"the witness returns first":   {witnessReturnsFirst: true},
		"the primary is vouched for":  {primaryRestarts: true, witnessStalls: 3 * time.Second},
		"that, and the witness first": {primaryRestarts: true, witnessReturnsFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newNearScene(t, 1)
			old := s.leaveProofWithTheWitness()
			// The primary gets entries of a later term, so that it will win the election, and not the backup.
			s.cutOff(s.witness)
			s.wait(time.Second)
			s.connect(s.witness)
			s.wait(2 * time.Second)
			s.stop(s.witness, s.witness.halt)
			s.wait(time.Second)
			if c.primaryRestarts {
				s.primary.powerOff()
				s.primary.boot()
			}
			s.backup.boot()
			s.vouchFor([]*node{s.primary, s.backup}, s.witness)
			s.writeWithout(s.witness)
			s.wait(2 * group.WordLifetime)
			s.backup.powerOff()
			s.wait(time.Second)
			if c.witnessReturnsFirst {
				s.link(s.witness, true, s.primary)
				s.witness.boot()
				s.wait(5 * time.Second)
			}
			s.backup.disk, s.backup.harmed = old, true
			s.connect(s.witness)
			s.stall(s.primary, s.witness, c.witnessStalls)
			s.backup.boot()
			s.witness.boot()
			s.awaitWrites()
			s.wait(0)
			s.expect("resumed", 0)
		})
	}
}

// No restart has been committed, so only the primary's disk shows that the backup has voted since its stop.
func TestAProofThatWasOffDuringAnElectionOnAWordLetsNoOldDiskIn(t *testing.T) {
	t.Parallel()
	restoreAfterAWord(t, time.Second, (*scene).electOnAWord)
}

func TestAnElectionOnAWordLetsNoOldDiskInThoughItsLeaderReportsLate(t *testing.T) {
	t.Parallel()
	restoreAfterAWord(t, 10*time.Second, (*scene).electOnAWord)
}

// A vote may be on its way by then.
func TestAWordLetsNoOldDiskInThoughNobodyWasElected(t *testing.T) {
	t.Parallel()
	restoreAfterAWord(t, time.Second, func(s *scene) {
		for ; s.Counts["vouched"] == 0 && s.now < patience; s.wait(time.Millisecond) {
			_ = s.backup.vouch(s.witness)
		}
		s.expect("vouched", 1)
	})
}

func (s *scene) electOnAWord() {
	for before := s.checker.elected; s.checker.elected == before && s.now < patience; s.wait(time.Millisecond) {
		_, _ = s.primary.vouch(s.witness), s.backup.vouch(s.witness)
	}
	if s.checker.leaders[s.checker.elected] != s.primary {
		s.t.Fatal("the primary was not elected")
	}
}

// restoreAfterAWord takes the backup back to its clean stop, before, across and after the end of an upgrade.
func restoreAfterAWord(t *testing.T, reportTakes time.Duration, giveWord func(*scene)) {
	for _, at := range []struct{ word, restore version.Cluster }{
		{version.Newest, version.Newest}, {version.Oldest, version.Newest}, {version.Oldest, version.Oldest},
	} {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			s := newNearScene(t, 1)
			s.version = version.NewGate(at.word)
			for _, n := range s.nodes[:3] { // a run keeps the gate that it began with
				n.kill()
				n.boot()
			}
			s.expectWritesAgain()
			old := s.leaveProofWithTheWitness()
			s.witness.powerOff()
			s.primary.powerOff()
			s.wait(time.Second)
			s.primary.boot()
			s.backup.boot()
			giveWord(s)
			s.version.Raise(at.restore)
			s.backup.powerOff()
			s.wait(2 * group.WordLifetime)
			s.primary.powerOff()
			s.backup.disk, s.backup.harmed = old, true
			s.connect(s.witness)
			s.stall(s.primary, s.backup, reportTakes)
			s.stall(s.primary, s.witness, reportTakes+2*time.Second) // so that it does not recover at once
			for _, n := range s.nodes[:3] {
				n.boot()
			}
			s.expectWritesAgain()
			s.expect("resumed", 0)
		})
	}
}

func TestAVoterThatWasOffDuringAWordLetsNoOriginalIn(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.witness.kill()
	s.backup.kill()
	s.backup.moveAway()
	s.wait(time.Second)
	s.backup.boot()
	s.vouchFor([]*node{s.backup}, s.witness)
	s.writeWithout(s.witness)
	s.wait(2 * group.WordLifetime)
	s.backup.powerOff()
	s.backup.comeHome()
	s.connect(s.witness)
	s.backup.boot()
	s.witness.boot()
	s.awaitWrites()
	s.wait(0)
	s.expect("continued", 0)
}

func TestWritesGoOnAfterCrashesWhileFVotersAreAway(t *testing.T) {
	t.Parallel()
	for f := 1; f <= 2; f++ {
		for killed := 1; killed <= f+1; killed++ {
			s := newNearScene(t, f)
			for _, n := range s.nodes[f+1 : 2*f+1] {
				n.powerOff()
			}
			for round := 1; round <= 3; round++ {
				s.wait(2 * time.Second)
				for _, n := range s.nodes[:killed] {
					n.kill()
					s.after(time.Second, n.boot)
				}
				s.wait(time.Second)
				before := s.checker.commit()
				took := s.until("take writes", func() bool { return s.checker.commit() > before+10 })
				s.expect("continued", round*killed)
				if took > 2*time.Second {
					t.Errorf("f = %d: writes went on %v after %d nodes had restarted", f, took, killed)
				}
			}
		}
	}
}

func TestAVoterIsRecognisedAfterTheVotersHaveChanged(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.witness.powerOff()
	s.witness.boot()
	s.wait(5 * time.Second)
	s.expect("replaced", 1)
	s.primary.powerOff()
	s.bounce(s.backup)
	s.until("lead", func() bool { return s.backup.leading != 0 })
}

func TestAMemberWithoutAQuorumAnswersAWordThatItStillWaits(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	if err := s.backup.vouch(); err != nil {
		t.Errorf("in a working group, it says %v", err)
	}
	s.cutOff(s.backup)
	s.wait(10 * time.Second)
	if err := s.backup.vouch(); err == nil || !strings.Contains(err.Error(), "no quorum") {
		t.Errorf("alone, it says %v", err)
	}
}

func TestAWordEndsTheWaitAfterABlackout(t *testing.T) {
	t.Parallel()
	for f := 1; f <= 2; f++ {
		s := newNearScene(t, f)
		back, away := s.nodes[:f+1], s.nodes[f+1:2*f+1]
		for _, n := range s.nodes[:2*f+1] {
			n.powerOff()
		}
		for _, n := range back {
			n.boot()
		}
		s.wait(10 * time.Second)
		advice := map[int]string{1: "`driftwell node vouch n0 n1 --off n2`", 2: "vouch n0 n1 n2 --off n3 --off n4`"}[f]
		if problem := s.primary.group.Summary().Problem; !strings.Contains(problem, advice) {
			t.Errorf("the problem is %q, which lacks %s", problem, advice)
		}
		s.vouchFor(back, away...)
		s.until("lead", func() bool { return s.leader() != nil && s.leader().leading != 0 })
		s.expectWrites()
		s.heal()
		s.awaitWrites()
		s.wait(0)
	}
}

func TestAWordEndsTheWaitThoughAVoterReportedBeforeItWentOff(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 2)
	for _, n := range s.nodes[:5] {
		n.powerOff()
	}
	for _, n := range s.nodes[:4] {
		n.boot()
	}
	s.wait(10 * time.Second)
	s.nodes[3].powerOff()
	s.wait(10 * time.Second)
	if problem := s.primary.group.Summary().Problem; !strings.Contains(problem, "vouch n0 n1 n2 --off n3 --off n4`") {
		t.Errorf("the problem is %q, which gives the wrong command", problem)
	}
	s.vouchFor(s.nodes[:3], s.nodes[3:5]...)
	s.until("lead", func() bool { return s.leader() != nil && s.leader().leading != 0 })
	s.expectWrites()
}

func crashAmidAChangeOfVoters(t *testing.T) *scene {
	s := newNearScene(t, 1)
	s.witness.powerOff()
	s.wait(2 * time.Second)
	demotion := group.Change{Op: group.Demote, Node: s.witness.name}
	s.primary.step(func(g *group.Group) { testkit.Must(g.Change(s.primary.now(), demotion)) })
	s.wait(6 * time.Millisecond) // one way, and not back
	s.bounce(s.primary)
	return s
}

func TestACrashAmidAChangeOfVotersNeedsNoOperator(t *testing.T) {
	t.Parallel()
	s := crashAmidAChangeOfVoters(t)
	before := s.checker.commit()
	s.until("take writes", func() bool { return s.checker.commit() > before+10 })
}

func TestAWordEndsTheWaitAfterACrashAmidAChangeOfVoters(t *testing.T) {
	t.Parallel()
	s := crashAmidAChangeOfVoters(t)
	s.vouchFor([]*node{s.primary}, s.witness)
	s.until("lead", func() bool { return s.leader() != nil && s.leader().leading != 0 })
	s.expectWrites()
}
