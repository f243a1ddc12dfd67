package member

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/transfer"
	"github.com/driftwell/driftwell/internal/testkit"
)

type noNetwork struct{}

func (noNetwork) Send(id.Node, []byte)      {}
func (noNetwork) Alive(id.Node) bool        { return false }
func (noNetwork) Receiving(id.Node) bool    { return false }
func (noNetwork) RTT(id.Node) time.Duration { return 0 }

// An error would end the run, and the group would lose the vote of a member that
// it has only just made a witness.
func TestAnEntryForACopyThatWasGivenUpIsNoFailure(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		logs, err := wal.Open(crashdisk.New(1), "log", wal.Options{})
		testkit.Check(t, err)
		m := New(&Node{Config: Config{Logger: slog.Default(), Clock: func() time.Duration { return 0 }}}, catalog.Service{})
		m.life.Next(0) // its copy is never loaded
		r := &run{Member: m}
		config := driver.Config{
			Self: "a", WAL: logs, Network: noNetwork{}, Machine: r,
			Contacts: func() []id.Node { return nil }, Inquire: func(func(driver.Findings)) {},
		}
		if hasCopy {
			config.Mark = driver.FoundingMark()
		}
		r.driver, err = driver.Start(config)
		testkit.Check(t, err)
		if err := r.Apply(driver.Entry{Index: 2, Term: 1}); (err != nil) != hasCopy {
			t.Errorf("with the group believing in a copy (%t), Apply returned %v", hasCopy, err)
		}
		r.driver.Stop(false)
	}
}

func TestGatewaysAreToldWhenACopyIsAboutToAnswer(t *testing.T) {
	for doneBytes, want := range map[int64]exchange.Code{500: exchange.NoReader, 990: exchange.Starting} {
		v := &view{run: &run{}}
		v.run.copying.Store(&fetchProgress{Progress: transfer.Progress{TotalBytes: 1000, DoneBytes: doneBytes}})
		_, err := v.readCopy(t.Context(), &exchange.Request{Nearby: true})
		if refused, ok := errors.AsType[*exchange.Refused](err); !ok || refused.Code != want {
			t.Errorf("with %d bytes of 1000, a read got %v", doneBytes, err)
		}
	}
}
