// Package cli is the driftwell command.
//
// Data goes to stdout, as JSON if --json is given, and all else to stderr. No
// command prompts or draws progress bars without a terminal. Exit codes are
// stable. Goroutines end with the command that started them.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/execution"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// The exit codes.
const (
	exitOK                 = 0
	exitFailed             = 1
	exitUsage              = 2
	exitNotFound           = 3
	exitUnavailable        = 4
	exitCommandInterrupted = 125
	exitCommandNotStarted  = 126
	exitInterrupted        = 130
)

const configEnv = "DRIFTWELL_CONFIG"

// Main runs the command that the process's arguments name, and returns its exit
// code. A first SIGINT, SIGTERM or SIGHUP asks it to stop, and a later one kills it.
func Main() int { return executeUntilSignal(newRootCommand()) }

func executeUntilSignal(root *cobra.Command) int {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	// A hangup must stay ignored under nohup. Nor may it be a daemon's clean exit, after which systemd would leave it down.
	cmd, _, _ := root.Find(os.Args[1:])
	if !isDaemon(cmd) && !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, restore := signal.NotifyContext(context.Background(), signals...)
	defer restore()
	// One Ctrl-C can arrive twice, from the terminal and from a parent process.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, restore) })
	return execute(ctx, root)
}

// outliveBrokenPipes is for a command that must clear up. Whoever reads its progress may be gone, and to write that would then end the process.
func outliveBrokenPipes() (restore func()) {
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	return func() { signal.Stop(brokenPipes) }
}

func execute(ctx context.Context, root *cobra.Command) int {
	guardRepeats(root)
	started := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := cmd.ValidateRequiredFlags()
		started = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitOK
	}
	if !started {
		err = usageError{err}
	}
	if ctx.Err() != nil {
		note(cmd, "driftwell: %s", strings.Replace(err.Error(), context.Canceled.Error(), "interrupted", 1))
		return exitInterrupted
	}
	return report(cmd, err)
}

// report explains a failure, and returns its exit code.
func report(cmd *cobra.Command, err error) int {
	if _, ok := errors.AsType[*spec.Mistakes](err); ok {
		note(cmd, "%v", err)
		return exitUsage
	}
	if status, ok := errors.AsType[exitStatus](err); ok {
		return int(status)
	}
	note(cmd, "driftwell: %v", err)
	if failure, ok := errors.AsType[*execution.Failure](err); ok {
		if failure.MayHaveRun {
			return exitCommandInterrupted
		}
		return exitCommandNotStarted
	}
	if _, ok := errors.AsType[usageError](err); ok {
		note(cmd, "See `%s --help`.", cmd.CommandPath())
		return exitUsage
	}
	refusal, ok := errors.AsType[*admin.Error](err)
	if !ok {
		return exitFailed
	}
	if len(refusal.Output) > 0 {
		note(cmd, "The app's last output:")
	}
	for _, line := range refusal.Output {
		note(cmd, "  | %s", printable(line))
	}
	return exitCodeOf(refusal)
}

func exitCodeOf(refusal *admin.Error) int {
	switch refusal.Code {
	case admin.Invalid:
		return exitUsage
	case admin.NotFound:
		return exitNotFound
	case admin.Unavailable, admin.Unauthorized:
		return exitUnavailable
	default:
		return exitFailed
	}
}

