package cli

import (
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net/mail"
	"net/netip"
	"net/url"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/setup"
	"github.com/driftwell/driftwell/internal/setup/plan"
	"github.com/driftwell/driftwell/internal/setup/remote"
	"github.com/driftwell/driftwell/internal/spec"
)

// clusterFlags are those of `cluster create`.
type clusterFlags struct {
	dir, domain, program, roots string
	sites, addresses            map[string]string
	// passed are given to every node as they are.
	passed      []plan.Flag
	readSecrets func() (map[string]string, error)
}

func (f *clusterFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.domain, "domain", "", "the cluster's `domain`: a service answers to NAME.domain")
	flags.StringVar(&f.dir, "dir", "cluster", "the `directory` for the cluster's authority and your config.yaml")
	flags.StringVar(&f.program, "program", "",
		"the `file` of Driftwell for the machines' Linux and CPU (default: this one)")
	flags.StringToStringVar(&f.sites, "site", nil, "the sites of new machines that may fail together, as `NAME=SITE,...`")
	flags.StringToStringVar(&f.addresses, "address", nil,
		"where nodes, clients and you reach new machines, as `NAME=IP,...` (default: where ssh does)")
	pass := func(name, usage string, check func(string) error) {
		flags.Func(name, usage, func(text string) error {
			f.passed = append(f.passed, plan.Flag{Name: name, Value: text})
			if !plan.IsPlain(text) {
				return errors.New("it cannot be empty, begin with a dash, or have spaces, quotes, \\ or $")
			}
			return check(text)
		})
	}
	pass("archive", "the `bucket` for every service's history, as s3://BUCKET/PATH", func(text string) error {
		_, err := spec.ParseBucket(text)
		return err
	})
	f.readSecrets = addSecretsFlag(cmd)
	cmd.Flag("secrets").Usage = "a .env `file` with the AWS_ variables by which nodes enter that bucket, or - for stdin"
	pass("acme-email", "the `address` to which the ACME authority may write", func(text string) error {
		_, err := mail.ParseAddress(text)
		return err
	})
	pass("acme-directory", "the `URL` of another ACME authority than Let's Encrypt", func(text string) error {
		if parsed, err := url.Parse(text); err != nil || parsed.Scheme != "https" || parsed.User != nil {
			return errors.New("it must begin with https://, and hold no password")
		}
		return nil
	})
	flags.StringVar(&f.roots, "acme-roots", "", "for a private ACME authority, a PEM `file` that verifies its server")
}

// config checks all that can be checked without the machines.
func (f *clusterFlags) config(cmd *cobra.Command, args []string) (config setup.Config, err error) {
	if f.dir == "" {
		return config, errors.New("--dir cannot be empty")
	}
	if cmd.Flags().Changed("config") || cmd.Flags().Changed("trust") {
		return config, errors.New("this command takes no --config or --trust: name the cluster's directory with --dir")
	}
	config.Dir = f.dir
	config.Machines, err = f.machines(args)
	if err != nil {
		return config, err
	}
	config.Wish, err = f.wish(cmd)
	if err != nil {
		return config, err
	}
	config.Program, err = openProgram(f.program, runtime.GOOS)
	return config, err
}

// openProgram opens the program for the machines, which on Linux is this one by default.
func openProgram(path, system string) (*remote.Program, error) {
	if path == "" && system != "linux" {
		return nil, errors.New("the machines need Driftwell for Linux, which this program is not: " +
			"run `make release` on Debian, and pass its driftwell-VERSION-linux-CPU as --program")
	}
	if path == "" {
		path = "/proc/self/exe"
	}
	return remote.OpenProgram(path)
}

func (f *clusterFlags) machines(args []string) (machines []setup.Machine, err error) {
	for _, arg := range args {
		m, err := f.machine(arg)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(machines, func(earlier setup.Machine) bool { return earlier.Target == m.Target }) {
			return nil, fmt.Errorf("%s is named twice", m.Target)
		}
		machines = append(machines, m)
	}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(f.sites)), slices.Sorted(maps.Keys(f.addresses))) {
		if !slices.ContainsFunc(machines, func(m setup.Machine) bool { return string(m.Name) == name }) {
			return nil, fmt.Errorf("--site or --address is for %q, but no machine has that name", name)
		}
	}
	return machines, nil
}

// machine reads [NAME=]USER@HOST.
func (f *clusterFlags) machine(arg string) (m setup.Machine, err error) {
	name, target, isNamed := strings.Cut(arg, "=")
	if !isNamed || strings.ContainsAny(name, "@") || strings.HasPrefix(name, "-") {
		target, isNamed = arg, false
	}
	m.Target, err = remote.ParseTarget(target)
	if err != nil {
		return m, err
	}
	if !isNamed {
		name = m.Target.Label()
	}
	site, isSited := f.sites[name]
	if !isSited {
		site = name
	}
	for _, text := range []string{name, site} {
		if err := spec.CheckName(text); err != nil {
			return m, fmt.Errorf("%s: %w", m.Target, err)
		}
	}
	m.Name, m.Site, m.IsNamed, m.IsSited = id.Node(name), id.Site(site), isNamed, isSited
	if text, ok := f.addresses[name]; ok {
		address, err := netip.ParseAddr(text)
		if err != nil || !address.IsGlobalUnicast() || address.Zone() != "" {
			return m, fmt.Errorf("--address: %q is not an IP address that other machines can reach", text)
		}
		m.Address = address.Unmap()
	}
	return m, nil
}

func (f *clusterFlags) wish(cmd *cobra.Command) (wish plan.Wish, err error) {
	wish.Flags = f.passed
	if cmd.Flags().Changed("domain") {
		wish.Domain, err = spec.ParseHost(f.domain)
		if err != nil {
			return wish, fmt.Errorf("--domain: %w", err)
		}
	}
	if f.roots != "" {
		roots, err := os.ReadFile(f.roots)
		if err != nil {
			return wish, fmt.Errorf("--acme-roots: %w", err)
		} else if !x509.NewCertPool().AppendCertsFromPEM(roots) {
			return wish, fmt.Errorf("--acme-roots: %s holds no PEM certificate", f.roots)
		}
		wish.Roots, wish.Flags = string(roots), append(wish.Flags, plan.Flag{Name: "acme-roots", Value: plan.RootsPath})
	}
	wish.Variables, err = f.readSecrets()
	for name, value := range wish.Variables {
		if !plan.IsStoreVariable(name) {
			return wish, fmt.Errorf("--secrets sets %s, but is only for the AWS_ variables of the archive", name)
		} else if !plan.IsPlain(value) {
			return wish, fmt.Errorf("--secrets: the value of %s cannot have spaces, quotes, \\ or $", name)
		}
	}
	return wish, err
}
