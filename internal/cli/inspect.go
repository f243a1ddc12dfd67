package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/spec"
)

const timeLayout = "2006-01-02 15:04:05.000"

func yesOrNo(condition bool) string {
	if condition {
		return "yes"
	}
	return "no"
}

func place(p status.Place) string {
	if p.Node == "" {
		return "none"
	}
	return fmt.Sprintf("%s at %s", p.Node, p.Site)
}

func newListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the services", Args: exactArgs()}
	table := tableOf([]string{"NAME", "STATE", "PRIMARY", "IMAGE", "HOSTS"}, func(s admin.Summary) []string {
		if s.Stopped {
			s.State = "stopped"
		}
		return []string{s.Name, string(s.State), place(s.Primary), fmt.Sprintf("%.19s", s.Image), strings.Join(s.Hosts, ", ")}
	})
	return withResult(cmd, table, func(ctx context.Context, client *admin.Client, _ []string) ([]admin.Summary, error) {
		return client.List(ctx)
	})
}

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status NAME", Short: "Show a service's primary and members", Args: exactArgs("NAME")}
	addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		service, err := client.Status(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return printResult(cmd, service, func(cmd *cobra.Command, service status.Service) error {
			var overview admin.Overview
			if describeReads(service) != nil {
				// Without the gateways' figures, the rest is still worth showing.
				overview, _ = client.Overview(cmd.Context(), admin.Selection{Service: args[0]})
			}
			return printStatusWith(cmd, service, overview.Traffic)
		})
	})
	return cmd
}

func printStatus(cmd *cobra.Command, status status.Service) error {
	return printStatusWith(cmd, status, admin.Traffic{})
}

func printStatusWith(cmd *cobra.Command, status status.Service, latest admin.Traffic) error {
	summary := [][]string{
		{"Primary:", place(status.Primary)},
		{"Release:", fmt.Sprint(status.Release)},
		{"Version:", fmt.Sprint(status.Version)},
		{"Redundant:", yesOrNo(status.Redundant)},
		{"State:", spec.FormatSize(status.StateBytes)},
		{"Written:", spec.FormatSize(int64(status.BytesWritten))},
		{"Shipped:", spec.FormatSize(int64(status.BytesShipped))},
	}
	if use := describeUse(status); use != "" {
		summary = append(summary, []string{"Using:", use})
	}
	if status.Archive != nil {
		summary = append(summary, []string{"Archive:", describeArchive(*status.Archive)})
	}
	if len(status.Sidecars) > 0 {
		summary = append(summary, []string{"Sidecars:", strings.Join(status.Sidecars, ", ")})
	}
	for _, port := range status.Ports {
		summary = append(summary, []string{"Port:", describePort(status.Name, port)})
	}
	if len(status.Ports) > 0 {
		summary = append(summary, []string{"Connections:", fmt.Sprint(status.Connections)})
	}
	if nearness := describeNearness(latest); nearness != "" {
		summary = append(summary, []string{"Near:", nearness})
	}
	label := "Reads:"
	for _, line := range describeReads(status) {
		summary, label = append(summary, []string{label, line}), ""
	}
	if status.Stopped {
		summary = append(summary, []string{"App:", "stopped until `driftwell start " + status.Name + "`"})
	} else if status.Dozing {
		summary = append(summary, []string{"App:", "dozing until the next request"})
	} else if status.Asleep && status.Instances == nil {
		summary = append(summary, []string{"App:", "asleep until the next request"})
	}
	if status.Problem != "" {
		summary = append(summary, []string{"Problem:", status.Problem})
	}
	if status.Instances != nil {
		summary = append(summary, describeInstances(*status.Instances)...)
	}
	for _, warning := range status.Warnings {
		summary = append(summary, []string{"Warning:", warning})
	}
	if err := printTable(cmd, nil, append(summary, nil)); err != nil {
		return err
	}
	var rows [][]string
	for _, m := range status.Members {
		rows = append(rows, []string{string(m.Node), string(m.Site), string(m.Role), yesOrNo(m.Voter), yesOrNo(m.Up), fmt.Sprint(m.Version), fmt.Sprint(m.Lag), remark(m)})
	}
	return printTable(cmd, []string{"NODE", "SITE", "ROLE", "VOTER", "UP", "VERSION", "LAG", ""}, rows)
}

// describeUse says what the service's containers use at each node that runs any.
func describeUse(service status.Service) string {
	var parts []string
	for _, m := range service.Members {
		if app := m.App; app.MemoryBytes > 0 {
			parts = append(parts, fmt.Sprintf("%.2f CPUs and %s at %s", app.CPUs, spec.FormatSize(app.MemoryBytes), m.Node))
		}
	}
	return strings.Join(parts, "; ")
}

func remark(m status.MemberStatus) string {
	if ahead := m.AppTimes.HeadStart; ahead > 0 && m.Problem == "" {
		return fmt.Sprintf("has made %.1f s of the app's start", ahead.Seconds())
	}
	if m.CacheBytes > 0 && m.Problem == "" {
		return "keeps a cache of" + amount(m.CacheBytes, 0)
	}
	return strings.TrimSpace(m.Problem + amount(m.CopiedBytes, m.TotalBytes))
}

func newEventsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "events [NAME]", Short: "Show what the cluster did on its own, and why", Args: cobra.MaximumNArgs(1)}
	limit := cmd.Flags().IntP("limit", "n", 200, "show the latest `count` events")
	table := tableOf([]string{"TIME", "NODE", "SERVICE", "KIND", "MESSAGE"}, func(e event.Event) []string {
		return []string{e.Time.Local().Format(timeLayout), string(e.Node), cmp.Or(e.Service, "-"), e.Kind, e.Message}
	})
	return withResult(cmd, table, func(ctx context.Context, client *admin.Client, args []string) ([]event.Event, error) {
		return client.Events(ctx, cmp.Or(args...), *limit)
	})
}