// usageError is a mistake in how a command was called.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// withSubcommands makes cmd one that only groups others. It still has a body, or a
// misspelt subcommand would print the help and succeed.
func withSubcommands(cmd *cobra.Command, subcommands ...*cobra.Command) *cobra.Command {
	cmd.AddCommand(subcommands...)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var names []string
		for _, sub := range cmd.Commands() {
			names = append(names, sub.Name())
		}
		return usagef("%s needs one of: %s", cmd.Name(), strings.Join(names, ", "))
	}
	return cmd
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "driftwell",
		Short:         "Replicate an unmodified stateful container across edge sites",
		Version:       buildInfo().Version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().String("config", "", "the cluster's configuration `file` (default $"+configEnv+")")
	root.PersistentFlags().StringSlice("trust", nil,
		"speak only to this `node`, and believe it even if most others do not answer; may be repeated")

	addGroup(root, "Services:",
		newInitCommand(), newValidateCommand(), newCheckCommand(), newDeployCommand(), newReleasesCommand(), newRollbackCommand(), newSecretsCommand(),
		newListCommand(), newStatusCommand(), newLogsCommand(), newRequestsCommand(), newExecCommand(), newEventsCommand(),
		newQueueCommand(), newProxyCommand(), newJobsCommand(), newInstancesCommand(), newCreateCommand(),
		newPowerCommand(release.Restart), newPowerCommand(release.Stop), newPowerCommand(release.Start),
		newBackupCommand(), newRestoreCommand(), newForkCommand(), newArchiveCommand(),
		newExportCommand(), newSalvageCommand(), newVerifyCommand(),
		newMoveCommand(), newCopyCommand(), newPlanCommand(), newPlacementCommand(), newRecoverCommand(), newDeleteCommand(),
		newPurgeCommand())
	addGroup(root, "Clusters:",
		newClusterCommand(), newDevCommand(), newDoctorCommand(), newFilesCommand(),
		newCredentialsCommand(), newJoinCommand(),
		newCatalogCommand(), newNodeCommand(), newNodesCommand(), newUpgradeCommand(), newDashboardCommand())
	addGroup(root, "Tenants:", newTenantCommand(), newTokenCommand(), newUsageCommand())
	root.AddCommand(newSchemaCommand(), newVersionCommand())
	return root
}

// addGroup adds commands that the help lists under one title.
func addGroup(parent *cobra.Command, title string, commands ...*cobra.Command) {
	parent.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		parent.AddCommand(command)
	}
}

// exactArgs asks for one argument for each of the names.
func exactArgs(names ...string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) < len(names):
			return fmt.Errorf("%s needs %s", cmd.Name(), strings.Join(names[len(args):], " and "))
		case len(args) > len(names):
			return fmt.Errorf("%s does not expect the argument %q", cmd.Name(), args[len(names)])
		}
		return nil
	}
}

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

// requireHost checks that this machine can run containers on captured volumes.
func requireHost(what string) error {
	if os.Geteuid() != 0 {
		return fmt.Errorf("%s needs root, to run containers and mount their state: run it with sudo", what)
	}
	fuse, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("%s needs /dev/fuse (%w): run `modprobe fuse`, or in a container pass the device in", what, errors.Unwrap(err))
	}
	return fuse.Close()
}

// withCluster makes a command's body out of one that needs the admin API.
func withCluster(run func(*cobra.Command, *admin.Client, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		client, err := connect(cmd)
		if err != nil {
			return err
		}
		defer client.Close()
		return run(cmd, client, args)
	}
}

func connect(cmd *cobra.Command) (*admin.Client, error) {
	path, config, err := loadConfig(cmd)
	if err != nil {
		return nil, err
	}
	client := admin.NewClient(config)
	client.OnInstances = noteScope(cmd)
	client.OnRevoked = func(nodes []id.Node) {
		if err := credentials.RecordRevoked(path, nodes); err != nil {
			note(cmd, "The operator has revoked %v. List them under `revoked` in %s, which could not be changed: %v", nodes, path, err)
		}
	}
	return client, nil
}

func loadConfig(cmd *cobra.Command) (path string, config credentials.ClientConfig, err error) {
	path = cmp.Or(cmd.Flag("config").Value.String(), os.Getenv(configEnv))
	if path == "" {
		return path, config, usagef("no cluster is named: pass --config or set %s to the config.yaml "+
			"that `dev up` or `cluster create` wrote", configEnv)
	}
	if config, err = credentials.LoadClientConfig(path); err != nil {
		return path, config, usageError{err}
	}
	if cmd.Flags().Changed("trust") {
		config.Trusted, err = trustedNodes(cmd)
		config.WhileAlone = ""
	}
	return path, config, err
}

func trustedNodes(cmd *cobra.Command) (nodes []id.Node, err error) {
	names, err := cmd.Flags().GetStringSlice("trust")
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, usagef("--trust needs the name of a node")
	}
	for _, name := range names {
		err := spec.CheckName(name)
		if err != nil {
			return nil, usagef("--trust: %v", err)
		}
		nodes = append(nodes, id.Node(name))
	}
	return nodes, nil
}
