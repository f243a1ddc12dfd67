//go:build linux

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/enrol"
	"github.com/driftwell/driftwell/internal/control/etcd"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/hugepages"
	"github.com/driftwell/driftwell/internal/node"
	"github.com/driftwell/driftwell/internal/node/datadir"
	"github.com/driftwell/driftwell/internal/node/logqueue"
	"github.com/driftwell/driftwell/internal/node/rewind"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/threads"
)

const (
	defaultNodeDir   = "/var/lib/driftwell/node"
	credentialsUsage = "this machine's `directory` from \"driftwell join\" or \"driftwell credentials\""
)

// leastThreads lets requests go on while one goroutine computes, or waits for the disk.
const leastThreads = 2

// nodeFlags are a node's configuration, and the flags from which the rest of it
// is worked out.
type nodeFlags struct {
	node.Config
	name, credentialsDir, catalogCredentialsDir string
	front                                       frontFlags
	archive                                     archiveFlags
	log                                         logFlags
}

// crashAfterRestore ends a node that has forgotten what it did after a snapshot. A clean stop would vouch for
// its disk, and so would its memos (I8). If it could not erase those, it exits so that systemd leaves it down.
func crashAfterRestore(stderr io.Writer, erasing error) {
	const restored = "this machine was restored with its memory, or its clock has stood still, so "
	if erasing != nil {
		crash(stderr, exitUsage, fmt.Sprintf("%sit must be rebooted: %v", restored, erasing))
	}
	crash(stderr, 1, restored+"the node must start again")
}

func crash(stderr io.Writer, status int, why string) {
	time.AfterFunc(10*time.Millisecond, func() { container.Exit(status) }) // The log may hang.
	_, _ = fmt.Fprintln(stderr, "driftwell:", why)
	container.Exit(status)
}

