package follow

import (
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/replica/entry"
)

// speculate shows the entries after that many, and returns how many were taken.
func (m *member) speculate(after byte, entries ...[]byte) (taken int) {
	for _, data := range entries {
		ok, err := m.Speculate([]byte{after}, data, []byte{after + 1})
		if err != nil {
			m.t.Error(err)
		}
		after++
		if !ok {
			break
		}
		taken++
	}
	return taken
}

func TestWhatIsDecodedAheadShowsOnlyOnceItCommits(t *testing.T) {
	leader, backup := newLeader(t), newMember(t)
	first, second := leader.cut("a", 1), leader.cut("b", 2)
	log := [][]byte{first[0], second[0], note(entry.Plan, "plan"), second[1], note(entry.Barrier, "")}
	backup.apply(1, nil)
	if skipped, taken := backup.speculate(2, log[1]), backup.speculate(1, log...); skipped != 0 || taken != 4 {
		t.Fatalf("%d entries were decoded ahead out of turn, and %d before the barrier", skipped, taken)
	}
	backup.checkpoint()
	backup.expect(1)
	if backup.volume.Stats().Newest != 2 || len(backup.Plan()) > 0 {
		t.Fatalf("version %d is decoded, and the plan is %q", backup.volume.Stats().Newest, backup.Plan())
	}
	backup.apply(1, log[0])
	backup.expect(2, "a")
	backup.apply(1, log[1:]...)
	backup.expect(6, "a", "b")
}

func TestANewTermReplacesWhatWasDecodedAhead(t *testing.T) {
	old, successor := newLeader(t), newLeader(t)
	lost, kept := append(old.cut("lost", 3), old.cut("lost too", 1)...), successor.cut("kept", 2)
	for committed := range 3 {
		backup := newMember(t)
		backup.apply(1, append([][]byte{nil}, lost[:committed]...)...)
		if taken := backup.speculate(backup.applied, lost[committed:]...); taken != len(lost)-committed {
			t.Fatalf("%d entries were decoded ahead", taken)
		}
		backup.applied = 100 // marks differ from term to term
		backup.apply(2, kept...)
		backup.expect(102, "kept")
	}
}

func TestForeseeingMayRaceWithApplying(t *testing.T) {
	leader, backup := newLeader(t), newMember(t)
	log, names := [][]byte{nil}, []string{}
	for name := 'a'; name <= 'z'; name++ {
		log, names = append(log, leader.cut(string(name), 1+int(name)%2)...), append(names, string(name))
	}
	var speculating sync.WaitGroup
	for i, data := range log {
		speculating.Go(func() { backup.speculate(byte(i), log[i:min(i+3, len(log))]...) })
		backup.apply(1, data)
	}
	speculating.Wait()
	backup.expect(byte(len(log)), names...)
}
