package diskspace

import (
	"errors"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAMemberGivesWayInStepsAsItsDiskFills(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		logs, err := wal.Open(crashdisk.New(1), "log", wal.Options{})
		if err != nil {
			t.Fatal(err)
		}
		var free int64
		r := &Budget{FreeBytes: func() int64 { return free }, Log: logs.Log("s"), LimitBytes: func() int64 { return 1 << 30 }}
		takes := func(class Class, bodyBytes int64) bool { return r.ForWrite(Demand{class, 0, bodyBytes}) == nil }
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
			got.upload, got.write, got.remove = takes(Write, 512<<20), takes(Write, 0), takes(Delete, 0)
			if r.Exhausted() {
				t.Errorf("at %d MiB it leaves without waiting", step.freeMiB)
			}
			time.Sleep(floorPatience)
			got.leaves = r.Exhausted()
			if got != step {
				t.Errorf("got %+v, want %+v", got, step)
			}
			if err := r.ForWrite(Demand{Class: Write}); err != nil && !errors.Is(err, ErrDiskFull) {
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

func TestOnlyALargeCutOrAnExtensionRaisesTheLimitOfTheLog(t *testing.T) {
	logs, err := wal.Open(crashdisk.New(1), "log", wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	const partBytes = 8 << 20
	r := &Budget{FreeBytes: func() int64 { return 1 << 40 }, Log: logs.Log("s"), LimitBytes: func() int64 { return 0 }}
	part := make([]byte, partBytes)
	propose := func(cutBytes int64) bool {
		return r.ForProposal(partBytes, cutBytes) == nil && r.Log.Append([]wal.Entry{{Index: r.Log.Last() + 1, Term: 1, Data: part}}) == nil
	}
	const largeBytes = minLogSlackBytes + runningBytes + 2*partBytes
	for cutBytes := int64(partBytes); cutBytes <= largeBytes; cutBytes += partBytes {
		if !propose(cutBytes) {
			t.Fatalf("a cut was stopped at %d MiB, where no checkpoint can help it", cutBytes>>20)
		}
	}
	if r.ForProposal(partBytes, partBytes) != nil || r.ForWrite(Demand{Class: Write}) != nil {
		t.Error("the writes after a large cut are refused")
	}
	for r.ForWrite(Demand{Class: Write}) == nil {
		if !propose(partBytes) || r.LogBytes() > largeBytes+minLogSlackBytes+2*partBytes {
			t.Fatalf("writes are still taken with %d MiB of log", r.LogBytes()>>20)
		}
	}
	r.LimitLogTo(2 * r.LogBytes())
	if r.ForWrite(Demand{Class: Write}) != nil || !r.PastUsualLimit() {
		t.Error("an extension has no effect")
	}
}
