package locks

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

// No test may take a CPU from its machine, so this one gives a watch what it would have had with only one online.
func TestAWatchVouchesForNothingAcrossAChangeOfCPUs(t *testing.T) {
	const unusedDevice = 4000
	w := testkit.Must(NewWatch(unusedDevice, 0))
	defer w.Close()
	all := len(w.rings)
	for _, r := range w.rings[1:] {
		testkit.Check(t, unix.Munmap(r.memory))
	}
	w.rings, w.cpus = w.rings[:1], "fewer"

	if taken, by := w.Taken(); taken.Empty() || !by.unknown {
		t.Error("it says that no lock was taken, though some CPUs were not watched")
	}
	if taken, _ := w.Taken(); !taken.Empty() || len(w.rings) != all {
		t.Errorf("it then has %d of %d rings, and reports %v", len(w.rings), all, taken)
	}
}
