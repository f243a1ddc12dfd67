package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/packaging"
)

type version struct {
	Version string `json:"version"`
	Go      string `json:"go"`
}

// buildInfo returns the release's number, followed by the commit if the Go tool knew it.
func buildInfo() version {
	v := version{Version: packaging.Version(), Go: runtime.Version()}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				v.Version += fmt.Sprintf("+%.7s", setting.Value)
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
