package node

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// ownMemoryPercent of a node's memory is what its process may have before garbage must go. Names may take half.
	ownMemoryPercent = 70
	// A node is quiet if it allocates less than quietBytes in quietInterval.
	quietInterval = 10 * time.Second
	quietBytes    = 8 << 20
	// worthFreeingBytes of allocations must have gone by since memory was last given back.
	worthFreeingBytes = 2 << 20
	// Both grow with the node's members, since even sleepers are counted and reported on.
	quietBytesPerMember, worthFreeingBytesPerMember = 8 << 10, 4 << 10
)

// heapShare gives tenants' copies half of what their containers have, since garbage can double it.
func heapShare(containers fair.Share) fair.Share {
	return fair.Share{Each: containers.Each / 2, All: containers.All / 2}
}

// limitGarbage has the collector work harder as the process nears the node's memory, unless the operator has set a
// limit. The node's memory may change while it runs.
func limitGarbage(ctx context.Context, memoryBytes func() int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	for lastBytes, again := int64(0), true; again; again = notify.Sleep(ctx, time.Second) {
		if bytes := memoryBytes(); bytes > 0 && bytes != lastBytes { // To set it stops the world.
			debug.SetMemoryLimit(bytes / 100 * ownMemoryPercent)
			lastBytes = bytes
		}
	}
}

// giveBackMemory collects garbage whenever the node is quiet. Go would otherwise keep
// what it needed when the node was busy, and room for as much again, for minutes.
func giveBackMemory(ctx context.Context, countMembers func() int) {
	sample := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var last, freedAt uint64
	for notify.Sleep(ctx, quietInterval) {
		runtimemetrics.Read(sample)
		allocated := sample[0].Value.Uint64()
		members := uint64(countMembers())
		isQuiet := allocated-last < quietBytes+members*quietBytesPerMember
		if isQuiet && allocated-freedAt > worthFreeingBytes+members*worthFreeingBytesPerMember {
			debug.FreeOSMemory()
			freedAt = allocated
		}
		last = allocated
	}
}

// ownMemoryBytes is what the process has resident that no file backs, or zero if that is unknown.
func ownMemoryBytes() int64 {
	var all, resident, shared int64
	pages, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(pages), &all, &resident, &shared)
	return (resident - shared) * int64(os.Getpagesize())
}
