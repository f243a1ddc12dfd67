package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/upgrade"
)

func newUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "See how far an upgrade of the cluster has come, and finish it",
		Long: "While you restart the nodes with a new program, the cluster stays at its old version, and any node can go\n" +
			"back to the old program. Features that need the new version are off until you finish the upgrade.",
	}
	status := &cobra.Command{
		Use: "status", Short: "Show the cluster's version, and the nodes that run an older program", Args: exactArgs(),
	}
	finish := &cobra.Command{
		Use: "finish", Short: "Raise the cluster's version, after which no node can go back", Args: exactArgs(),
	}
	return withSubcommands(cmd,
		withResult(status, printUpgrade, func(ctx context.Context, c *admin.Client, _ []string) (upgrade.Status, error) {
			return c.Upgrade(ctx)
		}),
		withResult(finish, printUpgrade, func(ctx context.Context, c *admin.Client, _ []string) (upgrade.Status, error) {
			return c.FinishUpgrade(ctx)
		}))
}

func printUpgrade(cmd *cobra.Command, s upgrade.Status) error {
	text := fmt.Sprintf("The cluster is at version %d, ", s.Version)
	switch {
	case s.Finished():
		text += "which is the newest.\n"
	case len(s.Older) == 0:
		text += fmt.Sprintf("and every node is ready for version %d.\n", s.Newest) +
			"Run `driftwell upgrade finish` to raise it. After that no node can go back to the old program.\n"
	default:
		text += fmt.Sprintf("and can go to version %d once every node is upgraded.\n", s.Newest)
	}
	if len(s.Older) > 0 {
		text += "These nodes run an older program: " + printable(upgrade.List(s.Older)) + ".\n"
	}
	if len(s.Unaware) > 0 {
		text += "These nodes did not answer, and catch up when they return: " + printable(upgrade.List(s.Unaware)) + ".\n"
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), text)
	return err
}
