//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/spec"
)

func newDevCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run many sites on this machine, and break them",
		Long: "Run many sites on this machine, with the delays of real ones between them, and break them.\n" +
			"Nodes are named SITE-1, SITE-2 and so on. In place of a node you can name a site, for all of\n" +
			"its nodes, or \"catalog\" or one of its members, such as catalog-1.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}

	addGroup(cmd, "The cluster:", newDevUpCommand(), newDevStatusCommand(), newDevDownCommand(), newDevSuperviseCommand())
	addGroup(cmd, "Processes:", newDevProcessCommands()...)
	addGroup(cmd, "The network:", newDevNetworkCommands()...)
	addGroup(cmd, "Disks:", newDevDiskCommands()...)
	for _, command := range cmd.Commands() {
		command.Flags().String("dir", "/var/lib/driftwell-dev", "the cluster's `directory`")
	}
	return cmd
}

func devDir(cmd *cobra.Command) string { return cmd.Flag("dir").Value.String() }

// withDevCluster makes a command's body out of one that acts on the cluster in --dir.
func withDevCluster(run func(*cobra.Command, *devcluster.Cluster, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		if err := requireHost("a development cluster"); err != nil {
			return err
		}
		cluster, err := devcluster.Open(devDir(cmd))
		if err != nil {
			return err
		}
		if err = run(cmd, cluster, args); errors.Is(err, devcluster.ErrNotRunning) {
			return fmt.Errorf("%w; `driftwell dev up` starts one, and `driftwell dev down` clears up after one", err)
		}
		return err
	}
}

func newDevUpCommand() *cobra.Command {
	options := devcluster.Options{Topology: devcluster.DefaultTopology()}
	var topologyFile string
	cmd := &cobra.Command{
		Use:     "up",
		Short:   "Start an empty cluster in the background, and wait until it is ready",
		Example: "  driftwell dev up\n  export " + configEnv + "=/var/lib/driftwell-dev/config.yaml",
		Args:    exactArgs(),
	}
	asJSON := addJSONFlag(cmd)
	cmd.Flags().StringVar(&topologyFile, "topology", "", "a YAML `file` of sites and links (default: six sites on three continents)")
	leases := cmd.Flags().Bool("leases", false, "give each site at least two nodes, which time leases")
	addExtraFlags(cmd, &options.Extra)
	cmd.RunE = withDevCluster(func(cmd *cobra.Command, _ *devcluster.Cluster, _ []string) (err error) {
		if topologyFile != "" {
			options.Topology, err = devcluster.LoadTopology(topologyFile)
			if err != nil {
				return usageError{err}
			}
		}
		if *leases {
			options.Topology = options.Topology.WithLeases()
		}
		options.Dir = devDir(cmd)
		cluster, err := devcluster.Up(cmd.Context(), options)
		if err != nil {
			return err
		}
		defer note(cmd, "The cluster is ready. To use it: export %s=%s", configEnv, cluster.ConfigPath())
		return printDevStatus(cmd, cluster, *asJSON)
	})
	return cmd
}

func addExtraFlags(cmd *cobra.Command, extra *devcluster.Extra) {
	cmd.Flags().StringArrayVar(&extra.Flags, "node-flag", nil, "an `argument` to add to the node command, such as --node-flag=--log-level=debug")
	cmd.Flags().StringArrayVar(&extra.Env, "node-env", nil, "a `NAME=value` to add to the node's environment")
}

func newDevStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "List the nodes, and with --json the bytes that crossed each link", Args: exactArgs()}
	asJSON := addJSONFlag(cmd)
	cmd.RunE = withDevCluster(func(cmd *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
		return printDevStatus(cmd, cluster, *asJSON)
	})
	return cmd
}

func printDevStatus(cmd *cobra.Command, cluster *devcluster.Cluster, asJSON bool) error {
	status, err := cluster.Status(cmd.Context())
	if err != nil {
		return err
	}
	if asJSON {
		return printJSON(cmd, status)
	}
	sent := map[string]int64{}
	for _, link := range status.Links {
		sent[link.From] += link.Bytes
	}
	var rows [][]string
	for _, m := range append(status.Nodes, status.Catalog...) {
		state, pid := "down", "-"
		if m.Up {
			state, pid = "up", strconv.Itoa(m.Pid)
		}
		if m.Paused {
			state = "paused"
		}
		rows = append(rows, []string{m.Name, m.Site, state, pid, spec.FormatSize(sent[m.Site]), m.Gateway})
	}
	return printTable(cmd, []string{"NAME", "SITE", "STATE", "PID", "SITE SENT", "GATEWAY"}, rows)
}

func newDevDownCommand() *cobra.Command {
	return newDevActionCommand("down", "End the cluster and delete all of it but the logs",
		func(_ context.Context, cluster *devCluster, _ []string) error { return cluster.Down() })
}

func newDevSuperviseCommand() *cobra.Command {
	return &cobra.Command{
		Use:    devcluster.SuperviseCommand,
		Hidden: true,
		Args:   exactArgs(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			defer tuneCollector()() // it is the network too
			return devcluster.Supervise(cmd.Context(), devDir(cmd), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
		},
	}
}
