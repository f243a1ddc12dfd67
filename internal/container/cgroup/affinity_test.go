package cgroup

import (
	"runtime"
	"strings"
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

// modelGroup follows the kernel's rules for cgroup.subtree_control on v2. A write takes effect whole or not at all.
type modelGroup struct {
	offered, enabled string
	hasProcesses     bool
}

func (g *modelGroup) enable(list string) error {
	for _, controller := range strings.Fields(list) {
		if !strings.Contains(g.offered+" ", controller+" ") {
			return unix.ENOENT
		}
	}
	if g.hasProcesses && strings.Contains(list, "+memory") { // The others are threaded controllers.
		return unix.EBUSY
	}
	g.enabled += list
	return nil
}

// A node asks for controllers while it is still in its unit's group, and again once it has moved to a child of that.
func TestAConfinedNodeCanLeaveItsGroupAndThenHasACpusetIfOneIsOffered(t *testing.T) {
	for offered, wantsCpuset := range map[string]bool{controllers + " +cpuset": true, controllers: false} {
		g := modelGroup{offered: offered, hasProcesses: true}
		_ = enableControllers(g.enable, true)
		if g.enabled != "" {
			t.Fatalf("%s has made the group a thread root, whose children can take no process", g.enabled)
		}
		g.hasProcesses = false
		testkit.Check(t, enableControllers(g.enable, true))
		if !strings.Contains(g.enabled, controllers) || strings.Contains(g.enabled, "+cpuset") != wantsCpuset {
			t.Errorf("of %s, the children have %s", offered, g.enabled)
		}
	}
}

// It replaces the whole process's starting affinity, so it runs alone.
func TestAProcessCanBeMovedAfterTheNodesCPUsHaveGoneOffline(t *testing.T) {
	var absent unix.CPUSet
	absent.Set(1023)
	actual := startingAffinity
	t.Cleanup(func() { startingAffinity = actual })
	startingAffinity = func() (unix.CPUSet, bool) { return absent, true }
	testkit.Check(t, PassAffinity(unix.Getpid()))
	if KeepsAffinity() {
		t.Error("a container would be pinned to a CPU that is not there, and could not start")
	}
}
