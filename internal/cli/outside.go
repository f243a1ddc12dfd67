package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// notReplicated is in each warning about files outside `state`, whichever version of a node has made it.
	notReplicated = "Those files are not replicated"
	// maxWarningWait keeps a service that is down from holding up the command that would mend it.
	maxWarningWait = 2 * time.Second
)

// warnOfErasure names the files that a service loses with its primary's container.
// If that cannot be learnt, the command goes on without it, and reports any error of its own.
func warnOfErasure(cmd *cobra.Command, client *admin.Client, name string) {
	ctx, cancel := context.WithTimeout(cmd.Context(), maxWarningWait)
	defer cancel()
	printErasures(cmd, erasures(ctx, client, name))
}

// warnOfErasuresAt does that for each service whose primary is at a node.
func warnOfErasuresAt(cmd *cobra.Command, client *admin.Client, node id.Node) {
	const maxCalls = 16
	ctx, cancel := context.WithTimeout(cmd.Context(), maxWarningWait)
	defer cancel()
	services, _ := client.List(ctx)
	found := make([][]string, len(services))
	var asking errgroup.Group
	asking.SetLimit(maxCalls)
	for i, service := range services {
		if service.Primary.Node == node {
			asking.Go(func() error {
				found[i] = erasures(ctx, client, service.Name)
				return nil
			})
		}
	}
	_ = asking.Wait() // None fails.
	for _, warnings := range found {
		printErasures(cmd, warnings)
	}
}

func erasures(ctx context.Context, client *admin.Client, name string) (warnings []string) {
	service, _ := client.StatusAfresh(ctx, name)
	for _, warning := range service.Warnings {
		if strings.Contains(warning, notReplicated) {
			warnings = append(warnings, name+": "+warning)
		}
	}
	return warnings
}

func printErasures(cmd *cobra.Command, warnings []string) {
	for _, warning := range warnings {
		note(cmd, "Warning: %s.", printable(warning))
	}
}
