package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

type noNetwork struct{}

func (noNetwork) Send(id.Node, []byte)      {}
func (noNetwork) Alive(id.Node) bool        { return false }
func (noNetwork) Receiving(id.Node) bool    { return false }
func (noNetwork) RTT(id.Node) time.Duration { return 0 }

// newLoneMachine has an empty log, and a group that does or does not believe in a copy.
func newLoneMachine(t *testing.T, hasCopy bool) *machine {
	logs, err := wal.Open(crashdisk.New(1), "log", wal.Options{})
	must(t, err)
	s := &stay{member: &member{}, logs: logs, started: make(chan struct{})}
	s.machine = newMachine(t.Context(), s)
	config := driver.Config{Self: "a", WAL: logs, Network: noNetwork{}, Machine: s.machine, Contacts: func() []id.Node { return nil }}
	config.Inquire = func(func(driver.Findings)) {}
	if hasCopy {
		config.Mark = driver.FoundingMark()
	}
	s.driver, err = driver.Start(config)
	must(t, err)
	close(s.started)
	t.Cleanup(func() { s.driver.Stop(false) })
	return s.machine
}

var must = testkit.Check

// An error would end the stay, and the group would lose the vote of a member that
// it has only just made a witness.
func TestAnEntryForACopyThatWasGivenUpIsNoFailure(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		if err := newLoneMachine(t, hasCopy).Apply(driver.Entry{Index: 2, Term: 1}); (err != nil) != hasCopy {
			t.Errorf("with the group believing in a copy (%t), Apply returned %v", hasCopy, err)
		}
	}
}

func TestAPrimaryRemovedInTheMiddleOfACutNeedsNoLog(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		v, err := volume.Create(crashdisk.New(1), "v", volume.Options{})
		must(t, err)
		must(t, follow.Found(v, driver.FoundingMark()))
		follower, err := follow.New(v)
		must(t, err)
		follower.Lead()
		head, err := v.Head()
		must(t, err)
		file, err := head.Create(volume.RootInode, "large", volume.NewFile{}, 1)
		must(t, err)
		_, err = head.WriteAt(file.Inode, bytes.Repeat([]byte{1}, 2<<20), 0, 1)
		must(t, err)
		cut, err := head.Seal()
		must(t, err)
		must(t, patch.NewEncoder(v, patch.Options{}).Encode(cut, func(part []byte, last bool) (err error) {
			if !last {
				_, err = follower.Apply(1, entry.Entry{Kind: entry.Part, Payload: part}.Encode(), nil)
			}
			return err
		}))

		m := newLoneMachine(t, hasCopy)
		m.applied = 2
		if err := m.rollBack(&store{follower: follower}); (err != nil) != hasCopy {
			t.Errorf("with the group believing in a copy (%t), rollBack returned %v", hasCopy, err)
		}
	}
}
