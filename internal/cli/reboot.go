//go:build linux

package cli

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/node"
	"github.com/driftwell/driftwell/internal/node/rewind"
)

func defaultRuntimeDir() string { return cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), "/run/driftwell-node") }

func newPrepareRebootCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prepare-reboot",
		Short: "Let this machine's stopped node keep its votes through a reboot",
		Long: "Move the record of a node's clean stop from this machine's memory to its disk.\n" +
			"The systemd units do that at shutdown, and so does a node that OpenRC or System V init stops then.\n" +
			"Otherwise run this once the node has stopped, and only if the machine is going down.",
		Args: exactArgs(),
	}
	runtimeDir := cmd.Flags().String("runtime-dir", defaultRuntimeDir(), "the node's runtime `directory`")
	cmd.RunE = func(*cobra.Command, []string) error {
		return node.PrepareReboot(*runtimeDir, readGeneration)
	}
	return cmd
}

// readGeneration returns what a node that started now would have as its [node.Config.Generation].
func readGeneration(bookmarkPath string) (uint64, error) {
	announced := rewind.IsAnnounced(os.DirFS("/"))
	bookmark := rewind.Bookmark{Path: bookmarkPath, Wary: announced}
	generation, stop, err := rewind.Watch(rewind.KernelLog, bookmark, func() {})
	switch {
	case err == nil:
		stop()
	case !announced: // The node's memos cannot have rested on the kernel's log.
		err = nil
	}
	return generation, err
}