func newNodeCommand() *cobra.Command {
	var f nodeFlags
	cmd := &cobra.Command{
		Use:     "node",
		Short:   "Run one node: a gateway, and its share of the services",
		Example: "  driftwell node --site london --advertise 10.0.1.5 --catalog 10.0.1.5,10.0.2.5,10.0.3.5",
		Args:    exactArgs(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := requireHost("a node"); err != nil {
				return err
			}
			if f.DiskTimeout < time.Second {
				return usagef("--disk-timeout must be at least a second")
			}
			if err := f.complete(cmd); err != nil {
				return err
			}
			if err := datadir.AbortDeadMounts(f.Dir); err != nil {
				return fmt.Errorf("free %s from a node that was killed: %w", f.Dir, err)
			}
			if err := container.Isolate(); err != nil {
				return err
			}
			// The log may end on the node's own disk, which must be able to hang without stopping those who log.
			queue := logqueue.New(cmd.ErrOrStderr(), func(lines int64) { slog.Warn("the log could not keep up", "lines_dropped", lines) })
			defer queue.Close()
			f.Logger = f.log.logger(queue)
			defer tuneCollector()()
			defer threads.Fit(leastThreads)()
			defer hugepages.Keep()()
			f.Version = buildInfo().Version
			f.Rewound = func() { crashAfterRestore(cmd.ErrOrStderr(), f.EraseMemos()) }
			// As after a mistake in the flags, systemd leaves it down. It would otherwise take over at the other's next restart.
			f.Doubled = func(why error) { crash(cmd.ErrOrStderr(), exitUsage, why.Error()) }
			f.Misplaced, f.Outdated = f.Doubled, f.Doubled
			physical := rewind.IsImpossible(os.DirFS("/"))
			f.TrustMemory, f.TrustClock = f.TrustMemory || physical, f.TrustClock || physical
			if !f.TrustClock {
				f.Logger.Warn("a hypervisor could stop this machine's clocks unnoticed, so bounded-staleness reads and " +
					"reads under `hold: sync` wait for a quorum unless a second machine times them; see --trust-clock")
			}
			announced := rewind.IsAnnounced(os.DirFS("/"))
			bookmark := rewind.Bookmark{Path: f.BookmarkPath(), Wary: announced && !f.TrustMemory}
			if generation, stop, err := rewind.Watch(rewind.KernelLog, bookmark, f.Rewound); err != nil {
				f.Logger.Info("the node will learn only from its peers if this machine is restored with its memory", "error", err)
			} else {
				defer stop()
				f.Generation = generation
				f.TrustMemory = f.TrustMemory || announced
			}
			return node.Run(cmd.Context(), f.Config)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.name, "name", "", "the node's `name`, as a check that the credentials are its own")
	flags.StringVar((*string)(&f.Site), "site", "", "the `name` of the place whose nodes may all fail together")
	flags.Func("location", "where the site is, for the dashboard and for DNS, as `LAT,LON` in degrees", func(text string) (err error) {
		f.Location, err = catalog.ParseLocation(text)
		return err
	})
	flags.Float64Var(&f.Capacity, "capacity", 0, "its `share` of its site's services, against the other nodes there (default: its number of CPUs)")
	flags.StringVar(&f.Dir, "dir", defaultNodeDir, "the `directory` for all that the node stores")
	flags.StringVar(&f.RuntimeDir, "runtime-dir", defaultRuntimeDir(),
		"a `directory` on a tmpfs, by which the node keeps its votes through a crash")
	flags.BoolVar(&f.TrustMemory, "trust-memory", os.Getenv("DRIFTWELL_TRUST_MEMORY") == "true",
		"vouch that this machine is never restored with its memory, if the node cannot rule that out")
	flags.BoolVar(&f.TrustClock, "trust-clock", os.Getenv("DRIFTWELL_TRUST_CLOCK") == "true",
		"vouch that no hypervisor ever stops this machine's clocks, if the node cannot rule that out")
	flags.StringVar(&f.credentialsDir, "credentials", defaultCredentialsDir, credentialsUsage)
	flags.StringVar(&f.Gateway, "gateway", ":"+gatewayPort, "the `address` on which to listen for clients")
	flags.StringVar(&f.Peer, "peer", ":"+peerPort, "the `address` on which to listen for other nodes")
	flags.StringVar(&f.Admin, "admin", ":"+adminPort, "the `address` on which to listen for operators")
	flags.StringVar(&f.Advertise, "advertise", "", "the `address` at which other nodes reach this one (default: that of --peer)")
	flags.StringVar(&f.SourceIP, "source-ip", "", "the `IP` address to dial other nodes and the catalog from")
	flags.StringSliceVar(&f.Catalog, "catalog", nil, "the catalog's `addresses` or URLs, separated by commas")
	flags.StringVar(&f.catalogCredentialsDir, "catalog-credentials", "", "for an outside etcd, a `directory` with ca.pem, cert.pem and key.pem")
	flags.StringVar(&f.Domain, "domain", "localhost", "the cluster's `domain`: a service answers to NAME.domain")
	addOutboundFlags(cmd, &f.Outbound)
	f.archive.register(cmd, &f.Config)
	flags.BoolVar(&f.TrustTenants, "trust-tenants", false,
		"run tenants' apps even if this machine cannot give them limits or a root of their own")
	flags.Func("lease-host", "time leases for linearizable reads; the `name` of the physical machine that runs this node",
		func(name string) error {
			f.LeaseHost = strings.ToLower(strings.TrimSpace(name)) // Two spellings must not count as two hosts.
			return nil
		})
	flags.StringVar(&f.WriteLog, "write-log", cmp.Or(os.Getenv("DRIFTWELL_WRITE_LOG"), node.WriteLogOn),
		"the `mode` of the kernel's log of write calls: off, on, always or compare")
	flags.DurationVar(&f.PeerTimeout, "peer-timeout", 600*time.Millisecond, "how long a silent node counts as up; it adds to a failover, or half of it on steady links")
	flags.DurationVar(&f.DiskTimeout, "disk-timeout", 10*time.Second, "how long a write to the disk may take before the node counts as down")
	flags.DurationVar(&f.RequestDeadline, "request-deadline", gateway.DefaultDeadline, "how long the gateway tries to get a request answered")
	flags.DurationVar(&f.Drain, "drain", time.Second, "how long a stopping node fails its health check and still takes requests")
	flags.DurationVar(&f.CertificateLifetime, "certificate-lifetime", enrol.DefaultLifetime, "at a signer, how long the certificates that it gives to nodes last")
	f.front.register(cmd, &f.Config)
	f.log.register(cmd)
	cmd.AddCommand(append(newNodeSubcommands(), newPrepareRebootCommand())...)
	return cmd
}

// complete checks the flags, and fills in what follows from them.
func (f *nodeFlags) complete(cmd *cobra.Command) (err error) {
	modes := []string{"", node.WriteLogOff, node.WriteLogOn, node.WriteLogAlways, node.WriteLogCompare}
	if !slices.Contains(modes, f.WriteLog) {
		return usageError{fmt.Errorf("--write-log is %q, and must be off, on, always or compare", f.WriteLog)}
	}
	joined, err := credentials.LoadSettings(f.credentialsDir)
	if err != nil {
		return usageError{err}
	}
	if len(f.Catalog) == 0 {
		f.Catalog = joined.Catalog
	}
	if !cmd.Flags().Changed("domain") {
		f.Domain = cmp.Or(joined.Domain, f.Domain)
	}
	f.Site = cmp.Or(f.Site, joined.Site)
	if f.Site == "" || len(f.Catalog) == 0 {
		return usagef("a node needs --site and --catalog, unless `driftwell join` has been run on this machine")
	}
	f.Capacity = cmp.Or(f.Capacity, float64(runtime.NumCPU()))
	if !(f.Capacity > 0) || math.IsInf(f.Capacity, 0) {
		return usagef("--capacity must be a positive number")
	}
	if f.SourceIP != "" && net.ParseIP(f.SourceIP) == nil {
		return usagef("--source-ip: %q is not an IP address", f.SourceIP)
	}
	_, port, err := net.SplitHostPort(f.Peer)
	if err != nil {
		return usagef("--peer: %v", err)
	}
	f.Advertise = withPort(cmp.Or(f.Advertise, joined.Advertise, f.Peer), port)
	if host, _, _ := net.SplitHostPort(f.Advertise); host == "" || net.ParseIP(host).IsUnspecified() {
		return usagef("other nodes cannot reach %q: give this machine's address with --advertise", f.Advertise)
	}
	for i, endpoint := range f.Catalog {
		f.Catalog[i] = withPort(endpoint, catalogPort)
	}
	f.Dir, err = filepath.Abs(f.Dir)
	if err != nil {
		return err
	}
	if err := cmp.Or(f.front.complete(&f.Config), f.archive.complete(&f.Config)); err != nil {
		return err
	}
	return f.loadCredentials()
}

func (f *nodeFlags) loadCredentials() (err error) {
	f.Credentials, err = loadNodeCredentials(f.credentialsDir)
	if err != nil {
		return err
	}
	if holder := f.Credentials.Identity().Name; f.name != "" && f.name != holder {
		return usagef("the credentials in %s are those of %s, not of %s", f.credentialsDir, holder, f.name)
	}
	f.CatalogTLS = f.Credentials.CatalogTLS()
	if f.catalogCredentialsDir != "" {
		f.CatalogTLS, err = credentials.OutsideTLS(f.catalogCredentialsDir)
	}
	return err
}

func loadNodeCredentials(dir string) (*credentials.Node, error) {
	issued, err := credentials.LoadNode(dir)
	if err != nil {
		return nil, fmt.Errorf("%w; `driftwell join` or `driftwell credentials` makes them, and --credentials says where they are", err)
	}
	return issued, nil
}

func newCatalogCommand() *cobra.Command {
	var config etcd.Config
	var credentialsDir string
	var log logFlags
	cmd := &cobra.Command{
		Use:   "catalog",
		Short: "Run one member of the catalog, the etcd that lists services and nodes",
		Long: "Run one member of the catalog. Run three, at different sites, with the same --cluster.\n" +
			"Deploys need most of them. Requests and failovers need none.",
		Example: "  driftwell catalog --cluster london=10.0.1.5,paris=10.0.2.5,tokyo=10.0.3.5",
		Args:    exactArgs(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			issued, err := loadNodeCredentials(credentialsDir)
			if err != nil {
				return err
			}
			config.Credentials, config.Logger = issued, log.logger(cmd.ErrOrStderr())
			config.Name = cmp.Or(config.Name, issued.Identity().Name)
			for name, addr := range config.Cluster {
				config.Cluster[name] = withPort(addr, catalogPeerPort)
			}
			for i, addr := range config.EnterThrough {
				config.EnterThrough[i] = withPort(addr, catalogPort)
			}
			config.Logger.Info("a member of the catalog is starting", "name", config.Name, "listen", config.Listen)
			if err = etcd.Run(cmd.Context(), config); errors.Is(err, pki.ErrRevoked) {
				return usageError{err} // which tells a supervisor not to start it again
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Name, "name", "", "this member's `name` in --cluster (default: the name in the credentials)")
	flags.StringVar(&config.Dir, "dir", "/var/lib/driftwell/catalog", "the `directory` for etcd's data")
	flags.StringVar(&credentialsDir, "credentials", defaultCredentialsDir, credentialsUsage)
	flags.StringVar(&config.Listen, "listen", "0.0.0.0:"+catalogPort, "the `address` on which to listen for nodes")
	flags.StringVar(&config.Peer, "peer", "0.0.0.0:"+catalogPeerPort, "the `address` on which to listen for other members")
	flags.StringToStringVar(&config.Cluster, "cluster", nil, "every member, as `NAME=ADDRESS,...`, with the address at which the others reach it")
	flags.Func("quota", "the largest `size` of etcd's file (default 2GiB)", func(text string) (err error) {
		config.QuotaBytes, err = spec.ParseSize(text)
		return err
	})
	flags.StringSliceVar(&config.EnterThrough, "enter-through", nil, "to replace a lost member or add one, the `addresses` at which the others listen for nodes")
	log.register(cmd)
	requireFlags(cmd, "cluster")
	cmd.AddCommand(newUnsealCommand())
	return cmd
}
