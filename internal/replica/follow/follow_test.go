package follow

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/state/delta"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// member is a volume with its follower. Its marks are the numbers of the entries, from 1.
type member struct {
	*Follower
	t       *testing.T
	disk    *crashdisk.Disk
	head    *volume.View
	applied byte
}

func must[T any](t *testing.T) func(T, error) T {
	return func(value T, err error) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func newMember(t *testing.T) *member {
	m := &member{t: t, disk: crashdisk.New(1)}
	if err := Found(must[*volume.Volume](t)(volume.Create(m.disk, "v", volume.Options{})), []byte{0}); err != nil {
		t.Fatal(err)
	}
	m.crash()
	return m
}

// crash goes back to the last checkpoint.
func (m *member) crash() {
	m.disk.Crash()
	m.Follower = must[*Follower](m.t)(New(must[*volume.Volume](m.t)(volume.Open(m.disk, "v", volume.Options{}))))
	m.applied = m.Mark()[0]
}

func (m *member) checkpoint() { must[[]byte](m.t)(m.Checkpoint()) }

func newLeader(t *testing.T) *member {
	m := newMember(t)
	m.Lead()
	m.head = must[*volume.View](t)(m.volume.Head())
	return m
}

// cut writes a new file, and returns the entries of a cut with so many parts.
func (m *member) cut(name string, parts int) (entries [][]byte) {
	file := must[volume.Attr](m.t)(m.head.Create(volume.RootInode, name, volume.NewFile{}, 1))
	must[int](m.t)(m.head.WriteAt(file.Inode, bytes.Repeat([]byte(name[:1]), ((parts-1)*delta.MaxBlocks+1)*volume.BlockSize), 0, 1))
	cut := must[*volume.Cut](m.t)(m.head.Seal())
	defer cut.Release()
	err := patch.NewEncoder(m.volume, patch.Options{Workers: 1}).Encode(cut, func(part []byte, last bool) error {
		e := entry.Entry{Kind: entry.Part, Payload: part}
		if last {
			e.Moment.Locks = []byte(name)
		}
		entries = append(entries, e.Encode())
		return nil
	})
	if err != nil || len(entries) != parts {
		m.t.Fatalf("encoded %d parts, want %d: %v", len(entries), parts, err)
	}
	return entries
}

func (m *member) try(term id.Term, entries ...[]byte) error {
	for _, data := range entries {
		m.applied++
		if _, err := m.Apply(term, data, []byte{m.applied}); err != nil {
			return err
		}
	}
	return nil
}

func (m *member) apply(term id.Term, entries ...[]byte) {
	m.t.Helper()
	if err := m.try(term, entries...); err != nil {
		m.t.Fatal(err)
	}
}

func (m *member) expect(mark byte, files ...string) {
	m.t.Helper()
	view := m.volume.View()
	defer view.Close()
	var got []string
	for _, e := range must[[]volume.Entry](m.t)(view.ReadDir(volume.RootInode, "", 0)) {
		got = append(got, e.Name)
	}
	if !slices.Equal(got, files) || m.Version() != id.Version(len(files)) || m.Mark()[0] != mark {
		m.t.Fatalf("version %d has %v and mark %d, want %v and mark %d", m.Version(), got, m.Mark()[0], files, mark)
	}
}

func note(kind entry.Kind, payload string) []byte {
	return entry.Entry{Kind: kind, Payload: []byte(payload)}.Encode()
}

func TestALeaderCommitsItsCutsOneByOneAndABackupAgrees(t *testing.T) {
	leader, backup := newLeader(t), newMember(t)
	first, second := leader.cut("a", 1), leader.cut("b", 2)
	for _, m := range []*member{leader, backup} {
		m.expect(0)
		m.apply(1, first...)
		m.expect(1, "a")
		m.apply(1, second...)
		m.expect(3, "a", "b")
	}
	_, want, _ := leader.volume.Committed()
	if _, got, _ := backup.volume.Committed(); got != want {
		t.Errorf("the backup's sum is %x, and the leader's %x", got, want)
	}
}

func TestACheckpointNeverLiesInsideACut(t *testing.T) {
	parts, backup := newLeader(t).cut("a", 3), newMember(t)
	log := [][]byte{parts[0], nil, note(entry.Plan, "plan"), parts[1], parts[2]}
	for stop := range log {
		backup.apply(1, log[:stop]...)
		backup.checkpoint()
		backup.crash()
		backup.expect(0)
	}
	backup.apply(1, log...)
	backup.checkpoint()
	backup.crash()
	backup.expect(5, "a")
	if got := fmt.Sprintf("%s %s", backup.Plan(), backup.Moment().Locks); got != "plan a" {
		t.Errorf("the checkpoint's notes are %q", got)
	}
}

func TestAnUnfinishedCutIsDiscarded(t *testing.T) {
	for name, by := range map[string]struct {
		term id.Term
		data []byte
	}{"by a new term": {2, nil}, "by a barrier": {1, note(entry.Barrier, "")}} {
		t.Run(name, func(t *testing.T) {
			unfinished, backup := newLeader(t).cut("a", 2), newMember(t)
			backup.apply(1, unfinished[0], note(entry.Plan, "plan"))
			backup.apply(by.term, by.data)
			backup.expect(3)
			backup.apply(by.term, newLeader(t).cut("b", 1)...)
			backup.expect(4, "b")
			if string(backup.Plan()) != "plan" {
				t.Error("a plan was discarded with the cut around it")
			}
			if err := backup.try(by.term, unfinished[1]); !errors.Is(err, ErrDiverged) {
				t.Errorf("the rest of the discarded cut gave %v", err)
			}
		})
	}
}

func TestALeaderThatNeverCommittedFinishesTheCutThatItSetAside(t *testing.T) {
	parts, m := newLeader(t).cut("a", 2), newMember(t)
	m.apply(1, parts[0])
	m.Lead()
	if interrupted := m.Reset(); !interrupted {
		t.Fatal("Reset did not ask for the first part again")
	}
	m.applied = m.Mark()[0]
	m.apply(1, parts...)
	m.expect(2, "a")

	m = newMember(t)
	m.apply(1, parts[0])
	m.Lead()
	m.apply(2, nil)
	if interrupted := m.Reset(); interrupted {
		t.Error("Reset asked for a cut that a new term has ended")
	}
}

func TestADeposedLeaderFinishesItsOwnCutAsABackup(t *testing.T) {
	leader := newLeader(t)
	parts := leader.cut("a", 2)
	leader.cut("never committed", 1)
	leader.apply(1, parts[0])
	if interrupted := leader.Reset(); !interrupted {
		t.Fatal("Reset did not ask for the first part again")
	}
	leader.applied = leader.Mark()[0]
	leader.apply(1, parts...)
	leader.expect(2, "a")
	if interrupted := leader.Reset(); interrupted || leader.volume.Stats().Newest != 1 {
		t.Errorf("interrupted is %t, and the newest version is %d", interrupted, leader.volume.Stats().Newest)
	}
}

func TestACutFitsOnlyTheStateThatItWasMadeFrom(t *testing.T) {
	ours, theirs := newLeader(t), newLeader(t)
	first := ours.cut("a", 1)[0]
	theirs.cut("b", 1)
	for name, wrong := range map[string][]byte{
		"a repeat": first, "another history's": theirs.cut("c", 1)[0], "a later one": theirs.cut("d", 1)[0], "garbage": {0x3f},
	} {
		backup := newMember(t)
		backup.apply(1, first)
		if err := backup.try(1, wrong); !errors.Is(err, ErrDiverged) && !errors.Is(err, volume.ErrDiverged) {
			t.Errorf("%s gave %v, which would not have the copy rebuilt", name, err)
		}
		backup.expect(1, "a")
	}
}

func TestATombstoneEndsTheLogAndIsMetAgain(t *testing.T) {
	leader, backup := newLeader(t), newMember(t)
	log := slices.Concat(leader.cut("a", 1), [][]byte{note(entry.Tombstone, "")}, leader.cut("b", 1), [][]byte{nil})
	for range 2 {
		backup.apply(1, log[backup.applied:]...)
		backup.expect(1, "a")
		if !backup.Retired() {
			t.Error("the service is not retired")
		}
		backup.checkpoint()
		backup.crash()
	}
}

func TestWhateverMayBeProposedFitsInTheMark(t *testing.T) {
	m := newMember(t)
	for _, of := range []func(size int) entry.Entry{
		func(size int) entry.Entry {
			return entry.Entry{Kind: entry.Report, Moment: entry.Moment{Locks: make([]byte, size)}}
		},
		func(size int) entry.Entry { return entry.Entry{Kind: entry.Plan, Payload: make([]byte, size)} },
		func(size int) entry.Entry { return entry.Entry{Kind: entry.Placement, Payload: make([]byte, size)} },
	} {
		refused := sort.Search(2<<20, func(size int) bool { return entry.Check(of(size).Encode()) != nil })
		m.apply(1, of(refused-1).Encode())
	}
	m.checkpoint()
	m.crash()
	m.expect(3)
}

func TestALongReportOfLocksThatIsInTheLogAlreadyStopsNoCopy(t *testing.T) {
	m := newMember(t)
	m.apply(1, entry.Entry{Kind: entry.Report, Moment: entry.Moment{Quiet: true, Locks: make([]byte, 1<<20)}}.Encode())
	m.expect(1)
	if m.notes.moment.Quiet {
		t.Error("readers may show a version whose locks are not known")
	}
}
