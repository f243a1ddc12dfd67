// Driftwell replicates an unmodified stateful container across edge sites. This
// one binary is the node, the catalog and the command line.
package main

import (
	"os"

	"github.com/driftwell/driftwell/internal/cli"
	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/state/capture"
)

func main() {
	// A node starts this binary again for its containers and its flusher, and in
	// those processes these calls do not return.
	container.Init()
	capture.Init()
	os.Exit(cli.Main())
}
