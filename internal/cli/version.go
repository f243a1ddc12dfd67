package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/packaging"
)

type version struct {
	Version string `json:"version"`
	Go      string `json:"go"`
	// Committed tells which of two builds of a release is the later.
	Committed time.Time `json:"committed,omitzero"`
}

// buildInfo returns the release's number, followed by the commit if the Go tool knew it.
func buildInfo() version {
	v := version{Version: packaging.Version(), Go: runtime.Version()}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			switch setting.Key {
			case "vcs.revision":
				v.Version += fmt.Sprintf("+%.7s", setting.Value)
			case "vcs.time":
				v.Committed, _ = time.Parse(time.RFC3339, setting.Value) // zero if it is malformed
			}
		}
	}
	return v
}

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print the version", Args: exactArgs()}
	addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return printResult(cmd, buildInfo(), func(cmd *cobra.Command, v version) error {
			return printLine(cmd, "driftwell %s, built with %s", v.Version, v.Go)
		})
	}
	return cmd
}
