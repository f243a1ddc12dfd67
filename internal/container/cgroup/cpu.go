package cgroup

import (
	"time"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/cgroups/fscommon"
)

// CPUTime returns how much all processes that were ever in g, or beneath it, have used. It is zero if g is gone.
func (g Group) CPUTime() time.Duration {
	if !cgroups.IsCgroup2UnifiedMode() {
		return time.Duration(number(g["cpuacct"], "cpuacct.usage"))
	}
	microseconds, _ := fscommon.GetValueByKey(g[unified], "cpu.stat", "usage_usec")
	return time.Duration(microseconds) * time.Microsecond
}

// Tasks counts the group's threads, if the kernel can limit them.
func (g Group) Tasks() int64 { return number(g.Dir("pids"), "pids.current") }
