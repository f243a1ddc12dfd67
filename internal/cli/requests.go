package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/requestlog"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	defaultRequestsTail = 100
	// requestRow has fixed widths, so that the rows of --follow line up too.
	requestRow = "%-23s  %-12s  %-6v  %8s  %-32s  %s"
)

func newRequestsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "requests NAME", Short: "Show why a service's requests were slow or failed", Args: exactArgs("NAME"),
		Long: "Show what the gateways have recorded: requests that failed or were slow, and a sample of the others.\n" +
			"A request is slow if it took a second, or 100 ms and four times what is usual at its gateway.",
		Example: "  driftwell requests quaystall --slow --since 1d\n  driftwell requests quaystall --json --follow",
	}
	slow := cmd.Flags().Bool("slow", false, "show only requests that were slow or failed")
	failed := cmd.Flags().Bool("failed", false, "show only requests that failed")
	follow := cmd.Flags().BoolP("follow", "f", false, "keep printing; with --json, one object to a line")
	cmd.Flags().String("since", "", "show all from this `time`: RFC 3339, or a duration ago, such as 1d")
	tail := cmd.Flags().UintP("tail", "n", defaultRequestsTail, "show only this many of the latest `requests`")
	asJSON := addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		since, err := sinceFlag(cmd)
		if err != nil {
			return err
		}
		r := &requestReader{cmd: cmd, client: client, name: args[0], asJSON: *asJSON}
		r.search.Positions = map[id.Node]requestlog.Position{}
		if *slow {
			r.search.Kinds = []requestlog.Kind{requestlog.Slow, requestlog.Failed}
		} else if *failed {
			r.search.Kinds = []requestlog.Kind{requestlog.Failed}
		}
		limit := -1
		if since.IsZero() || cmd.Flags().Changed("tail") {
			limit = int(min(*tail, 1<<30))
		}
		return r.run(since, limit, *follow)
	})
	return cmd
}

// requestReader reads one service's requests, each once.
type requestReader struct {
	cmd     *cobra.Command
	client  *admin.Client
	name    string
	asJSON  bool
	search  admin.RequestSearch
	missing []id.Node
}

// run shows the last limit of the requests since a time, or all if that is negative.
func (r *requestReader) run(since time.Time, limit int, follow bool) error {
	began := time.Now()
	if !since.IsZero() {
		r.search.After = requestlog.PositionAt(since)
	}
	if 0 <= limit && limit <= requestlog.MaxPage {
		r.search.Last = max(limit, 1)
	}
	found, err := r.next()
	if err != nil {
		return err
	}
	if limit >= 0 { // A gateway that answers only later is not to bring its whole past.
		found, r.search.After = found[max(0, len(found)-limit):], requestlog.PositionAt(began)
	}
	r.search.Last = 0
	switch {
	case r.asJSON && !follow:
		return printJSON(r.cmd, found)
	case len(found) == 0 && !follow:
		note(r.cmd, "No such request of %s is on record.", r.name)
		return nil
	case !r.asJSON:
		err = printLine(r.cmd, requestRow, "TIME", "SITE", "STATUS", "WAIT", "ROUTE", "WHY")
	}
	err = cmp.Or(err, r.print(found))
	if err != nil {
		return err
	}
	if !follow {
		note(r.cmd, "\n%s", printable(describeLongest(found)))
		return nil
	}
	return keepFollowing(r.cmd, r.next, r.print)
}

// describeLongest points to the row that a complaint is most likely to be about.
func describeLongest(found []requestlog.Entry) string {
	e := slices.MaxFunc(found, func(a, b requestlog.Entry) int { return cmp.Compare(a.WaitMillis, b.WaitMillis) })
	arrival := e.Time.Local().Format(timeLayout)
	text := fmt.Sprintf("The longest of these took %s, at %s.", formatWait(e.WaitMillis), arrival)
	if first := stagesOf(e)[0]; first.took > 0 {
		text += fmt.Sprintf(" It waited %s for %s.", formatWait(first.took), first.awaited)
	}
	return text
}

type requestStage struct {
	name, awaited string
	took          requestlog.Millis
}

// stagesOf returns the longest first.
func stagesOf(e requestlog.Entry) []requestStage {
	stages := []requestStage{
		{"forwarding", "the network, a primary, or earlier attempts", e.Stages.Forwarding},
		{"queue", "its turn in the app, or the app's start", e.Stages.Queue},
		{"app", "the app", e.Stages.App},
		{"commit", "a quorum, or a copy's catching up", e.Stages.Commit},
		{"client", "its own client, to send or take a body", e.Stages.Client},
	}
	slices.SortStableFunc(stages, func(a, b requestStage) int { return cmp.Compare(b.took, a.took) })
	return stages
}

// next returns the requests that it has not returned before, even beside an error.
func (r *requestReader) next() ([]requestlog.Entry, error) {
	found := []requestlog.Entry{}
	defer func() { requestlog.SortByTime(found) }()
	for {
		page, err := r.client.Requests(r.cmd.Context(), r.name, r.search)
		if err != nil {
			return found, err
		}
		for _, node := range page.Missing {
			if !slices.Contains(r.missing, node) {
				note(r.cmd, "%s does not answer, so the requests that it took are missing.", node)
			}
		}
		found, r.missing = append(found, page.Entries...), page.Missing
		maps.Copy(r.search.Positions, page.Positions)
		if !page.HasMore {
			return found, nil
		}
	}
}

func (r *requestReader) print(found []requestlog.Entry) (err error) {
	for _, e := range found {
		if r.asJSON {
			err = json.NewEncoder(r.cmd.OutOrStdout()).Encode(e)
		} else {
			route := strings.TrimSpace(id.KeyOf(e.Service) + " " + cmp.Or(e.Route, "-"))
			row := fmt.Sprintf(requestRow,
				e.Time.Local().Format(timeLayout), e.Site, e.Status, formatWait(e.WaitMillis), route, explainRequest(e))
			err = printLine(r.cmd, "%s", printable(row))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// explainRequest gives the error, the stages that took a tenth of the wait, and what else bears on it.
func explainRequest(e requestlog.Entry) string {
	var longest []string
	for _, s := range stagesOf(e) {
		if s.took > e.WaitMillis/10 {
			longest = append(longest, s.name+" "+formatWait(s.took))
		}
	}
	parts := []string{e.Error, strings.Join(longest, ", ")}
	if e.WhyFar != "" {
		parts = append(parts, fmt.Sprintf("served at %s (%s)", e.ServedBy, e.WhyFar))
	}
	if e.Attempts > 0 {
		parts = append(parts, fmt.Sprintf("%d attempts", e.Attempts))
	}
	if e.Obstacle != "" {
		parts = append(parts, "one attempt failed at "+e.Obstacle)
	}
	if e.Skipped > 0 {
		parts = append(parts, fmt.Sprintf("%d before it were not kept", e.Skipped))
	}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "; ")
}

func formatWait(ms requestlog.Millis) string {
	switch {
	case ms < 10:
		return fmt.Sprintf("%.1f ms", ms)
	case ms < 1000:
		return fmt.Sprintf("%.0f ms", ms)
	default:
		return fmt.Sprintf("%.1f s", ms/1000)
	}
}
