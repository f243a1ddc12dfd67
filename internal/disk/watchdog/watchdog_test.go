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
	time.Sleep(time.Duration(d.delay.Load()))
	if d.fails.Load() {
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
			time.Sleep(10 * timeout)
			if changes.Load() != step.changes {
				t.Fatalf("with a disk that is %s there have been %d changes, want %d", step.disk, changes.Load(), step.changes)
			}
		}
	})
}

// stalledFiles holds up one kind of call to the files of one name, for as long as it is told to.
type stalledFiles struct {
	disk.FS
	name, call string
	stall      time.Duration
}

type stalledFile struct {
	disk.File
	*stalledFiles
}

func (d *stalledFiles) Create(path string) (disk.File, error) {
	f, err := d.FS.Create(path)
	if path != d.name {
		return f, err
	}
	return stalledFile{f, d}, err
}

func (d *stalledFiles) wait(call string) {
	if call == d.call {
		time.Sleep(d.stall)
	}
}

func (f stalledFile) ReadAt(p []byte, offset int64) (int, error) {
	f.wait("read")
	return f.File.ReadAt(p, offset)
}

func (f stalledFile) ReadDiskAt(p []byte, offset int64) (int, error) { return f.ReadAt(p, offset) }

func (f stalledFile) Sync() error {
	f.wait("sync")
	return f.File.Sync()
}

func TestAHangOfOneFileOrOnlyOfReadsIsNoticed(t *testing.T) {
	const timeout = 10 * time.Second
	for name, test := range map[string]struct {
		stalledFiles
		writeBytes int
		hung       bool
	}{
		"all reads, on an idle node": {stalledFiles{name: "probe", call: "read", stall: 5 * timeout}, 1, true},
		"one file's reads":           {stalledFiles{name: "log", call: "read", stall: 5 * timeout}, 1, true},
		"one file's syncs":           {stalledFiles{name: "log", call: "sync", stall: 5 * timeout}, 1, true},
		"a slow read":                {stalledFiles{name: "log", call: "read", stall: timeout}, 1, false},
		"a sync with much to write":  {stalledFiles{name: "log", call: "sync", stall: 5 * timeout}, 32 << 20, false},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Bubble(t, func(t *testing.T) {
				d, calls := &test.stalledFiles, new(Calls)
				d.FS = crashdisk.New(1)
				var hung atomic.Bool
				defer testkit.Run(t, func(ctx context.Context) {
					Run(ctx, Config{FS: d, Path: "probe", Calls: calls, Timeout: timeout, Logger: slog.New(slog.DiscardHandler), OnChange: hung.Store})
				})()
				time.Sleep(timeout / 4)
				go func() {
					f := testkit.Must(calls.Watch(d).Create("log"))
					testkit.Must(f.WriteAt(make([]byte, test.writeBytes), 0))
					_ = f.Sync()
					_, _ = f.ReadAt(make([]byte, 1), 0)
				}()
				time.Sleep(4 * timeout)
				if hung.Load() != test.hung {
					t.Errorf("the disk counts as hung: %t", hung.Load())
				}
				time.Sleep(2 * timeout)
				if hung.Load() && test.name == "log" {
					t.Error("the call has ended, and the disk still counts as hung")
				}
			})
		})
	}
}
