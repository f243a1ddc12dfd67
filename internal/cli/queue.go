package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/queue"
	"github.com/driftwell/driftwell/internal/spec"
)

// shownWaiting is how many of the oldest waiting writes the table has.
const shownWaiting = 10

func newQueueCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "queue NAME", Short: "Show the queued writes that wait, and those that ended without an answer", Args: exactArgs("NAME")}
	forget := cmd.Flags().Bool("clear", false, "forget the ended writes, once they have been printed")
	run := cmd.Flags().StringArray("run", nil,
		"run the expired write with this `KEY` or ID, though it may have run before; can be repeated")
	runAll := cmd.Flags().Bool("run-all", false, "run every expired write, though each may have run before")
	cmd.MarkFlagsMutuallyExclusive("clear", "run", "run-all")
	addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		listing, err := client.Queue(cmd.Context(), args[0])
		if err == nil && (*runAll || cmd.Flags().Changed("run")) {
			return runExpired(cmd, client, args[0], listing, *run)
		}
		if err == nil {
			err = printResult(cmd, listing, printQueue)
		}
		if err != nil || !*forget {
			return err
		}
		var ended []queue.ID
		for _, r := range listing.Ended {
			ended = append(ended, r.ID)
		}
		return client.ClearQueue(cmd.Context(), args[0], ended)
	})
	return cmd
}

func printQueue(cmd *cobra.Command, listing queue.Listing) error {
	if len(listing.Unreachable) > 0 {
		note(cmd, "These nodes did not answer, and may hold more: %v", listing.Unreachable)
	}
	if len(listing.Holders) == 0 {
		note(cmd, "The queue is empty.")
		return nil
	}
	age := func(seconds float64) string {
		return time.Duration(seconds * float64(time.Second)).Round(time.Second).String()
	}
	var holders, requests [][]string
	for _, d := range listing.Holders {
		holders = append(holders, []string{string(d.Node), string(d.Site), fmt.Sprint(d.Waiting), age(d.OldestSeconds), fmt.Sprint(d.Ended), spec.FormatSize(d.Bytes)})
	}
	for _, r := range slices.Concat(listing.Waiting[:min(len(listing.Waiting), shownWaiting)], listing.Ended) {
		// Clients chose the key, the URL and the body, so they are quoted for the terminal.
		row := []string{string(r.State), age(r.AgeSeconds), fmt.Sprint(r.Holders), fmt.Sprintf("%q", r.Key), fmt.Sprintf("%.80q", r.Method+" "+r.URI), ""}
		if r.State != queue.Waiting {
			row[len(row)-1] = fmt.Sprintf("%.200q", r.Body)
		}
		requests = append(requests, row)
	}
	if err := printTable(cmd, []string{"NODE", "SITE", "WAITING", "OLDEST", "ENDED", "SIZE"}, append(holders, nil)); err != nil {
		return err
	}
	return printTable(cmd, []string{"STATE", "AGE", "HOLDERS", "KEY", "REQUEST", "BODY"}, requests)
}
