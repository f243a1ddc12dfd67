package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/usage"
)

func newUsageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "usage", Short: "Show each tenant's use of CPU, memory and disk, and its requests", Args: exactArgs(),
		Example: "  driftwell usage --from 2027-01-01 --to 2027-01-31 --json",
	}
	var period usage.Period
	now := time.Now().UTC()
	cmd.Flags().StringVar(&period.From, "from", now.Format("2006-01")+"-01", "the first `date`, in UTC")
	cmd.Flags().StringVar(&period.To, "to", now.Format(time.DateOnly), "the last `date`")
	addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		used, err := client.Usage(cmd.Context(), period)
		if err == nil {
			err = printResult(cmd, used, printUsage)
		}
		if err != nil || len(used.Missing) == 0 {
			return err
		}
		for node, why := range used.Missing {
			note(cmd, "%s: %s", node, why)
		}
		return &admin.Error{Code: admin.Unavailable, Message: "these figures lack what was used at those nodes"}
	})
	return cmd
}

func printUsage(cmd *cobra.Command, used admin.Usage) error {
	const hour, gibHour = 3600, 3600 << 30
	note(cmd, "From %s to %s, in UTC:", used.From, used.To)
	header := []string{"TENANT", "CPU (HOURS)", "MEMORY (GiB-HOURS)", "DISK (GiB-HOURS)", "REQUESTS"}
	return tableOf(header, func(t admin.TenantUsage) []string {
		return []string{
			cmp.Or(string(t.Tenant), "(operator)"), fmt.Sprintf("%.3f", t.CPUSeconds/hour),
			fmt.Sprintf("%.3f", t.MemoryByteSeconds/gibHour), fmt.Sprintf("%.3f", t.DiskByteSeconds/gibHour),
			fmt.Sprint(t.Requests),
		}
	})(cmd, used.Tenants)
}
