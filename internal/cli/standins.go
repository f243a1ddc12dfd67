//go:build !linux

package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

// needsLinux stands in for a command that runs containers or a server. Its subcommands are only clients.
func needsLinux(name string, subcommands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: "Needs Linux", Args: cobra.ArbitraryArgs,
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE: func(cmd *cobra.Command, _ []string) error {
			return fmt.Errorf("`%s` needs Linux: run it on a server, or in a virtual machine", cmd.CommandPath())
		},
	}
	cmd.AddCommand(subcommands...)
	if len(subcommands) > 0 {
		cmd.Short += ", except for its subcommands"
	}
	return cmd
}

func newCheckCommand() *cobra.Command   { return needsLinux("check") }
func newDevCommand() *cobra.Command     { return needsLinux("dev") }
func newDoctorCommand() *cobra.Command  { return needsLinux("doctor") }
func newNodeCommand() *cobra.Command    { return needsLinux("node", newNodeSubcommands()...) }
func newCatalogCommand() *cobra.Command { return needsLinux("catalog", newUnsealCommand()) }
