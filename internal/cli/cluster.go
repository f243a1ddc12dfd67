package cli

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/setup"
	"github.com/driftwell/driftwell/internal/setup/agent"
	"github.com/driftwell/driftwell/internal/setup/plan"
)

func newClusterCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cluster", Short: "Set up, grow or upgrade a cluster of real machines, through ssh"}
	return withSubcommands(cmd, newClusterCreateCommand(), newAgentCommand())
}

func newClusterCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create [NAME=]USER@HOST... --domain DOMAIN",
		Short: "Make three or more machines into a cluster that serves HTTPS",
		Long: "Check the machines through your own ssh, install this program and its units, and start a cluster.\n" +
			"It prints the DNS records to set. Nodes order their certificates from Let's Encrypt, and agree to its terms.\n" +
			"Run it again to go on after a failure, to add machines, or with a newer program to upgrade node by node.\n" +
			"A node is named after its host unless you give NAME, and is a site of its own unless you give --site.",
		Example: "  driftwell cluster create root@london root@paris tokyo=root@203.0.113.5 --domain apps.example",
		Args:    cobra.MinimumNArgs(1),
	}
	var flags clusterFlags
	flags.register(cmd)
	addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		config, err := flags.config(cmd, args)
		if err != nil {
			return usageError{err}
		}
		defer outliveBrokenPipes()()
		progress := &setupProgress{cmd: cmd, began: time.Now()}
		config.Say, config.Meter, config.MayAsk = progress.say, progress.meter, isTerminal(cmd.InOrStdin())
		config.Settle = func(ctx context.Context, client *admin.Client) error { return awaitSettled(ctx, cmd, client) }
		result, err := setup.Run(cmd.Context(), config)
		progress.endMeters()
		if err != nil {
			return err
		}
		progress.say("The cluster is ready, with %d nodes.", len(result.Nodes))
		return printResult(cmd, createdCluster{result, dnsRecords(result)}, printCluster)
	}
	return cmd
}

// setupProgress prints each step with the time so far, and bars for transfers in between.
type setupProgress struct {
	cmd   *cobra.Command
	began time.Time

	mu     sync.Mutex
	meters *display // or nil
}

func (p *setupProgress) say(format string, args ...any) {
	p.endMeters()
	note(p.cmd, "%3.0fs %s", time.Since(p.began).Seconds(), fmt.Sprintf(format, args...))
}

func (p *setupProgress) meter(title string, total int64) io.Writer {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.meters == nil {
		p.meters = newDisplay(p.cmd)
	}
	return p.meters.meter("     "+title, total)
}

func (p *setupProgress) endMeters() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.meters != nil {
		p.meters.close()
		p.meters = nil
	}
}

type createdCluster struct {
	setup.Result
	Records []dnsRecord `json:"dns_records"`
}

type dnsRecord struct {
	Name  string `json:"name"`
	Type  string `json:"type"`
	Value string `json:"value"`
}

// dnsRecords delegate the domain to the cluster's name servers, if it has any.
func dnsRecords(cluster setup.Result) []dnsRecord {
	delegations, glue := []dnsRecord{}, []dnsRecord{}
	for _, node := range cluster.Nodes {
		if !node.NameServer {
			continue
		}
		host := fmt.Sprintf("%s.ns.%s.", node.Name, cluster.Domain)
		delegations = append(delegations, dnsRecord{cluster.Domain + ".", "NS", host})
		for _, address := range []netip.Addr{node.PublicIPv4, node.PublicIPv6} {
			if address.Is4() {
				glue = append(glue, dnsRecord{host, "A", address.String()})
			} else if address.IsValid() {
				glue = append(glue, dnsRecord{host, "AAAA", address.String()})
			}
		}
	}
	return append(delegations, glue...)
}

func printCluster(cmd *cobra.Command, cluster createdCluster) error {
	var rows [][]string
	for _, record := range cluster.Records {
		rows = append(rows, []string{record.Name, record.Type, record.Value})
	}
	if len(rows) > 0 {
		note(cmd, "\nHTTPS works once the zone above %s has these records:\n", cluster.Domain)
	}
	err := printTable(cmd, nil, rows)
	note(cmd, "\nBack up the directory of this file, and keep it secret. To use the cluster:\n\n  export %s=%s\n",
		configEnv, shellWord(cluster.ConfigPath))
	if cmd.Flags().Changed("archive") {
		note(cmd, "Run `driftwell archive key > archive.key`, and keep that file: it opens the archive without the cluster.")
	} else if !cluster.Nodes[0].HasArchive {
		note(cmd, "There is no archive, so no mistake can be undone. To have one, run this again with --archive.")
	}
	isNoSigner := func(node admin.NodeStatus) bool { return !node.Signer }
	if len(slices.DeleteFunc(slices.Clone(cluster.Nodes), isNoSigner)) < plan.Signers {
		note(cmd, "Fewer than two nodes are signers, through which machines join and renew their certificates. "+
			"`driftwell credentials --signer` makes another.")
	}
	if cluster.MayFinishUpgrade {
		note(cmd, "Every node is upgraded. Run `driftwell upgrade finish` once you no longer want the way back.")
	}
	return err
}

// shellWord quotes a path that has spaces or the like.
func shellWord(text string) string {
	if plan.IsPlain(text) {
		return text
	}
	return strconv.Quote(text)
}

func newAgentCommand() *cobra.Command {
	return &cobra.Command{
		Use: "agent", Short: "Take the steps of `cluster create` on this machine", Hidden: true, Args: exactArgs(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			self := fmt.Sprintf("/proc/%d/exe", os.Getpid()) // The program may have no other name.
			hash, err := agent.HashOfFile(self)
			if err != nil {
				return err
			}
			defer outliveBrokenPipes()()
			build := plan.Build{Version: buildInfo().Version, Committed: buildInfo().Committed, SHA256: hash}
			machine := &agent.Machine{Root: "/", Program: build, ProgramPath: self, Run: agent.RunCommand}
			return machine.Serve(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}
