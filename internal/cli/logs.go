package cli

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/notify"
)

const followInterval = 500 * time.Millisecond

func newLogsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "logs NAME", Short: "Show what a service's containers printed lately, at all its copies", Args: exactArgs("NAME")}
	follow := cmd.Flags().BoolP("follow", "f", false, "keep printing, across moves and failovers; with --json, one object to a line")
	asJSON := addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		seen := operator.LogCursor{}
		lines, err := client.Logs(cmd.Context(), args[0], seen)
		if err != nil {
			return err
		}
		if *asJSON && !*follow {
			return printJSON(cmd, lines)
		}
		if err := printLogs(cmd, lines, seen, *asJSON); err != nil || !*follow {
			return err
		}
		return followLogs(cmd, client, args[0], seen, *asJSON)
	})
	return cmd
}

// followLogs outlasts an outage of the cluster, but not the service or the token.
func followLogs(cmd *cobra.Command, client *admin.Client, name string, seen operator.LogCursor, asJSON bool) error {
	for reachable := true; notify.Sleep(cmd.Context(), followInterval); {
		lines, err := client.Logs(cmd.Context(), name, seen)
		switch failure, _ := errors.AsType[*admin.Error](err); {
		case cmd.Context().Err() != nil:
			return nil
		case failure != nil && failure.Code == admin.Unavailable:
			if reachable {
				note(cmd, "Waiting for the cluster: %v", err)
			}
		case err != nil:
			return err
		}
		reachable = err == nil
		if err := printLogs(cmd, lines, seen, asJSON); err != nil {
			return err
		}
	}
	return nil
}

// printLogs also advances seen past the lines.
func printLogs(cmd *cobra.Command, lines []operator.LogLine, seen operator.LogCursor, asJSON bool) (err error) {
	for _, line := range lines {
		if missed := seen.Advance(line); missed > 0 {
			note(cmd, "%d lines of %s were missed, because it keeps only its latest.", missed, line.Node)
		}
		if asJSON {
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(line)
		} else {
			err = printLine(cmd, "%s %s %-9s | %s", line.Time.Local().Format(timeLayout), line.Node, line.Source, printable(line.Text))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
