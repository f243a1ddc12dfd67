//go:build linux

// Driftwell replicates an unmodified stateful container across edge sites. This
// one binary is the node, the catalog and the command line.
package main

import (
	"os"
	"path/filepath"

	"github.com/driftwell/driftwell/internal/cli"
	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/state/capture"
)

func main() {
	nameProcess()
	capture.Init() // A node starts this binary again as its flusher, and there this does not return.
	container.Exit(cli.Main())
}

// nameProcess makes top and ps show the program's name. The kernel names a process
// after the file that it was started from, which for a node is /proc/self/exe.
func nameProcess() {
	threads, _ := filepath.Glob("/proc/self/task/*/comm")
	for _, thread := range threads {
		_ = os.WriteFile(thread, []byte(filepath.Base(os.Args[0])), 0) // the name is only a convenience
	}
}
