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
	release.Restart: "Start a service's containers again, while requests wait",
}

func newPowerCommand(power release.Power) *cobra.Command {
	cmd := &cobra.Command{Use: string(power) + " NAME", Short: powerHelp[power], Args: exactArgs("NAME")}
	var layers release.Layers
	if power == release.Restart {
		cmd.Flags().BoolVar(&layers.Fresh, "fresh", false,
			"begin as the image has it, outside state; what was written there is kept as an old layer")
		cmd.Flags().BoolVar(&layers.ErasesOld, "erase-old-layers", false,
			"erase for good what was written outside state under other images, or before --fresh")
	}
	change := func(ctx context.Context, client *admin.Client, args []string) (admin.Deployed, error) {
		progress := newDisplay(cmd)
		defer progress.close()
		if power == release.Restart {
			return client.Restart(ctx, args[0], layers, progress.show)
		}
		return client.ChangePower(ctx, args[0], power, progress.show)
	}
	return withResult(cmd, printDeployed, change)
}
