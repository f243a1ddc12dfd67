package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/release"
)

var powerHelp = map[release.Power]string{
	release.Stop:    "Stop a service's app until `start`, and keep its data",
	release.Start:   "Start a service that was stopped",
	release.Restart: "Start a service's containers afresh, while requests wait",
}

func newPowerCommand(power release.Power) *cobra.Command {
	cmd := &cobra.Command{Use: string(power) + " NAME", Short: powerHelp[power], Args: exactArgs("NAME")}
	change := func(ctx context.Context, client *admin.Client, args []string) (admin.Deployed, error) {
		if power != release.Start {
			warnOfErasure(cmd, client, args[0])
		}
		progress := newDisplay(cmd)
		defer progress.close()
		return client.ChangePower(ctx, args[0], power, progress.show)
	}
	return withResult(cmd, printDeployed, change)
}
