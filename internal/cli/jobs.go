package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/jobs"
)

func newJobsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "jobs NAME", Short: "Show a service's scheduled jobs, with their last and next runs", Args: exactArgs("NAME"),
	}
	only := cmd.Flags().String("job", "", "show only the job of this `name`, with the end of its last run's output")
	addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		all, err := client.Jobs(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		if !cmd.Flags().Changed("job") {
			return printResult(cmd, all, printJobs)
		}
		i := slices.IndexFunc(all, func(job jobs.Status) bool { return job.Name == *only })
		if i < 0 {
			message := fmt.Sprintf("there is no job named %q; `driftwell jobs %s` shows those there are", *only, args[0])
			return &admin.Error{Code: admin.NotFound, Message: message}
		}
		return printResult(cmd, all[i], printJob)
	})
	return cmd
}

func printJobs(cmd *cobra.Command, all []jobs.Status) error {
	if len(all) == 0 {
		note(cmd, "The service's spec has no `schedule`.")
		return nil
	}
	header := []string{"JOB", "CRON", "LAST (UTC)", "OUTCOME", "TOOK", "NEXT (UTC)", "COMMAND"}
	return tableOf(header, func(job jobs.Status) []string {
		last, outcome, took, next := "-", "-", "-", "-"
		if run := job.Last; run != nil {
			last, outcome = run.Time.UTC().Format(time.DateTime), string(run.State)
			if run.State == jobs.Failed && run.ExitStatus != nil {
				outcome += fmt.Sprintf(" (exit %d)", *run.ExitStatus)
			}
			if !run.Ended.IsZero() {
				took = run.Ended.Sub(run.Started).Round(time.Millisecond).String()
			}
		}
		if !job.Next.IsZero() {
			next = job.Next.UTC().Format(time.DateTime)
		}
		return []string{job.Name, job.Cron, last, outcome, took, next, strings.Join(job.Command, " ")}
	})(cmd, all)
}

func printJob(cmd *cobra.Command, job jobs.Status) error {
	if err := printJobs(cmd, []jobs.Status{job}); err != nil || job.Last == nil {
		return err
	}
	if job.Last.Reason != "" {
		note(cmd, "It has no exit status: %s.", job.Last.Reason)
	}
	for _, line := range job.Last.Output {
		if err := printLine(cmd, "  | %s", printable(line)); err != nil {
			return err
		}
	}
	return nil
}
