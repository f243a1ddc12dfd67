package member

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/partial"
	"github.com/driftwell/driftwell/internal/state/transfer"
	"github.com/driftwell/driftwell/internal/testkit"
)

type diskWithRoom struct {
	disk.FS
	freeBytes int64
}

func (d diskWithRoom) Free(string) (int64, error) { return d.freeBytes, nil }

// fetching returns a run whose partial copy lasts until something ends it.
func fetching(t *testing.T, freeBytes int64) (*run, fetchAttempt) {
	config := Config{Logger: slog.Default(), Clock: func() time.Duration { return 0 }}
	config.Disk = diskWithRoom{freeBytes: freeBytes}
	r := &run{Member: New(&Node{Config: config}, catalog.Service{})}
	silent := func(ctx context.Context) (io.ReadWriteCloser, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	r.partial.Store(partial.Start(partial.Config{Sandbox: r.Sandbox, Feed: silent}))
	t.Cleanup(r.dropPartialCopy)
	return r, fetchAttempt{stalled: time.NewTimer(copyStallTimeout)}
}

func TestAPartialCopyGivesUpTheDiskThatTheFullOneNeeds(t *testing.T) {
	const missingBytes = 1 << 30
	for spareBytes, ends := range map[int64]bool{100 << 20: false, 1 << 20: true} {
		r, attempt := fetching(t, diskspace.ForCopy(2*missingBytes)-missingBytes+spareBytes)
		r.noteProgress(attempt, transfer.Progress{TotalBytes: 2 * missingBytes, DoneBytes: missingBytes})
		if ended := r.partial.Load().Ended(); ended != ends {
			t.Errorf("with %d bytes to spare, ended is %t", spareBytes, ended)
		}
	}
}

func TestOnlyAnEarlyPartialCopyThatHasFailedMakesWayForAnother(t *testing.T) {
	for _, c := range []struct{ isEarly, fails bool }{{true, true}, {true, false}, {false, true}} {
		r, attempt := fetching(t, 1<<40)
		if c.isEarly {
			attempt.early = r.partial.Load()
		}
		if c.fails {
			r.partial.Load().Close()
		}
		r.noteProgress(attempt, transfer.Progress{TotalBytes: 1 << 30})
		if makesWay := r.partial.Load() == nil; makesWay != (c.isEarly && c.fails) {
			t.Errorf("%+v: that it makes way is %t", c, makesWay)
		}
	}
}

func TestACopyIsNotStalledWhileItTakesBlocksFromThePartialOne(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		r, attempt := fetching(t, 1<<40)
		for doneBytes := range int64(4) {
			select {
			case <-attempt.stalled.C:
				t.Fatal("it has given up on its source")
			case <-time.After(copyStallTimeout * 2 / 3):
				r.noteProgress(attempt, transfer.Progress{TotalBytes: 4, DoneBytes: doneBytes})
			}
		}
	})
}
