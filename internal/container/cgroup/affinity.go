package cgroup

// A process inherits its CPU affinity, but three things undo that. Libcontainer gives every process that it starts all
// of its group's CPUs. So does a kernel before 6.2, to a process that comes under another cpuset. And any process may
// ask for them. Only a cpuset holds against all three.

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/opencontainers/cgroups"
	cgroupv1 "github.com/opencontainers/cgroups/fs"
	"github.com/opencontainers/cgroups/fs2"
	"golang.org/x/sys/unix"
)

// Affinity returns the CPUs that the program was started on, and whether those are fewer than its control group has,
// as under taskset. This package calls it before it moves any process.
func Affinity() (_ unix.CPUSet, narrowed bool) { return startingAffinity() }

var startingAffinity = sync.OnceValues(readAffinity)

// readAffinity asks for every CPU for a moment, to learn which the kernel would give. The calls fail only on a machine
// with more CPUs than a set can hold, which then counts as not narrowed.
func readAffinity() (own unix.CPUSet, narrowed bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, widest unix.CPUSet
	all.Fill()
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		return own, false
	}
	err := errors.Join(unix.SchedSetaffinity(0, &all), unix.SchedGetaffinity(0, &widest))
	if err != nil || widest == own {
		return own, false
	}
	_ = unix.SchedSetaffinity(0, &own) // which it has just had
	return own, true
}

// CPUs lists those of [Affinity].
func CPUs() (cpus []int) {
	set, _ := Affinity()
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// KeepsAffinity reports whether the caller can still run on any CPU of [Affinity]. All of those may go offline.
func KeepsAffinity() bool {
	var now unix.CPUSet
	return unix.SchedGetaffinity(0, &now) == nil && slices.ContainsFunc(CPUs(), now.IsSet)
}

// PassAffinity gives [Affinity] to each thread of a process, if it is narrowed.
// A process that may have none of those CPUs stays where it is.
func PassAffinity(pid int) error {
	set, narrowed := Affinity()
	// A thread that has yet to get it may start another meanwhile.
	for passed, foundNew := map[string]bool{}, narrowed; foundNew; {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return err
		}
		foundNew = false
		for _, thread := range threads {
			if passed[thread.Name()] {
				continue
			}
			passed[thread.Name()], foundNew = true, true
			id, _ := strconv.Atoi(thread.Name()) // The kernel lists only numbers.
			err := unix.SchedSetaffinity(id, &set)
			isGone, hasNoSuchCPU := errors.Is(err, unix.ESRCH), errors.Is(err, unix.EINVAL)
			if err != nil && !isGone && !hasNoSuchCPU {
				return fmt.Errorf("set the CPU affinity of thread %d: %w", id, err)
			}
		}
	}
	return nil
}

// KeepToAffinity makes g, and lets all that will ever be in it or beneath it run only on the CPUs of [Affinity].
// It does nothing unless that is narrowed, and fails if g has no cpuset controller.
func (g Group) KeepToAffinity() error {
	if _, narrowed := Affinity(); !narrowed {
		return nil
	}
	if cgroups.IsCgroup2UnifiedMode() {
		if err := os.MkdirAll(g[unified], 0o755); err != nil {
			return err
		}
		return write(g[unified], "cpuset.cpus", listOf(CPUs()))
	}
	if g["cpuset"] == "" {
		return errors.New("the cpuset controller is not mounted")
	}
	const noProcess = -1
	return new(cgroupv1.CpusetGroup).ApplyDir(g["cpuset"], &cgroups.Resources{CpusetCpus: listOf(CPUs())}, noProcess)
}

// passControllers lets the children of a group on v2 have limits, and cpusets if they will need those.
func passControllers(dir string) error {
	_, narrowed := Affinity()
	return enableControllers(func(list string) error { return write(dir, "cgroup.subtree_control", list) }, narrowed)
}

// enableControllers asks for cpuset only once the others are on, which shows that the group holds no process.
// One that does is given cpuset alone too. But it then becomes a thread root, whose children can take no process.
func enableControllers(enable func(list string) error, withCpuset bool) error {
	if err := enable(controllers); err != nil {
		return err
	}
	if withCpuset {
		_ = enable("+cpuset") // KeepToAffinity reports its lack
	}
	return nil
}

// Confine lets g's processes, and those of groups made beneath it later, run only on those CPUs.
func (g Group) Confine(cpus []int) error {
	dir := g.Dir("cpuset")
	if cgroups.IsCgroup2UnifiedMode() {
		// Each ancestor has to pass the controller down. If one cannot, the last write fails.
		for i := len(fs2.UnifiedMountpoint); i < len(dir); i++ {
			if dir[i] == '/' {
				_ = write(dir[:i], "cgroup.subtree_control", "+cpuset")
			}
		}
	}
	return write(dir, "cpuset.cpus", listOf(cpus))
}

func listOf(cpus []int) string {
	var list []string
	for _, cpu := range cpus {
		list = append(list, strconv.Itoa(cpu))
	}
	return strings.Join(list, ",")
}
