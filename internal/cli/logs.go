package cli

import (
	"encoding/json"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/applog"
)

// logReader reads one service's log, each line once.
type logReader struct {
	cmd    *cobra.Command
	client *admin.Client
	name   string
	asJSON bool
	seen   applog.Seen
}

func newLogsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "logs NAME", Short: "Show what a service's containers and jobs have printed", Args: exactArgs("NAME"),
	}
	follow := cmd.Flags().BoolP("follow", "f", false,
		"keep printing, across moves and failovers; with --json, one object to a line")
	cmd.Flags().String("since", "", "begin at this `time`: RFC 3339, or a duration ago, such as 10m")
	tail := cmd.Flags().UintP("tail", "n", 0, "begin this many `lines` before the end (default: all that is kept)")
	asJSON := addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		since, err := sinceFlag(cmd)
		if err != nil {
			return err
		}
		if !cmd.Flags().Changed("tail") {
			*tail = math.MaxUint
		}
		r := logReader{cmd, client, args[0], *asJSON, applog.Seen{}}
		lines, err := r.next(since, *tail)
		if err != nil {
			return err
		}
		if *asJSON && !*follow {
			return printJSON(cmd, lines)
		}
		if err := r.print(lines); err != nil || !*follow {
			return err
		}
		return keepFollowing(cmd, func() ([]newLine, error) { return r.next(time.Time{}, math.MaxUint) }, r.print)
	})
	return cmd
}

// newLine is one that has not been shown before.
type newLine struct {
	applog.Line
	// missedBefore counts the lines that no node has sent, just before this one.
	missedBefore uint64
}

// next returns the last tail of the new lines that are not older than since. The others count as seen too.
func (r logReader) next(since time.Time, tail uint) ([]newLine, error) {
	lines, err := r.client.Logs(r.cmd.Context(), r.name, r.seen)
	fresh := []newLine{}
	for _, line := range lines {
		if alone := (applog.Range{First: line.Number, Last: line.Number}); !r.seen.Has(line.Series, alone) {
			if missed := r.seen.Add(line.Series, alone); !line.Time.Before(since) {
				fresh = append(fresh, newLine{line, missed})
			}
		}
	}
	count := uint(len(fresh))
	return fresh[count-min(count, tail):], err
}

func (r logReader) print(lines []newLine) (err error) {
	for _, line := range lines {
		if line.missedBefore > 0 {
			note(r.cmd, "%d lines of %s were not kept.", line.missedBefore, line.Node)
		}
		if r.asJSON {
			err = json.NewEncoder(r.cmd.OutOrStdout()).Encode(line)
		} else {
			err = printLine(r.cmd, "%s %s %-9s | %s",
				line.Time.Local().Format(timeLayout), line.Node, line.Source, printable(line.Text))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
