package agent

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/setup/plan"
)

const (
	reachTimeout = 5 * time.Second
	storeTimeout = 30 * time.Second
)

// examine finds out whether the machine could run with the request's files.
func (m *Machine) examine(ctx context.Context, found plan.Found, request Request) (warnings []string, err error) {
	env := request.Files.Node
	warnings, err = m.consultDoctor(ctx, found, request.Files)
	failures := []error{err}
	for _, flag := range []string{"https-certificates", "acme-roots"} {
		if path := env.Flag(flag, plan.RootsPath); path != plan.RootsPath && !m.exists(path) {
			failures = append(failures, fmt.Errorf("the cluster's nodes have --%s %s: copy that to this machine", flag, path))
		}
	}
	// A store that the node already uses may be down for now, which is no reason to hold up an upgrade.
	isSame := found.Node != "" && env == found.Files.Node
	if location := env.Flag("archive", ""); location != "" && !isSame {
		if err := tryStore(ctx, location, env.StoreVariables()); err != nil {
			failures = append(failures, fmt.Errorf("the archive at %s cannot be written: %w", location, err))
		}
	}
	ports := []string{credentials.PeerPort, credentials.AdminPort, credentials.CatalogPort}
	if request.Files.Catalog != "" {
		ports = append(ports, credentials.CatalogPeerPort)
	}
	if found.Node == "" {
		failures = append(failures, Reach(ctx, request.Others, ports...))
	}
	return warnings, errors.Join(failures...)
}

// consultDoctor runs it in a process of its own, since it may move that to another control group.
func (m *Machine) consultDoctor(ctx context.Context, found plan.Found, files plan.Files) ([]string, error) {
	listen := []string{
		files.Node.Flag("gateway", ":"+credentials.GatewayPort), files.Node.Flag("https", ""), files.Node.Flag("dns", ""),
		files.Node.Flag("peer", ":"+credentials.PeerPort), files.Node.Flag("admin", ":"+credentials.AdminPort),
	}
	if files.Catalog != "" && found.Node == "" {
		listen = append(listen, ":"+credentials.CatalogPort, ":"+credentials.CatalogPeerPort)
	}
	listen = slices.DeleteFunc(listen, func(address string) bool { return address == "" })
	text, err := m.Run(ctx, m.ProgramPath, "doctor", "--json",
		"--dir", files.Node.Flag("dir", nodeDir), "--listen", strings.Join(listen, ","))
	var findings []struct{ Check, Verdict, Detail, Remedy string }
	if malformed := json.Unmarshal(text, &findings); malformed != nil {
		return nil, errors.Join(err, fmt.Errorf("read what doctor says: %w", malformed))
	}
	var warnings []string
	var failures []error
	for _, f := range findings {
		isOurs := f.Check == "catalog" || f.Check == "credentials" && found.Node == ""
		switch text := fmt.Sprintf("%s: %s\n  -> %s", f.Check, f.Detail, f.Remedy); {
		case isOurs: // Later steps see to these.
		case f.Verdict == "failure":
			failures = append(failures, errors.New(text))
		case f.Verdict == "warning":
			warnings = append(warnings, text)
		}
	}
	return warnings, errors.Join(failures...)
}

// tryStore writes an object and removes it. It enters the store as the node will, through the environment.
func tryStore(ctx context.Context, location string, variables map[string]string) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := os.Unsetenv("HOME"); err != nil { // A unit has none, and so finds no ~/.aws.
		return err
	}
	for name, value := range variables {
		if err := os.Setenv(name, value); err != nil {
			return err
		}
	}
	store, err := archive.Locate(location, backup.Server{})
	if err != nil {
		return err
	}
	name := "trial-" + rand.Text()
	if err := store.Put(ctx, name, []byte("A trial by `driftwell cluster create`.\n")); err != nil {
		return err
	}
	return store.Remove(ctx, name)
}

// Reach finds firewalls that drop packets. Nothing need listen yet, since a refusal also shows that they get through.
func Reach(ctx context.Context, machines []netip.Addr, ports ...string) error {
	failures := make([]error, len(machines))
	var dialling sync.WaitGroup
	for i, machine := range machines {
		dialling.Go(func() {
			for _, port := range ports {
				dialer := net.Dialer{Timeout: reachTimeout}
				conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(machine.String(), port))
				if err == nil {
					_ = conn.Close()
				} else if !errors.Is(err, syscall.ECONNREFUSED) {
					failures[i] = fmt.Errorf("port %s of %s cannot be reached (%w)\n"+
						"  -> open it in the firewall, or give that machine's address with --address", port, machine, errors.Unwrap(err))
					return
				}
			}
		})
	}
	dialling.Wait()
	return errors.Join(failures...)
}
