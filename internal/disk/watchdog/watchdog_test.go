package watchdog

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

// slowDisk takes as long over each probe as it is told to, and may then fail it.
type slowDisk struct {
	disk.FS
	delay atomic.Int64
	fails atomic.Bool
}

func (d *slowDisk) Create(path string) (disk.File, error) {
	if time.Sleep(time.Duration(d.delay.Load())); d.fails.Load() {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(path)
}

func TestOnlyADiskThatStopsIsHung(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const timeout = 10 * time.Second
		d := &slowDisk{FS: crashdisk.New(1)}
		var changes atomic.Int64
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go Run(ctx, Config{FS: d, Path: "probe", Timeout: timeout, Logger: slog.New(slog.DiscardHandler), OnChange: func(hung bool) {
			if hung != (changes.Add(1)%2 == 1) {
				t.Errorf("told twice that hung is %t", hung)
			}
		}})
		for _, step := range []struct {
			disk    string
			delay   time.Duration
			fails   bool
			changes int64
		}{
			{"idle", 0, false, 0},
			{"busy", timeout * 9 / 10, false, 0},
			{"full", 0, true, 0},
			{"stopping for longer than the timeout", timeout * 11 / 10, false, 1},
			{"still slow", timeout / 2, false, 1},
			{"prompt again", timeout / 10, false, 2},
			{"idle again", 0, false, 2},
		} {
			d.delay.Store(int64(step.delay))
			d.fails.Store(step.fails)
			if time.Sleep(10 * timeout); changes.Load() != step.changes {
				t.Fatalf("with a disk that is %s there have been %d changes, want %d", step.disk, changes.Load(), step.changes)
			}
		}
	})
}
