package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
)

func newMoveCommand() *cobra.Command {
	return newChangeCommand("move", "primary", mover.MovePrimary, "Move a service's primary to a site or a node")
}

func newCopyCommand() *cobra.Command {
	return withSubcommands(&cobra.Command{Use: "copy", Short: "Add or remove a full copy of a service"},
		newChangeCommand("add", "site", mover.AddCopyAt, "Add a full copy at a site"),
		newChangeCommand("remove", "site", mover.DropCopyAt, "Remove the full copy at a site"),
	)
}

// newChangeCommand returns a command that asks a group to do verb at the site
// that its flag names.
func newChangeCommand(name, flag string, verb mover.Verb, short string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   name + " NAME --" + flag + " SITE|NODE",
		Short: short,
		Long:  short + ", and wait until that is done.\nThe change goes on if this command is interrupted.",
		Args:  exactArgs("NAME"),
	}
	request := mover.Request{Verb: verb}
	cmd.Flags().StringVar((*string)(&request.Site), flag, "", "the name of the `site`, or of one of its nodes")
	if verb == mover.MovePrimary {
		// Off by default, since nothing would run that work again. No gain was measured.
		cmd.Flags().BoolVar(&request.Force, "force", false,
			"move even if that kills a command, a job or a streamed write")
	}
	requireFlags(cmd, flag)
	return withResult(cmd, printStatus, func(ctx context.Context, client *admin.Client, args []string) (status.Service, error) {
		progress := newDisplay(cmd)
		defer progress.close()
		return client.Change(ctx, args[0], request, progress.show)
	})
}

func newDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move everything off a node, and fail its health check",
		Long: "Fail a node's health check, and wait until every service has moved off it.\n" +
			"It stays so across restarts, and if this command is interrupted, until --undo.",
		Args: exactArgs("NODE"),
	}
	undo := cmd.Flags().Bool("undo", false, "let the node take requests and members again")
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		node := id.Node(args[0])
		if *undo {
			return client.Undrain(cmd.Context(), node)
		}
		drained, err := drain(cmd, client, node)
		if drained.Unasked != "" {
			return fmt.Errorf("%s has no members left, but cannot say whether it holds queued writes of %s; "+
				"bring it back and drain it again, or use `driftwell node revoke` if it is lost for good", node, drained.Unasked)
		} else if drained.Unread != "" {
			return unreadQueueError(node, drained)
		} else if drained.SetAside != "" {
			note(cmd, "%s has no members left, and can be stopped. But keep its disk: it has set aside data of %s, which `driftwell status` or `driftwell events` describes.", node, drained.SetAside)
		} else if drained.Images != "" {
			note(cmd, "%s has no members left. But keep its disk: no other node is known to have the images of some releases of %s.", node, drained.Images)
		} else if drained.Unerased != "" {
			note(cmd, "%s has no members left, but may not have erased its data of %s. Leave it running, and drain it again to see whether it has.", node, drained.Unerased)
		} else if err == nil {
			note(cmd, "%s holds nothing, and can be stopped.", node)
		}
		return err
	})
	return cmd
}

func unreadQueueError(node id.Node, drained admin.Drained) error {
	return fmt.Errorf("%s has no members left, but cannot read all of queue.unread, in its directory, which may have queued writes of %s; "+
		"bring that part of its disk back, or remove queue.unread to give them up, and drain it again", node, drained.Unread)
}

func drain(cmd *cobra.Command, client *admin.Client, node id.Node) (admin.Drained, error) {
	progress := newDisplay(cmd)
	defer progress.close()
	return client.Drain(cmd.Context(), node, progress.show)
}

func newRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover NAME",
		Short: "Restart a service that lost more than f members, accepting a possible loss",
		Long: "Restart a service that lost more than f members, from the best copy that survives.\n" +
			"Saved writes may be lost. If the missing nodes can come back with their disks, wait for them instead.\n" +
			"It is also for a service whose members have all been restored to before its last deploy.\n" +
			"After a directory of instances has gone back, it lets the keys that cannot be shown to be unused begin empty.\n" +
			"If the service has two histories, --from chooses one. All other copies are set aside, and none is erased.",
		Args: exactArgs("NAME"),
	}
	yes := cmd.Flags().BoolP("yes", "y", false, "accept the possible loss without being asked")
	dryRun := cmd.Flags().Bool("dry-run", false, "only say what might be lost")
	from := cmd.Flags().String("from", "", "go on from the copy and the history of this `node`")
	asJSON := addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		name := args[0]
		plan, err := client.PlanRecovery(cmd.Context(), name, id.Node(*from))
		if err != nil {
			return err
		}
		if *dryRun && *asJSON {
			return printJSON(cmd, plan)
		}
		if !plan.OnlyKeys {
			note(cmd, "%s would go on from version %d, which %s holds.", name, plan.Version, plan.From)
		}
		if len(plan.Lost) > 0 {
			note(cmd, "These members are taken for lost, and their copies will be set aside if they return: %v", plan.Lost)
		}
		note(cmd, "%s", plan.Warning)
		switch {
		case *dryRun:
			return nil
		case *yes:
		case isTerminal(cmd.InOrStdin()):
			err = confirm(cmd, name)
		default:
			err = usageError{errors.New("nothing was changed: there is no terminal to ask on, so pass --yes to accept the possible loss")}
		}
		if err != nil {
			return err
		}
		status, err := client.Recover(cmd.Context(), name, plan)
		if err != nil {
			return fmt.Errorf("recover %s: %w", name, err)
		}
		return printResult(cmd, status, printStatus)
	})
	return cmd
}

func newDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "delete NAME", Short: "Delete a service, and all its data but its archive", Args: exactArgs("NAME"),
	}
	confirmed := addFinalityFlag(cmd,
		"This erases every copy of %s, with any instances, but not its archive. `driftwell backup` keeps one.")
	// Off by default, since members that are cut off may then serve until they hear of the deletion. Use it for a service that cannot
	// confirm, as when its disks are full and it must go to make room. No gain was measured. journal/tenants.md mentions that use, and
	// no entry covers the rest: see docs/reference/cli.md.
	force := cmd.Flags().Bool("force", false,
		"delete even if the service's members do not confirm that they have stopped, or its archive lacks writes")
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		name := args[0]
		fate, _ := client.ArchiveFate(cmd.Context(), name) // If that cannot be asked, the deletion says why.
		deleted, err := client.DeleteIf(cmd.Context(), name, *force, func() error { return confirmed(name) })
		if err != nil {
			return err
		}
		note(cmd, "Deleted %s.", name)
		describeFate(cmd, name, fate)
		if deleted.Unarchived != "" {
			note(cmd, "Warning: the archive of %s may lack its last writes, so that restore may need --force: %s.",
				name, printable(deleted.Unarchived))
		}
		if *force {
			note(cmd, "A node that is down or cut off will keep its data until `driftwell purge %s`.", name)
		}
		return nil
	})
	return cmd
}
