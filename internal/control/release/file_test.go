package release_test

import (
	"runtime"
	"testing"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAForgedHistoryTakesLittleMoreMemoryThanItsSize(t *testing.T) {
	if testkit.KnownBug(t, "times its size") {
		return
	}
	const releases, bytesEach, mostTimes = 20_000, len("{},"), 30
	view := testkit.Must(testkit.Must(volume.Create(crashdisk.New(1), "volume", volume.Options{})).Head())
	testkit.Check(t, systemfile.Releases.Store(view, make([]struct{}, releases)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _ = release.Load(view) // A refusal would do too.
	runtime.ReadMemStats(&after)
	if times := int(after.TotalAlloc-before.TotalAlloc) / (releases * bytesEach); times > mostTimes {
		t.Errorf("to read it took %d times its size", times)
	}
}
