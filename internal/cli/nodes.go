package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	settlePoll = 250 * time.Millisecond
	// maxStatusCalls bounds how many services are asked about at once.
	maxStatusCalls = 32
	// startPatience bounds the wait for apps that are starting, so that one which never does cannot hold up an upgrade.
	startPatience = 10 * time.Minute
	// lagPatience is how long a backup has to reach a version, before all is checked anew.
	lagPatience = 5 * time.Second
)

func newNodeSubcommands() []*cobra.Command {
	return []*cobra.Command{
		newInviteCommand(), newDrainCommand(), newRemoveCommand(), newRevokeCommand(), newVouchCommand(),
	}
}

func newNodesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "nodes", Short: "List the nodes, if they answer, and their load", Args: exactArgs()}
	wait := cmd.Flags().Bool("wait", false,
		"first wait until all nodes and the catalog are up and all services redundant, so that one machine can be restarted")
	return withResult(cmd, printNodes, func(ctx context.Context, client *admin.Client, _ []string) ([]admin.NodeStatus, error) {
		if *wait {
			if err := awaitSettled(cmd.Context(), cmd, client); err != nil {
				return nil, err
			}
		}
		// If this fails, so does the list.
		seal, _ := client.CatalogSeal(ctx)
		if seal.Unreachable {
			note(cmd, "Warning: the node that answered cannot reach the catalog. Services go on, "+
				"but deploys fail until most of the catalog's members are up and within reach.")
		}
		if !seal.Unreachable && !*wait {
			if absent, _ := client.AbsentCatalogMembers(ctx); len(absent) > 0 {
				note(cmd, "Warning: %s.", printable(describeAbsent(absent).Error()))
			}
		}
		if seal.Sealed {
			note(cmd, "Warning: %s.", printable(seal.Problem))
		}
		return client.Nodes(ctx)
	})
}

func printNodes(cmd *cobra.Command, nodes []admin.NodeStatus) error {
	var rows [][]string
	for _, n := range nodes {
		rows = append(rows, append([]string{
			string(n.Name), string(n.Site), yesOrNo(n.Up), yesOrNo(n.Draining), yesOrNo(n.Signer), fmt.Sprintf("%.1fms", n.RTTMillis), n.Gateway, n.Addr, n.Version,
		}, accountCells(n.Account)...))
	}
	header := []string{"NAME", "SITE", "UP", "DRAINING", "SIGNER", "RTT", "GATEWAY", "PEER", "VERSION"}
	err := printTable(cmd, append(header, "CPU", "MEMORY", "DISK", "IF-SITE-LOST"), rows)
	if groups := groupByOutboundRules(nodes); len(groups) > 1 {
		note(cmd, "Warning: what an app can reach depends on where it runs, since these groups of nodes differ in "+
			"--outbound-allow or --outbound-deny: %s.", printable(strings.Join(groups, "; ")))
	}
	for _, n := range nodes {
		if n.Problem != "" {
			note(cmd, "%s is down: %s", n.Name, printable(n.Problem))
		}
		if n.NoTenants != "" {
			note(cmd, "%s runs no tenant's app, because %s", n.Name, printable(n.NoTenants))
		} else if n.NoLimits {
			note(cmd, "%s sets no limits on its containers: run `driftwell doctor` there", n.Name)
		}
	}
	return err
}

// groupByOutboundRules returns a list of nodes for each set of rules. It leaves out nodes that do not tell theirs.
func groupByOutboundRules(nodes []admin.NodeStatus) (groups []string) {
	names := map[string][]string{}
	for _, n := range nodes {
		if n.OutboundRules != "" {
			names[n.OutboundRules] = append(names[n.OutboundRules], string(n.Name))
		}
	}
	for _, group := range names {
		groups = append(groups, strings.Join(group, ", "))
	}
	slices.Sort(groups)
	return groups
}

