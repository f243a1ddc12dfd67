package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	settlePoll = 250 * time.Millisecond
	// maxStatusCalls bounds how many services are asked about at once.
	maxStatusCalls = 32
)

func newNodesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "nodes", Short: "List the nodes, and whether they answer", Args: exactArgs()}
	wait := cmd.Flags().Bool("wait", false, "first wait until all nodes are up and all services fully redundant, so that one node can be restarted")
	return withResult(cmd, printNodes, func(ctx context.Context, client *admin.Client, _ []string) ([]admin.NodeStatus, error) {
		if *wait {
			if err := awaitSettled(cmd, client); err != nil {
				return nil, err
			}
		}
		return client.Nodes(ctx)
	})
}

func printNodes(cmd *cobra.Command, nodes []admin.NodeStatus) error {
	var rows [][]string
	for _, n := range nodes {
		rows = append(rows, []string{
			string(n.Name), string(n.Site), yesOrNo(n.Up), yesOrNo(n.Draining), yesOrNo(n.Signer), fmt.Sprintf("%.1fms", n.RTTMillis), n.Gateway, n.Addr, n.Version,
		})
	}
	err := printTable(cmd, []string{"NAME", "SITE", "UP", "DRAINING", "SIGNER", "RTT", "GATEWAY", "PEER", "VERSION"}, rows)
	for _, n := range nodes {
		if n.Problem != "" {
			note(cmd, "%s is down: %s", n.Name, printable(n.Problem))
		}
	}
	return err
}

func awaitSettled(cmd *cobra.Command, client *admin.Client) error {
	for said := ""; ; {
		err := checkSettled(cmd.Context(), client)
		if err == nil || admin.IsRefusal(err) {
			return err
		}
		if subject, _, _ := strings.Cut(err.Error(), ":"); subject != said {
			said = subject
			note(cmd, "Waiting for %s", printable(err.Error()))
		}
		if !notify.Sleep(cmd.Context(), settlePoll) {
			return cmd.Context().Err()
		}
	}
}

// checkSettled returns a reason why the loss of one more node could be felt.
func checkSettled(ctx context.Context, client *admin.Client) error {
	nodes, err := client.Nodes(ctx)
	if err != nil {
		return fmt.Errorf("the cluster: %w", err)
	}
	for _, n := range nodes {
		if !n.Up && !n.Draining {
			return fmt.Errorf("the node %s: %s", n.Name, n.Problem)
		}
	}
	services, err := client.List(ctx)
	if err != nil {
		return fmt.Errorf("the cluster: %w", err)
	}
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(maxStatusCalls)
	for _, service := range services {
		if service.State == catalog.Ready && ctx.Err() == nil {
			asking.Go(func() error { return checkRedundant(ctx, client, service.Name) })
		}
	}
	return asking.Wait()
}

func checkRedundant(ctx context.Context, client *admin.Client, name string) error {
	service, err := client.Status(ctx, name)
	if err != nil {
		return fmt.Errorf("the service %s: %w", name, err)
	}
	if !service.Redundant || service.Primary == (status.Place{}) {
		return fmt.Errorf("the service %s: %s", name, service.Problem)
	}
	return nil
}
