package cgroup

import (
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/cgroups/fs2"
	"github.com/opencontainers/cgroups/fscommon"
)

// HeldBytes returns the memory that is charged to g and cannot be taken back by dropping
// cached files. It is zero for a group that is gone, or that has no memory controller.
func (g Group) HeldBytes() int64 {
	usage := "memory.usage_in_bytes"
	if cgroups.IsCgroup2UnifiedMode() {
		usage = "memory.current"
	}
	cached := g.CachedBytes()
	return max(0, number(g.Dir("memory"), usage)-cached)
}

// CachedBytes returns the cached files that are charged to g.
func (g Group) CachedBytes() int64 {
	stat := g.memoryStat()
	return stat[withChildren("active_file")] + stat[withChildren("inactive_file")]
}

// RereadBytes returns how much g has ever read into the cache that had been dropped from it.
func (g Group) RereadBytes() int64 {
	return g.memoryStat()[withChildren("workingset_refault_file")] * int64(os.Getpagesize())
}

// withChildren returns the name of a statistic that includes the groups beneath.
func withChildren(name string) string {
	if cgroups.IsCgroup2UnifiedMode() {
		return name
	}
	return "total_" + name
}

// SocketBytes returns what the buffers of g's sockets hold, with those that have outlived a group beneath it.
// A connection is charged only once it has been accepted, and on v1 only after [Group.LimitSockets].
func (g Group) SocketBytes() int64 {
	if cgroups.IsCgroup2UnifiedMode() {
		return g.memoryStat()["sock"]
	}
	return number(g["memory"], "memory.kmem.tcp.usage_in_bytes")
}

// MemoryLimit returns the lowest limit on the memory of g and the groups above it.
func (g Group) MemoryLimit() int64 { return g.leastOfLimits(func(Group) int64 { return 0 }) }

// AvailableBytes returns how much more g can take before it, or a group above it, is out of memory.
func (g Group) AvailableBytes() int64 {
	return max(0, g.leastOfLimits(func(limited Group) int64 {
		// Version 1 does not say how much of the kernel's own memory is cache, and most of it is.
		kernelCacheBytes := limited.memoryStat()["slab_reclaimable"] + number(limited.Dir("memory"), "memory.kmem.usage_in_bytes")
		return max(0, limited.HeldBytes()-kernelCacheBytes)
	}))
}

// leastOfLimits returns the least that is left of any limit on g and the groups above it.
func (g Group) leastOfLimits(usedBytes func(Group) int64) int64 {
	const unlimited = 1 << 62 // Version 1 gives a huge number for none.
	file, lowest := "memory.limit_in_bytes", int64(math.MaxInt64)
	if cgroups.IsCgroup2UnifiedMode() {
		file = "memory.max"
	}
	for dir := g.Dir("memory"); strings.HasPrefix(dir, fs2.UnifiedMountpoint); dir = filepath.Dir(dir) {
		if limit := number(dir, file); limit > 0 && limit < unlimited {
			lowest = min(lowest, limit-usedBytes(Group{"memory": dir}))
		}
	}
	return lowest
}

func (g Group) memoryStat() map[string]int64 {
	stat := map[string]int64{}
	text, _ := os.ReadFile(filepath.Join(g.Dir("memory"), "memory.stat")) // the group may be gone
	for line := range strings.Lines(string(text)) {
		if key, value, err := fscommon.ParseKeyValue(strings.TrimSpace(line)); err == nil {
			stat[key] = int64(value)
		}
	}
	return stat
}

// number is zero for a file that is missing, or that says "max".
func number(dir, file string) int64 {
	text, _ := os.ReadFile(filepath.Join(dir, file))
	n, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return n
}
