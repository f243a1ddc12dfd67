//go:build linux

package cli

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// gcPercent is below Go's default because a busy node's heap is mostly caches
	// and buffers without pointers: cheap to collect, and dear to hold twice.
	gcPercent = 70
	// cushionBytes count as live, but are never touched and so take no memory. A process
	// that only forwards has almost no live heap, and would collect many times a second.
	cushionBytes = 32 << 20
)

// tuneCollector suits the garbage collector to a process that carries requests,
// until release is called, unless the operator has set it.
func tuneCollector() (release func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	debug.SetGCPercent(gcPercent)
	cushion := make([]byte, cushionBytes)
	return func() { runtime.KeepAlive(cushion) }
}
