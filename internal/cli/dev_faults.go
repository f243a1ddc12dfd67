//go:build linux

package cli

import (
	"context"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/spec"
)

type devCluster = devcluster.Cluster

// newFaultCommand makes a command that does one thing to one node.
func newFaultCommand(name, short string, fault func(*devCluster, context.Context, string) error) *cobra.Command {
	return newDevActionCommand(name+" NODE", short, func(ctx context.Context, cluster *devCluster, args []string) error {
		return fault(cluster, ctx, args[0])
	})
}

// newDevActionCommand makes a command that prints nothing, and takes the arguments that use names.
func newDevActionCommand(use, short string, act func(context.Context, *devCluster, []string) error) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args:  exactArgs(strings.Fields(use)[1:]...),
		RunE: withDevCluster(func(cmd *cobra.Command, cluster *devCluster, args []string) error {
			return act(cmd.Context(), cluster, args)
		}),
	}
}

// newShareCommand makes a command that sets a percentage, for one target or everywhere.
func newShareCommand(name, short string, set func(*devCluster, context.Context, string, float64) error) *cobra.Command {
	var at string
	cmd := newDevActionCommand(name+" PERCENT", short, func(ctx context.Context, c *devCluster, args []string) error {
		percent, err := strconv.ParseFloat(strings.TrimSuffix(args[0], "%"), 64)
		if isShare := percent >= 0 && percent <= 100; err != nil || !isShare {
			return usagef("%q is not a percentage, such as 1 or 0.5", args[0])
		}
		return set(c, ctx, at, percent)
	})
	cmd.Flags().StringVar(&at, "at", devcluster.Everywhere, "the `node` or site (default: all)")
	return cmd
}

func newDevProcessCommands() []*cobra.Command {
	var extra devcluster.Extra
	start := newFaultCommand("start", "Start a node that is down, at the addresses it had",
		func(cluster *devCluster, ctx context.Context, node string) error {
			return cluster.StartWith(ctx, node, extra)
		})
	addExtraFlags(start, &extra)
	return []*cobra.Command{
		start,
		newFaultCommand("stop", "Ask a node to stop cleanly, and wait", (*devCluster).Stop),
		newFaultCommand("kill", "Send SIGKILL to a node and its containers", (*devCluster).Kill),
		newFaultCommand("power-off", "Kill a node, drop what it had not synced, and tell no other node", (*devCluster).PowerOff),
		newFaultCommand("pause", "Stop a node and its containers where they are", (*devCluster).Pause),
		newFaultCommand("resume", "Let a paused node go on", (*devCluster).Resume),
		newShareCommand("noise", "Withhold the processors of a node or site, or of all nodes, for a share of the time",
			(*devCluster).Noise),
	}
}

func newDevDiskCommands() []*cobra.Command {
	var leave string
	fill := newFaultCommand("fill-disk", "Take the free space on a node's disk",
		func(cluster *devCluster, ctx context.Context, node string) (err error) {
			var leaveBytes int64
			if leave != "" {
				if leaveBytes, err = spec.ParseSize(leave); err != nil {
					return usagef("--leave: %v", err)
				}
			}
			return cluster.FillDisk(ctx, node, leaveBytes)
		})
	fill.Flags().StringVar(&leave, "leave", "", "a `size` to leave free, such as 10MiB")
	return []*cobra.Command{
		newFaultCommand("wipe", "Kill a node and give it an empty disk; it stays down until started", (*devCluster).Wipe),
		fill,
		newFaultCommand("free-disk", "Give back the space that fill-disk took", (*devCluster).FreeDisk),
		newFaultCommand("fail-disk", "Make a node's syncs and writes fail until it is restarted", (*devCluster).FailDisk),
		newFaultCommand("hang-disk", "Make every write to a node's disk wait", (*devCluster).HangDisk),
		newFaultCommand("thaw-disk", "Let the writes to a hung disk go on", (*devCluster).ThawDisk),
		newFaultCommand("save-disk", "Keep a copy of a node's disk as it is now", (*devCluster).SaveDisk),
		newFaultCommand("restore-disk", "Kill a node and put its saved disk back; it stays down until started", (*devCluster).RestoreDisk),
	}
}

func newDevNetworkCommands() []*cobra.Command {
	var outbound, oneWay bool
	var slowness devcluster.Slowness
	isolate := newDevActionCommand("isolate NODE|SITE", "Cut a node or site off from the others; clients still reach it",
		func(ctx context.Context, cluster *devCluster, args []string) error {
			return cluster.Isolate(ctx, args[0], outbound)
		})
	isolate.Flags().BoolVar(&outbound, "outbound", false, "cut only what it sends")

	cut := newDevActionCommand("cut FROM TO", "Cut the link between two nodes or sites, or between one and the catalog",
		func(ctx context.Context, cluster *devCluster, args []string) error {
			return cluster.Cut(ctx, args[0], args[1], oneWay)
		})
	cut.Flags().BoolVar(&oneWay, "one-way", false, "cut only what FROM sends")

	slow := newDevActionCommand("slow A B", "Slow the link between two nodes or sites",
		func(ctx context.Context, cluster *devCluster, args []string) error {
			return cluster.Slow(ctx, args[0], args[1], slowness)
		})
	slow.Flags().DurationVar(&slowness.Delay, "delay", 0, "how much to add in each direction")
	slow.Flags().DurationVar(&slowness.Jitter, "jitter", 0, "the most to add at random, in each direction")
	slow.Flags().Float64Var(&slowness.Mbit, "mbit", 0, "the `rate` to allow in each direction, in Mbit/s")

	heal := newDevActionCommand("heal", "Undo every isolate, cut, slow and lose",
		func(ctx context.Context, cluster *devCluster, _ []string) error { return cluster.Heal(ctx) })
	lose := newShareCommand("lose", "Lose a share of the packets of a node or site, or of those between all sites",
		(*devCluster).Lose)
	return []*cobra.Command{isolate, cut, slow, lose, heal}
}
