package capture

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
)

func TestAWriteThatSyncsIsReportedBeforeItReturns(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]int{
		"plain": 0, "O_SYNC": syscall.O_SYNC, "O_DSYNC": syscall.O_DSYNC, "direct": syscall.O_DSYNC | syscall.O_DIRECT,
	} {
		t.Run(name, func(t *testing.T) {
			p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
			var reports atomic.Int32
			p.OnSyncedWrite(func() { reports.Add(1) })
			for slot := range 2 { // The first open creates the file.
				p.must(call{Op: "open", Slot: slot, Path: "f", Flags: os.O_RDWR | os.O_CREATE | flags, Mode: 0o666})
				for range 3 { // The same bytes each time may be another's write, which has not committed.
					before := reports.Load()
					p.must(call{Op: "write", Slot: slot, Len: volume.BlockSize, Seed: 1})
					if flags != 0 && reports.Load() == before {
						t.Fatal("a write returned unreported")
					}
					p.commit()
				}
				p.must(call{Op: "close", Slot: slot})
			}
			if flags == 0 && reports.Load() > 0 {
				t.Error("a plain write was reported")
			}
		})
	}
}

func TestAFileCanBeExpectedToSyncAfterItWasOpened(t *testing.T) {
	t.Parallel()
	for place, enter := range map[string]call{"state": {Op: "statfs"}, "image": {Op: "overlay", Path: makeImage(t)}} {
		p := startPrimary(t, newVolume(t, volume.Options{}), withLayers)
		var reported atomic.Bool
		p.must(enter, create(0, "edited"))
		p.commit()
		p.OnSyncedWrite(func() { reported.Store(true) })
		p.ExpectSyncedWrites()
		p.must(call{Op: "write", Len: volume.BlockSize, Seed: 1}, call{Op: "fsync"})
		if !reported.Load() {
			t.Errorf("the writeback of a file of the %s was not reported", place)
		}
	}
}
