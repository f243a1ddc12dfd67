package diskspace

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

func TestAMemberGivesWayInStepsAsItsDiskFills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logs, err := wal.Open(crashdisk.New(1), "log", wal.Options{})
		if err != nil {
			t.Fatal(err)
		}
		var free int64
		r := &Budget{FreeBytes: func() int64 { return free }, Log: logs.Log("s"), LimitBytes: func() int64 { return 1 << 30 }}
		const entryBytes = overdraftBytes/2 + 1
		for _, step := range []struct {
			freeMiB, retainMiB                   int64
			upload, write, remove, entry, leaves bool
		}{
			{freeMiB: 8192, retainMiB: 1024, upload: true, write: true, remove: true, entry: true},
			{freeMiB: 1024, retainMiB: 128, write: true, remove: true, entry: true},
			{freeMiB: 200, remove: true, entry: true},
			{freeMiB: 100, entry: true}, // on the overdraft
			{freeMiB: 100, leaves: true},
			{freeMiB: 200, remove: true, entry: true},
			{freeMiB: 100, entry: true},
		} {
			free = step.freeMiB << 20
			got := step
			got.retainMiB, got.entry = r.RetainBytes(free)>>20, r.ForEntry(entryBytes) == nil
			got.upload, got.write, got.remove = r.ForWrite(1<<30) == nil, r.ForWrite(0) == nil, r.ForDelete() == nil
			if r.Exhausted() {
				t.Errorf("at %d MiB it leaves without waiting", step.freeMiB)
			}
			time.Sleep(floorPatience)
			if got.leaves = r.Exhausted(); got != step {
				t.Errorf("got %+v, want %+v", got, step)
			}
			if err := r.ForWrite(0); err != nil && !errors.Is(err, ErrDiskFull) {
				t.Errorf("at %d MiB the reason is %v", step.freeMiB, err)
			}
		}
	})
}

func TestOnlyTheAppThatFillsADiskIsToldThatItIsFull(t *testing.T) {
	free := int64(4 << 30)
	for _, startBytes := range []int64{1 << 20, 8 << 30} {
		bystander, culprit := &Budget{FreeBytes: func() int64 { return free }}, &Budget{FreeBytes: func() int64 { return free }}
		grown := startBytes
		for free = 4 << 30; !culprit.Crowded(grown); free, grown = free-1<<20, grown+1<<20 {
			if bystander.Crowded(startBytes) || free < WriteReserveBytes {
				t.Fatalf("with %d MiB free, the wrong app has been stopped, or none", free>>20)
			}
		}
		if free = 0; bystander.Crowded(startBytes + 1<<20) {
			t.Error("an app was told of a disk that another had filled")
		}
	}
}
