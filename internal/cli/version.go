package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

type version struct {
	Version string `json:"version"`
	Go      string `json:"go"`
}

// buildInfo returns what the Go tool stamped into the binary: a tag, or else a
// version that holds the commit's time and hash.
func buildInfo() version {
	v := version{Version: "(devel)", Go: runtime.Version()}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		v.Version = info.Main.Version
	}
	return v
}

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print the version", Args: exactArgs()}
	asJSON := addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		v := buildInfo()
		if *asJSON {
			return printJSON(cmd, v)
		}
		return printLine(cmd, "driftwell %s, built with %s", v.Version, v.Go)
	}
	return cmd
}