// accountCells gives the shares of a node's CPU, memory and disk in use, and the worst share after a site's loss.
func accountCells(a *capacity.Account) []string {
	if a == nil {
		return []string{"-", "-", "-", "-"}
	}
	share := func(used, of float64, shared bool) string {
		text := fmt.Sprintf("%.0f%%", 100*used/max(of, 1e-9))
		if shared {
			text += "(shared)"
		}
		return text
	}
	unshared, used, loss := *a, a.Used.Plus(1, a.Reserved), "-"
	unshared.Shared = capacity.Shared{}
	if site, after := unshared.WorstLoss(); site != "" {
		loss = fmt.Sprintf("%.0f%%(%s)", 100*after, printable(string(site)))
	}
	return []string{
		share(used.Cores, a.Capacity.Cores, a.Shared.Cores),
		share(used.MemoryBytes, a.Capacity.MemoryBytes, a.Shared.Memory),
		share(used.DiskBytes, a.Capacity.DiskBytes, a.Shared.Disk), loss,
	}
}

func awaitSettled(ctx context.Context, cmd *cobra.Command, client *admin.Client) error {
	starts := &starts{until: time.Now().Add(startPatience)}
	for said := ""; ; {
		err := checkSettled(ctx, client, starts)
		if err == nil || admin.IsRefusal(err) {
			return err
		}
		if subject, _, _ := strings.Cut(err.Error(), ":"); subject != said {
			said = subject
			note(cmd, "Waiting for %s", printable(err.Error()))
		}
		if !notify.Sleep(ctx, settlePoll) {
			return ctx.Err()
		}
	}
}

// starts decides which apps' starts are waited for. In a large fleet some app is always waking,
// so a service is not waited for once it has been seen past its start.
type starts struct {
	until time.Time
	past  sync.Map
}

func (s *starts) awaits(service status.Service) bool {
	if service.Problem != status.AppStarting {
		s.past.Store(service.Name, true)
	}
	_, past := s.past.Load(service.Name)
	return !past && time.Now().Before(s.until)
}

// checkSettled returns a reason why the loss of one more node could be felt.
func checkSettled(ctx context.Context, client *admin.Client, starts *starts) error {
	nodes, err := client.Nodes(ctx)
	if err != nil {
		return fmt.Errorf("the cluster: %w", err)
	}
	for _, n := range nodes {
		if !n.Up && !n.Draining {
			return fmt.Errorf("the node %s: %s", n.Name, n.Problem)
		}
	}
	if absent, err := client.AbsentCatalogMembers(ctx); err != nil {
		return fmt.Errorf("the catalog: %w", err)
	} else if len(absent) > 0 {
		return describeAbsent(absent)
	}
	services, err := client.List(ctx)
	if err != nil {
		return fmt.Errorf("the cluster: %w", err)
	}
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(maxStatusCalls)
	for _, service := range services {
		if service.State == catalog.Ready && ctx.Err() == nil {
			asking.Go(func() error { return checkRedundant(ctx, client, service.Name, starts) })
		}
	}
	return asking.Wait()
}

func describeAbsent(members []string) error {
	return fmt.Errorf("the catalog's member at %s: it takes no part. Start it, or if it has lost its disk, "+
		"see \"Replacing a catalog member\" in docs/disasters.md", strings.Join(members, " and "))
}

func checkRedundant(ctx context.Context, client *admin.Client, name string, starts *starts) error {
	service, err := client.Status(ctx, name)
	// A status shows only after some seconds that a backup is behind, so see that each gets what had committed by now.
	committed := service.Version
	lacks := func(m status.MemberStatus) bool {
		return m.Role == status.RoleBackup && m.Lag > 0 && m.Version < committed
	}
	for until := time.Now().Add(lagPatience); err == nil && service.Redundant && slices.ContainsFunc(service.Members, lacks); {
		if time.Now().After(until) || !notify.Sleep(ctx, settlePoll) {
			return fmt.Errorf("the service %s: a backup is behind", name)
		}
		service, err = client.Status(ctx, name)
	}
	if err != nil {
		return fmt.Errorf("the service %s: %w", name, err)
	}
	if !service.Redundant || service.Primary == (status.Place{}) || starts.awaits(service) {
		return fmt.Errorf("the service %s: %s", name, service.Problem)
	}
	if service.Instances != nil && service.Instances.Problem != "" {
		return fmt.Errorf("the service %s: %s", name, service.Instances.Problem)
	}
	return nil
}
