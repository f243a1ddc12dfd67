package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

func addTenantFlag(cmd *cobra.Command) *id.Tenant {
	return (*id.Tenant)(cmd.Flags().String("tenant", "", "as an operator, act on behalf of the tenant of that `name`"))
}

func newTenantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tenant",
		Short: "Manage the customers who share the cluster",
		Example: "  driftwell tenant create acme --memory 4GiB --domains acme.example\n" +
			"  driftwell token create acme --output acme.yaml",
	}
	return withSubcommands(cmd, newTermsCommand(true), newTermsCommand(false), newTenantListCommand(), &cobra.Command{
		Use:   "delete TENANT",
		Short: "Remove a tenant that has no services, and revoke its tokens",
		Args:  exactArgs("TENANT"),
		RunE: withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			err := client.DeleteTenant(cmd.Context(), id.Tenant(args[0]))
			if err == nil {
				note(cmd, "%s is deleted.", args[0])
			}
			return err
		}),
	})
}

// newTermsCommand makes `create` or `set`, which take the same flags.
func newTermsCommand(create bool) *cobra.Command {
	cmd := &cobra.Command{Use: "set TENANT", Short: "Change a tenant's limits, from each service's next deploy", Args: exactArgs("TENANT")}
	var reopen bool
	if create {
		cmd.Use, cmd.Short = "create TENANT", "Create a tenant"
		cmd.Flags().BoolVar(&reopen, "reopen", false, "give a closed account of this name its names and archives back")
	}
	asJSON, amend := addJSONFlag(cmd), addTermsFlags(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) (err error) {
		var record tenant.Tenant
		name := id.Tenant(args[0])
		switch {
		case reopen:
			record, err = client.ReopenTenant(cmd.Context(), name, amend(tenant.DefaultTerms()))
		case create:
			record, err = client.CreateTenant(cmd.Context(), name, amend(tenant.DefaultTerms()))
		default:
			record, err = client.AmendTerms(cmd.Context(), name, amend)
		}
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, record)
		}
		if create {
			defer note(cmd, "To let it in: driftwell token create %s --output %[1]s.yaml", name)
		}
		return printTenants(cmd, []tenant.Tenant{record})
	})
	return cmd
}

// addTermsFlags returns a function that applies the flags that were given.
func addTermsFlags(cmd *cobra.Command) func(tenant.Terms) tenant.Terms {
	given, flags := tenant.DefaultTerms(), cmd.Flags()
	size := func(into *int64, name, usage string) {
		flags.Func(name, fmt.Sprintf("%s (default %s)", usage, spec.FormatSize(*into)), func(text string) (err error) {
			*into, err = spec.ParseSize(text)
			return err
		})
	}
	flags.IntVar(&given.Services, "services", given.Services, "the most services at once")
	flags.IntVar(&given.LargeServices, "large-services", given.LargeRoom(), "the most services with a disk of over "+spec.FormatSize(tenant.SmallDiskBytes))
	flags.IntVar(&given.Instances, "instances", given.InstanceRoom(), "the most instances, in all its services together")
	given.InstanceDiskBytes = given.InstanceDisk()
	size(&given.InstanceDiskBytes, "instance-disk", "the largest `size` of an instance's state")
	flags.IntVar(&given.Copies, "copies", given.Copies, "the most full copies of a service")
	flags.Float64Var(&given.Resources.CPUs, "cpus", given.Resources.CPUs, "the most CPUs for a container")
	size(&given.Resources.MemoryBytes, "memory", "the largest `size` of a container's memory")
	size(&given.Resources.DiskBytes, "disk", "the largest `size` of a service's state")
	size(&given.ImageBytes, "image", "the largest `size` of an unpacked image")
	flags.Func("all-images", "the `size` that all its images may take on a node, packed and unpacked (default eight times --image)", func(text string) (err error) {
		given.AllImagesBytes, err = spec.ParseSize(text)
		return err
	})
	flags.IntVar(&given.Resources.Processes, "processes", given.Resources.Processes, "the most processes and threads in a container")
	flags.IntVar(&given.Resources.Files, "files", given.Resources.Files, "the most open files for a process")
	flags.DurationVar(&given.RequestTimeout, "request-timeout", tenant.DefaultRequestTimeout, "the longest limits.request_timeout of a service")
	flags.StringSliceVar(&given.Domains, "domains", nil, "`domains` in which no other tenant may claim a host")
	return func(t tenant.Terms) tenant.Terms {
		for name, apply := range map[string]func(){
			"services":        func() { t.Services = given.Services },
			"large-services":  func() { t.LargeServices = given.LargeServices },
			"instances":       func() { t.Instances = cmp.Or(given.Instances, -1) }, // Zero would mean the default.
			"instance-disk":   func() { t.InstanceDiskBytes = given.InstanceDiskBytes },
			"copies":          func() { t.Copies = given.Copies },
			"cpus":            func() { t.Resources.CPUs = given.Resources.CPUs },
			"memory":          func() { t.Resources.MemoryBytes = given.Resources.MemoryBytes },
			"disk":            func() { t.Resources.DiskBytes = given.Resources.DiskBytes },
			"image":           func() { t.ImageBytes = given.ImageBytes },
			"all-images":      func() { t.AllImagesBytes = given.AllImagesBytes },
			"processes":       func() { t.Resources.Processes = given.Resources.Processes },
			"files":           func() { t.Resources.Files = given.Resources.Files },
			"request-timeout": func() { t.RequestTimeout = given.RequestTimeout },
			"domains":         func() { t.Domains = given.Domains },
		} {
			if flags.Changed(name) {
				apply()
			}
		}
		return t
	}
}

func newTenantListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the tenants and their limits", Args: exactArgs()}
	return withResult(cmd, printTenants, func(ctx context.Context, client *admin.Client, _ []string) ([]tenant.Tenant, error) {
		return client.Tenants(ctx)
	})
}

var printTenants = tableOf(
	[]string{
		"TENANT", "SERVICES", "LARGE", "COPIES", "CPUS", "MEMORY", "DISK", "IMAGE", "ALL IMAGES", "PROCESSES", "FILES",
		"TIMEOUT", "INSTANCES", "DOMAINS",
	},
	func(t tenant.Tenant) []string {
		r := t.Resources
		return []string{
			string(t.Name), fmt.Sprint(t.Services), fmt.Sprint(t.LargeRoom()), fmt.Sprint(t.Copies), fmt.Sprint(r.CPUs), spec.FormatSize(r.MemoryBytes),
			spec.FormatSize(r.DiskBytes), spec.FormatSize(t.ImageBytes), spec.FormatSize(t.ImageRoom()),
			fmt.Sprint(r.Processes), fmt.Sprint(r.Files), t.LongestRequest().String(),
			fmt.Sprintf("%d of %s", t.InstanceRoom(), spec.FormatSize(t.InstanceDisk())), strings.Join(t.Domains, ", "),
		}
	})

func newTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "token", Short: "Manage tenants' API tokens"}
	return withSubcommands(cmd, newTokenCreateCommand(), newTokenListCommand(), &cobra.Command{
		Use:   "revoke TENANT ID",
		Short: "Revoke a token at every node, and end the calls that use it",
		Args:  exactArgs("TENANT", "ID"),
		RunE: withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			err := client.RevokeToken(cmd.Context(), id.Tenant(args[0]), args[1])
			if err == nil {
				note(cmd, "The token %s is revoked.", args[1])
			}
			return err
		}),
	})
}

func newTokenCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create TENANT",
		Short: "Create a token, and a configuration for the tenant's commands",
		Long: "Create a token that reaches only the tenant's own services. The cluster keeps only its hash,\n" +
			"so it cannot be shown again. With --output it goes into a file for the tenant's --config.",
		Args: exactArgs("TENANT"),
	}
	var request admin.TokenRequest
	cmd.Flags().StringVar(&request.Note, "note", "", "`text` that says what the token is for")
	cmd.Flags().DurationVar(&request.Lifetime, "expires", 0, "how long the token lasts (default: until it is revoked)")
	output := cmd.Flags().String("output", "", "write a configuration to this `file`, and do not print the token")
	asJSON := addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		issued, config, err := client.CreateToken(cmd.Context(), id.Tenant(args[0]), request)
		if err != nil {
			return err
		}
		if *output != "" {
			noteLoneNode(cmd, config)
			if err := config.Save(*output); err != nil {
				return fmt.Errorf("the token %s was created but not saved, so revoke it: %w", issued.ID, err)
			}
			issued.Secret = ""
			note(cmd, "The token %s is in %s. To use it: export %s=%[2]s", issued.ID, *output, configEnv)
		}
		switch {
		case *asJSON:
			return printJSON(cmd, issued)
		case *output == "":
			return printLine(cmd, "%s", issued.Secret)
		}
		return nil
	})
	return cmd
}

// noteLoneNode says what a tenant's configuration needs, if it lists no node that could vouch for another.
func noteLoneNode(cmd *cobra.Command, config credentials.ClientConfig) {
	if config.WhileAlone != "" {
		note(cmd, "The file works for as long as the cluster has one node. Issue a new one when another has joined.")
	} else if len(config.Endpoints) == 1 {
		note(cmd, "The file lists only one node. Add others to its `endpoints`, or its commands will need --trust.")
	}
}

func newTokenListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list TENANT", Aliases: []string{"ls"}, Short: "List a tenant's tokens", Args: exactArgs("TENANT")}
	table := tableOf([]string{"ID", "CREATED", "EXPIRES", "NOTE"}, func(token tenant.Token) []string {
		expires := "never"
		if !token.Expires.IsZero() {
			expires = token.Expires.Format(time.RFC3339)
		}
		return []string{token.ID, token.Created.Format(time.RFC3339), expires, cmp.Or(token.Note, "-")}
	})
	return withResult(cmd, table, func(ctx context.Context, client *admin.Client, args []string) ([]tenant.Token, error) {
		record, err := client.Tenant(ctx, id.Tenant(args[0]))
		return append([]tenant.Token{}, record.Tokens...), err
	})
}
