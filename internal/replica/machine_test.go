package replica

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
)

type noNetwork struct{}

func (noNetwork) Send(id.Node, []byte)      {}
func (noNetwork) Alive(id.Node) bool        { return false }
func (noNetwork) RTT(id.Node) time.Duration { return 0 }

// An error would end the stay, and the group would lose the vote of a member that
// it has only just made a witness.
func TestAnEntryForACopyThatWasGivenUpIsNoFailure(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		logs, err := wal.Open(crashdisk.New(1), "log", wal.Options{})
		if err != nil {
			t.Fatal(err)
		}
		s := &stay{started: make(chan struct{})}
		s.machine = &machine{stay: s}
		config := driver.Config{Self: "a", WAL: logs, Network: noNetwork{}, Machine: s.machine, Contacts: func() []id.Node { return nil }}
		if hasCopy {
			config.Mark = driver.FoundingMark()
		}
		if s.driver, err = driver.Start(config); err != nil {
			t.Fatal(err)
		}
		close(s.started)
		if err := s.machine.Apply(driver.Entry{Index: 2, Term: 1}); (err != nil) != hasCopy {
			t.Errorf("with the group believing in a copy (%t), Apply returned %v", hasCopy, err)
		}
		s.driver.Stop(false)
	}
}
