package cli

import (
	"context"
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

	heal := newDevActionCommand("heal", "Undo every isolate, cut and slow",
		func(ctx context.Context, cluster *devCluster, _ []string) error { return cluster.Heal(ctx) })
	return []*cobra.Command{isolate, cut, slow, heal}
}
