package cgroup

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnAffinityIsNarrowedOnlyIfTheGroupHasMoreCPUs(t *testing.T) {
	var all, one, after unix.CPUSet
	all.Fill()
	one.Set(CPUs()[0])
	runtime.LockOSThread() // for good, so that the thread ends with the test
	testkit.Check(t, unix.SchedSetaffinity(0, &all))
	widest, narrowed := readAffinity()
	if narrowed {
		t.Errorf("all %d CPUs count as narrowed", widest.Count())
	}
	testkit.Check(t, unix.SchedSetaffinity(0, &one))
	own, narrowed := readAffinity()
	testkit.Check(t, unix.SchedGetaffinity(0, &after))
	if own != one || after != one || narrowed != (widest != one) {
		t.Errorf("with one CPU of %d it found %d, left %d, and says %v", widest.Count(), own.Count(), after.Count(), narrowed)
	}
}
