package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
)

func newReleasesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "releases NAME", Short: "List a service's releases, and why any failed", Args: exactArgs("NAME")}
	table := tableOf([]string{"RELEASE", "STATE", "TIME", "IMAGE", "REASON", ""}, func(r admin.Release) []string {
		return []string{fmt.Sprint(r.Number), string(r.State), r.Time.Local().Format(timeLayout), fmt.Sprintf("%.19s", r.Image), r.Reason, r.Failure}
	})
	return withResult(cmd, table, func(ctx context.Context, client *admin.Client, args []string) ([]admin.Release, error) {
		return client.Releases(ctx, args[0])
	})
}

func addRolloutFlags(cmd *cobra.Command) *admin.Rollout {
	var rollout admin.Rollout
	// Off by default, since a bad release then holds all writes until it fails: their p99 was 5,721 ms, against 51 with a rehearsal,
	// in one run. It saves running a migration twice, a gain that was not measured. Use it for an app that cannot start without the
	// network. See journal/releases.md, "A bad release".
	cmd.Flags().BoolVar(&rollout.Unrehearsed, "skip-rehearsal", false, "do not first start the release on a private copy of the state")
	// Off by default, since a release with a wrong `state` would serve from an empty store. It gets past a false alarm, so use it if
	// the app only opens its files later, or the change of directories is meant. No gain was measured. See journal/wrong-state.md.
	cmd.Flags().BoolVar(&rollout.Force, "force", false,
		"let the release serve even if its app seems to ignore the existing state, its spec gives up a state "+
			"directory, or files outside state would stay behind, come back or keep old settings")
	return &rollout
}

// roller asks for a release of the service that the first argument names.
type roller func(cmd *cobra.Command, client *admin.Client, args []string, rollout admin.Rollout, progress func(operator.Progress)) (admin.Deployed, error)

// rolling gives cmd the flags and the output of a command that makes a release.
func rolling(cmd *cobra.Command, roll roller) *cobra.Command {
	rollout := addRolloutFlags(cmd)
	return withResult(cmd, printDeployed, func(_ context.Context, client *admin.Client, args []string) (admin.Deployed, error) {
		progress := newDisplay(cmd)
		defer progress.close()
		return roll(cmd, client, args, *rollout, progress.show)
	})
}

func printDeployed(cmd *cobra.Command, deployed admin.Deployed) error {
	defer func() {
		for _, warning := range deployed.Warnings {
			note(cmd, "Warning: %s", printable(warning))
		}
	}()
	if deployed.Stopped && id.IsInstance(deployed.Name) {
		note(cmd, "%s has its data, and is stopped until `driftwell start %s`.", deployed.Name, id.ParentOf(deployed.Name))
		return nil
	} else if deployed.Stopped {
		note(cmd, "%s is stopped, and keeps its data. `driftwell start %[1]s` starts it.", deployed.Name)
		return nil
	}
	if deployed.Unchanged {
		note(cmd, "%s is already deployed just so, as release %d, with its primary at %s.", deployed.Name, deployed.Release, deployed.Primary.Site)
	} else if len(deployed.Hosts) == 0 && len(deployed.Ports) > 0 || id.IsInstance(deployed.Name) {
		note(cmd, "%s is ready as release %d, with its primary at %s.",
			deployed.Name, deployed.Release, deployed.Primary.Site)
	} else if len(deployed.Hosts) == 0 {
		note(cmd, "%s is ready as release %d, with its primary at %s. It is private, so no gateway serves it.",
			deployed.Name, deployed.Release, deployed.Primary.Site)
	} else {
		note(cmd, "%s is ready as release %d, with its primary at %s. Every gateway serves it as %s.",
			deployed.Name, deployed.Release, deployed.Primary.Site, strings.Join(deployed.Hosts, " and "))
	}
	if deployed.Instances && !id.IsInstance(deployed.Name) {
		note(cmd, "Each request must name a key. `driftwell instances %s` lists those in use.", deployed.Name)
	}
	if deployed.URL != "" {
		note(cmd, "Try it at %s", deployed.URL)
	}
	for _, port := range deployed.Ports {
		note(cmd, "Its port %s.", describePort(deployed.Name, port))
	}
	return nil
}

func newRollbackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollback NAME",
		Short: "Deploy an earlier release's image and spec again",
		Long: "Deploy an earlier release's image and spec again, as a new release.\n" +
			"The state and the secrets stay as they are now. To go back to earlier data, use `driftwell restore`.",
		Args: exactArgs("NAME"),
	}
	to := cmd.Flags().Uint64("to", 0, "the `number` of the release (default: the last with another image or spec)")
	return rolling(cmd, func(cmd *cobra.Command, client *admin.Client, args []string, rollout admin.Rollout, progress func(operator.Progress)) (admin.Deployed, error) {
		return client.RollBack(cmd.Context(), args[0], admin.Rollback{Rollout: rollout, To: id.Release(*to)}, progress)
	})
}

func newSecretsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "secrets",
		Short: "Set, list or unset a service's secrets",
		Long:  "A secret is a variable of the app's environment whose value is never shown again.\nEach change is a release.",
	}
	set := &cobra.Command{
		Use:   "set NAME [VARIABLE]",
		Short: "Set a secret to what stdin holds, or several from a .env file",
		Example: "  driftwell secrets set shop TLS_KEY < key.pem\n" +
			"  driftwell secrets set shop < .env",
		Args: cobra.RangeArgs(1, 2),
	}
	unset := &cobra.Command{Use: "unset NAME VARIABLE...", Short: "Remove secrets", Args: cobra.MinimumNArgs(2)}
	return withSubcommands(cmd, rolling(set, setSecrets), newSecretsListCommand(), rolling(unset, unsetSecrets))
}

func setSecrets(cmd *cobra.Command, client *admin.Client, args []string, rollout admin.Rollout, progress func(operator.Progress)) (_ admin.Deployed, err error) {
	switch stdin := cmd.InOrStdin(); {
	case isTerminal(stdin):
		err = errors.New("secrets are read from stdin, and a terminal would show them; redirect a file or a pipe")
	case len(args) == 1:
		rollout.Secrets, err = readSecrets(cmd, stdin)
	default:
		rollout.Secrets, err = readSecret(stdin, args[1])
	}
	if err != nil {
		return admin.Deployed{}, usageError{err}
	}
	return client.ChangeSecrets(cmd.Context(), args[0], admin.SecretsChange{Rollout: rollout}, progress)
}

func unsetSecrets(cmd *cobra.Command, client *admin.Client, args []string, rollout admin.Rollout, progress func(operator.Progress)) (admin.Deployed, error) {
	return client.ChangeSecrets(cmd.Context(), args[0], admin.SecretsChange{Rollout: rollout, Unset: args[1:]}, progress)
}

func newSecretsListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list NAME", Aliases: []string{"ls"}, Short: "List the names of the secrets", Args: exactArgs("NAME")}
	lines := tableOf(nil, func(name string) []string { return []string{name} })
	return withResult(cmd, lines, func(ctx context.Context, client *admin.Client, args []string) ([]string, error) {
		releases, err := client.Releases(ctx, args[0])
		if i := slices.IndexFunc(releases, func(r admin.Release) bool { return r.State == release.Current }); i >= 0 {
			return releases[i].Secrets, nil
		}
		return nil, err
	})
}

// readSecrets is [parseSecrets] that tells the user what it has left out.
func readSecrets(cmd *cobra.Command, r io.Reader) (map[string]string, error) {
	secrets, empty, err := parseSecrets(r)
	if len(empty) > 0 {
		note(cmd, "These have no value, and are left as they were: %s. `driftwell secrets unset` removes a secret.",
			printable(strings.Join(empty, ", ")))
	}
	return secrets, err
}

// addSecretsFlag returns a function that reads the secrets that the flag names, if any.
func addSecretsFlag(cmd *cobra.Command) func() (map[string]string, error) {
	path := cmd.Flags().String("secrets", "", "set secrets from this .env `file`, or - for stdin")
	return func() (secrets map[string]string, err error) {
		switch *path {
		case "":
		case "-":
			secrets, err = readSecrets(cmd, cmd.InOrStdin())
		default:
			var file *os.File
			if file, err = os.Open(*path); err == nil {
				secrets, err = readSecrets(cmd, file)
				err = errors.Join(err, file.Close())
			}
		}
		if err != nil {
			return nil, usagef("--secrets: %w", err)
		}
		return secrets, nil
	}
}
