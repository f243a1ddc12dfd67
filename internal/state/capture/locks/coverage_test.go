package locks

import (
	"testing"
	"time"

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

func TestAWatchVouchesForNothingIfACPULeftAndCameBack(t *testing.T) {
	const unusedDevice = 4000
	w := testkit.Must(NewWatch(unusedDevice, 0))
	defer w.Close()
	if w.plugs == nil {
		t.Fatal("it does not listen to the kernel")
	}
	ends := testkit.Must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	testkit.Check(t, keepOnlyPlugs(ends[0]))
	w.plugs, w.plugged = &hotplugs{socket: ends[0]}, 0
	vouchesAfter := func(announcements ...string) bool {
		for _, text := range announcements {
			testkit.Must(unix.Write(ends[1], []byte(text)))
		}
		taken, _ := w.Taken()
		return taken.Empty()
	}

	if !vouchesAfter("change@/devices/system/cpu/cpu1", "online@/devices/system/memory/memory9") {
		t.Error("other announcements count as changes of CPUs")
	}
	if vouchesAfter("offline@/devices/system/cpu/cpu1", "online@/devices/system/cpu/cpu1") {
		t.Error("it says that no lock was taken, though a CPU has lost its ring")
	}
	if !vouchesAfter() {
		t.Error("it has not opened new rings")
	}
}

func TestAWatchVouchesForNothingAcrossASuspension(t *testing.T) {
	const unusedDevice = 4000
	w := testkit.Must(NewWatch(unusedDevice, 0))
	defer w.Close()
	w.suspended -= int64(time.Minute)
	if taken, _ := w.Taken(); taken.Empty() {
		t.Error("it says that no lock was taken, though CPUs have lost their rings")
	}
	if taken, _ := w.Taken(); !taken.Empty() {
		t.Error("it has not opened new rings")
	}
}
