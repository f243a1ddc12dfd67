package container

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/opencontainers/runc/libcontainer/configs"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"
)

const (
	defaultProcesses  = 4096
	defaultFiles      = 1 << 16
	cpuPeriodMicros   = 20_000 // short, so that a throttled app pauses for little
	maxPendingSignals = 4096
	// tenantLockedBytes is enough for keys. A locked page of a shared image may be one that another container paid for.
	tenantLockedBytes = 64 << 10
	// A preferred container has preferredWeight times the kernel's usualCPUShares.
	preferredWeight, usualCPUShares = 4, 1024
	// A machine that is out of memory kills a tenant's app first, then another app, and the node last.
	// Each step is worth half of the memory.
	tenantOOMScore, oomScore = 1000, 500
)

// Resources limits a container. No zero lets it take a machine from the others.
type Resources struct {
	// CPUs of zero means whatever is idle, and an equal share when nothing is.
	CPUs float64
	// Preferred makes that share several times the others'.
	Preferred bool
	// MemoryBytes of zero means half of the machine's. Past it the app is killed.
	// What it writes outside its state and scratch counts, and may fill half.
	MemoryBytes int64
	// ScratchBytes is for all scratch directories together. Zero means a quarter to
	// a half of the disk that is free at the start.
	ScratchBytes int64
	// Processes includes threads. Zero means 4,096.
	Processes int64
	// Files is how many each process may have open. Zero means 65,536.
	Files int64
}

// MachineBytes returns how much memory the machine has.
var MachineBytes = sync.OnceValue(func() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // it fails only for a bad pointer
	return int64(info.Totalram) * int64(info.Unit)
})

func (r Resources) memoryBytes() int64 { return cmp.Or(r.MemoryBytes, MachineBytes()/2) }

func (r Resources) temporaryBytes() int64 { return r.memoryBytes() / 2 }

// cgroupLimits takes the directory of the node's memory controller.
func (r Resources) cgroupLimits(memoryDir string) *specs.LinuxResources {
	limits := &specs.LinuxResources{
		Pids:   &specs.LinuxPids{Limit: new(cmp.Or(r.Processes, defaultProcesses))},
		Memory: &specs.LinuxMemory{Limit: new(r.memoryBytes())},
		CPU:    &specs.LinuxCPU{},
	}
	if canLimitSwap(memoryDir) {
		limits.Memory.Swap = limits.Memory.Limit
	}
	if r.CPUs > 0 {
		const leastQuotaMicros = 1000 // the kernel's
		quota := max(int64(r.CPUs*cpuPeriodMicros), leastQuotaMicros)
		limits.CPU.Quota, limits.CPU.Period = &quota, new(uint64(cpuPeriodMicros))
	}
	if r.Preferred {
		limits.CPU.Shares = new(uint64(preferredWeight * usualCPUShares))
	}
	return limits
}

// canLimitSwap matters because a limit on memory alone would only move a hog to the swap that all share.
func canLimitSwap(memoryDir string) bool {
	return slices.ContainsFunc([]string{"memory.memsw.limit_in_bytes", "memory.swap.max"}, func(name string) bool {
		_, err := os.Stat(filepath.Join(memoryDir, name))
		return err == nil
	})
}

// processLimits allows no core dumps, which the host's handler would store.
func (c Config) processLimits() ([]configs.Rlimit, error) {
	var own unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &own); err != nil {
		return nil, os.NewSyscallError("getrlimit", err)
	}
	files := min(uint64(cmp.Or(c.Resources.Files, defaultFiles)), own.Max)
	limits := []configs.Rlimit{
		{Type: unix.RLIMIT_NOFILE, Soft: files, Hard: files}, {Type: unix.RLIMIT_CORE},
		{Type: unix.RLIMIT_SIGPENDING, Soft: maxPendingSignals, Hard: maxPendingSignals},
	}
	locked := lockedAtStart
	if c.Tenant != "" {
		locked = unix.Rlimit{Cur: tenantLockedBytes, Max: tenantLockedBytes}
	}
	return append(limits, configs.Rlimit{Type: unix.RLIMIT_MEMLOCK, Soft: locked.Cur, Hard: locked.Max}), nil
}

// lockedAtStart is the node's limit on locked memory as it was given. On cgroup v2, libcontainer lifts the
// node's own when it makes the first container, so all later processes would inherit another limit than the first.
var lockedAtStart = func() (limit unix.Rlimit) {
	_ = unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit) // it fails only for a wrong argument
	return limit
}()

// userLimits are the sysctls of a container's user namespace. The kernel charges the inotify
// of all containers without a tenant to the host's root, so each may have only a part of that.
var userLimits = sync.OnceValue(func() map[string]string {
	const part = 4
	limits := map[string]string{"user.max_user_namespaces": "0"}
	for _, name := range []string{"max_inotify_instances", "max_inotify_watches"} {
		text, _ := os.ReadFile("/proc/sys/user/" + name) // a kernel may lack inotify
		if whole, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
			limits["user."+name] = strconv.Itoa(whole / part)
		}
	}
	return limits
})
