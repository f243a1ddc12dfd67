package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
)

func newPlanCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "plan NAME", Short: "Show a service's demand, and what placement would do now", Args: exactArgs("NAME")}
	return withResult(cmd, printPlacement, func(ctx context.Context, client *admin.Client, args []string) (operator.Placement, error) {
		return client.Placement(ctx, args[0])
	})
}

func newPlacementCommand() *cobra.Command {
	return withSubcommands(&cobra.Command{Use: "placement", Short: "Pin, pause or resume automatic placement"},
		newOrderCommand(placement.Pin, "Keep a service's primary at a site, while its copies follow demand"),
		newOrderCommand(placement.Pause, "Stop a service's planned moves and copies; repairs go on"),
		newOrderCommand(placement.Resume, "Undo every pin, pause and hold of a service"),
		newPermitsCommand(),
	)
}

func newOrderCommand(verb placement.Verb, short string) *cobra.Command {
	cmd := &cobra.Command{Use: string(verb) + " NAME", Short: short, Args: exactArgs("NAME")}
	var site string
	if verb == placement.Pin {
		cmd.Use += " --primary SITE"
		cmd.Flags().StringVar(&site, "primary", "", "the name of the `site`")
		requireFlags(cmd, "primary")
	}
	return withResult(cmd, printPlacement, func(ctx context.Context, client *admin.Client, args []string) (operator.Placement, error) {
		return client.OrderPlacement(ctx, args[0], placement.Order{Verb: verb, Site: id.Site(site)})
	})
}

func newPermitsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "permits", Short: "List the copies that hold a permit", Args: exactArgs()}
	table := tableOf([]string{"SERVICE", "NODE", "FROM", "TO", "URGENT"}, func(p placement.Permit) []string {
		return []string{p.Service.Name, string(p.Node), string(p.From), string(p.To), yesOrNo(p.Urgent)}
	})
	return withResult(cmd, table, func(ctx context.Context, client *admin.Client, _ []string) ([]placement.Permit, error) {
		return client.Permits(ctx)
	})
}

func printPlacement(cmd *cobra.Command, seen operator.Placement) error {
	var copies []string
	for _, c := range seen.Copies {
		copies = append(copies, string(c.Node))
	}
	slices.Sort(copies)
	lines := []string{"Placement:  " + describeOrders(seen), "Primary:    " + place(seen.Primary), "Copies:     " + strings.Join(copies, ", ")}
	if len(seen.Demand) > 0 {
		lines = append(lines, fmt.Sprintf("Mean wait:  %v on the network", seen.MeanWait.Round(100*time.Microsecond)))
	}
	for _, step := range seen.Steps {
		lines = append(lines, "Would:      "+step.String(), "            "+cmp.Or(step.Waiting, "it is about to"))
	}
	if seen.Automatic && len(seen.Steps) == 0 {
		lines = append(lines, "Would:      do nothing, since no step would pay")
	}
	if err := printLine(cmd, "%s", strings.Join(lines, "\n")); err != nil || len(seen.Demand) == 0 {
		return err
	}
	var rows [][]string
	for _, site := range slices.Sorted(maps.Keys(seen.Demand)) {
		d := seen.Demand[site]
		rows = append(rows, []string{string(site), fmt.Sprintf("%.1f", d.Writes), fmt.Sprintf("%.1f", d.PrimaryReads), fmt.Sprintf("%.1f", d.CopyReads)})
	}
	if err := printLine(cmd, ""); err != nil {
		return err
	}
	return printTable(cmd, []string{"SITE", "WRITES/S", "READS/S AT THE PRIMARY", "READS/S AT ANY COPY"}, rows)
}

func describeOrders(seen operator.Placement) string {
	if !seen.Automatic {
		return "manual, by the spec"
	}
	parts, orders := []string{"automatic"}, seen.Orders
	if orders.Paused {
		parts = append(parts, "paused")
	}
	if time.Now().Before(orders.HeldUntil) {
		parts = append(parts, "held until "+orders.HeldUntil.Local().Format(time.TimeOnly))
	}
	if orders.Pin != "" {
		parts = append(parts, fmt.Sprintf("pinned to %s", orders.Pin))
	}
	if len(orders.Keep) > 0 {
		parts = append(parts, fmt.Sprintf("keeping the copies at %v", orders.Keep))
	}
	return strings.Join(parts, ", ")
}
