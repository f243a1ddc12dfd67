package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/purge"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

func newPurgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge [NAME]",
		Short: "List the data that nodes have set aside, or erase that of one name",
		Long: "A node sets aside data that may hold writes which nobody has given up: after a recovery, or a deletion\n" +
			"that it missed. Without NAME this only lists it. With NAME it erases what was set aside under that name,\n" +
			"and never touches a running service. Read a copy with `driftwell salvage` first.",
		Example: "  driftwell purge\n  driftwell purge shop --dry-run\n  driftwell purge shop --node tokyo-1",
		Args:    cobra.MaximumNArgs(1),
	}
	addJSONFlag(cmd)
	dryRun := cmd.Flags().Bool("dry-run", false, "only list what would be erased")
	node := cmd.Flags().String("node", "", "keep to this `node`")
	force := cmd.Flags().Bool("force", false, "also erase the last writes before a restore, if the archive lacks them")
	confirmed := addFinalityFlag(cmd, "This erases what is set aside of %s. It may have the only copy of some writes.")
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		name := strings.Join(args, "")
		if err := spec.CheckTarget(name); err != nil && len(args) > 0 {
			return usageError{err}
		}
		found, err := findLeftovers(cmd, client, name, id.Node(*node))
		if err != nil {
			return err
		}
		if name == "" || *dryRun || len(found.Items) == 0 {
			return cmp.Or(printResult(cmd, found, printLeftovers), incomplete(found))
		}
		for i, item := range found.Items {
			note(cmd, "%s has %s.", item.Node, describeLeftover(item))
			found.Items[i].Force = *force
		}
		if err := confirmed(name); err != nil {
			return err
		}
		erased, err := client.Purge(cmd.Context(), found.Items)
		if err != nil {
			return err
		}
		erased.Failures = append(erased.Failures, found.Failures...)
		return cmp.Or(printResult(cmd, erased, func(cmd *cobra.Command, erased purge.Report) error {
			note(cmd, "Erased %d of %d.", len(erased.Items), len(found.Items))
			return nil
		}), incomplete(erased))
	})
	return cmd
}

// findLeftovers keeps to one node if --node is given.
func findLeftovers(cmd *cobra.Command, client *admin.Client, name string, node id.Node) (purge.Report, error) {
	found, err := client.Leftovers(cmd.Context(), name)
	if err != nil || !cmd.Flags().Changed("node") {
		return found, err
	}
	nodes, err := client.Nodes(cmd.Context())
	if err == nil && !slices.ContainsFunc(nodes, func(n admin.NodeStatus) bool { return n.Name == node }) {
		err = &admin.Error{Code: admin.NotFound, Message: fmt.Sprintf("there is no node named %q", node)}
	}
	found.Items = slices.DeleteFunc(found.Items, func(item purge.Item) bool { return item.Node != node })
	found.Failures = slices.DeleteFunc(found.Failures, func(f purge.Failure) bool { return f.Node != node })
	return found, err
}

func printLeftovers(cmd *cobra.Command, found purge.Report) error {
	if len(found.Items) == 0 {
		note(cmd, "No node that answered has anything set aside.")
		return nil
	}
	return tableOf([]string{"NAME", "NODE", "CAUSE", "DATA"}, func(item purge.Item) []string {
		cause := "replaced"
		if item.Deleted {
			cause = "deleted"
		}
		return []string{item.Name, string(item.Node), cause, describeLeftover(item)}
	})(cmd, found.Items)
}

func describeLeftover(item purge.Item) string {
	if item.Kind == purge.QueuedWrites {
		return fmt.Sprintf("%s of queued writes (%d)", spec.FormatSize(item.Bytes), item.Writes)
	}
	return fmt.Sprintf("%s in %s", spec.FormatSize(item.Bytes), item.Path)
}

// incomplete keeps a script from taking data for gone, when a node may still have it.
func incomplete(report purge.Report) error {
	if len(report.Failures) == 0 {
		return nil
	}
	message := "these nodes may keep more, so run this again when they are back:"
	for _, failure := range report.Failures {
		message += fmt.Sprintf("\n  %s: %s", failure.Node, failure.Error)
	}
	return &admin.Error{Code: admin.Unavailable, Message: message}
}
