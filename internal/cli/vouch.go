package cli

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/id"
)

func newVouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch NODE...",
		Short: "Let services go on after a power cut, without the nodes that are still off",
		Long: "Say that the disks of these nodes were not restored from a snapshot or a copy, and that the nodes\n" +
			"named with --off are not running. Every service with a majority of its voters on these nodes then\n" +
			"goes on, and loses nothing. Keep the others off until the command returns.\n" +
			"If you vouch for a disk that was restored, saved writes can be lost.",
		Example: "  driftwell node vouch london paris --off tokyo",
		Args: func(cmd *cobra.Command, args []string) error {
			return exactArgs("NODE")(cmd, args[:min(len(args), 1)])
		},
	}
	off := cmd.Flags().StringSlice("off", nil, "a `node` that is not running; may be repeated")
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		answers, err := client.Vouch(cmd.Context(), asNodes(args), asNodes(*off))
		if err != nil {
			return err
		}
		waiting := 0
		for _, node := range slices.Sorted(maps.Keys(answers)) {
			waiting += answers[node].Waiting
			for _, why := range answers[node].Examples {
				note(cmd, "%s, %s", node, why)
			}
		}
		if waiting > 0 {
			return fmt.Errorf("%d of the members on these nodes have not rejoined, or have no quorum; "+
				"`driftwell list` shows which services are still down", waiting)
		}
		note(cmd, "Every member on these nodes has rejoined its service.")
		return nil
	})
	return cmd
}

func asNodes(names []string) (nodes []id.Node) {
	for _, name := range names {
		nodes = append(nodes, id.Node(name))
	}
	return nodes
}
