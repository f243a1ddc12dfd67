package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/setup/plan"
)

// These are where the units look, and where the manual's way puts things.
const (
	// ProgramDir comes before the package's directory in systemd's search.
	ProgramDir     = "/usr/local/bin"
	programPath    = ProgramDir + "/driftwell"
	packagedPath   = "/usr/bin/driftwell"
	credentialsDir = credentials.DefaultDir
	nodeEnvPath    = credentialsDir + "/node.env"
	catalogEnvPath = credentialsDir + "/catalog.env"
	nodeDir        = "/var/lib/driftwell/node"
	catalogDir     = "/var/lib/driftwell/catalog"
)

func (m *Machine) path(names ...string) string { return filepath.Join(m.Root, filepath.Join(names...)) }

func (m *Machine) exists(path string) bool {
	_, err := os.Stat(m.path(path))
	return err == nil
}

// read takes a missing file for an empty one.
func (m *Machine) read(path string) (string, error) {
	content, err := os.ReadFile(m.path(path))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(content), err
}

func (m *Machine) inspect(ctx context.Context) (found plan.Found, err error) {
	err = errors.Join(m.inspectFiles(&found), m.inspectCredentials(&found), m.inspectProgram(ctx, &found))
	if err != nil {
		return found, err
	}
	for _, dir := range []string{found.Files.Node.Flag("dir", nodeDir), found.Files.Catalog.Flag("dir", catalogDir)} {
		entries, _ := os.ReadDir(m.path(dir)) // doctor reports a directory that cannot be used
		for _, entry := range entries {
			found.HasData = found.HasData || entry.Name() != "lost+found"
		}
	}
	found.HasUnits = found.IsPackaged || m.hasUnits()
	found.NodeUnit, err = m.inspectUnit(ctx, nodeUnit)
	if err != nil {
		return found, err
	}
	found.CatalogUnit, err = m.inspectUnit(ctx, catalogUnit)
	return found, err
}

func (m *Machine) inspectFiles(found *plan.Found) error {
	node, nodeErr := m.read(nodeEnvPath)
	catalog, catalogErr := m.read(catalogEnvPath)
	roots, rootsErr := m.read(plan.RootsPath)
	found.Files = plan.Files{Node: plan.Env(node), Catalog: plan.Env(catalog), Roots: roots}
	return errors.Join(nodeErr, catalogErr, rootsErr)
}

func (m *Machine) inspectCredentials(found *plan.Found) error {
	authority, err := m.read(filepath.Join(credentialsDir, pki.AuthorityFile))
	if err != nil {
		return err
	}
	found.Authority = HashOfAuthority(authority)
	if !m.exists(filepath.Join(credentialsDir, pki.CertFile)) {
		return nil
	}
	held, err := credentials.LoadNode(m.path(credentialsDir))
	if err != nil {
		return err
	}
	settings, err := credentials.LoadSettings(m.path(credentialsDir))
	found.Node = id.Node(held.Identity().Name)
	found.Joined = []plan.Flag{{Name: "site", Value: string(settings.Site)}, {Name: "domain", Value: settings.Domain}}
	return err
}

// HashOfAuthority returns a [plan.Home.Authority], given the certificate in PEM.
func HashOfAuthority(certificate string) string {
	if certificate == "" {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.TrimSpace(certificate))))
}

func (m *Machine) inspectProgram(ctx context.Context, found *plan.Found) error {
	path := programPath
	if !m.exists(path) {
		path = packagedPath
	}
	if !m.exists(path) {
		return nil
	}
	hash, err := m.hashOfProgram(m.path(path))
	found.IsPackaged, found.Program = path == packagedPath, m.Program
	if err != nil || hash == m.Program.SHA256 {
		return err
	}
	// A program that cannot even say its version is simply replaced.
	var said struct {
		Version   string
		Committed time.Time
	}
	text, _ := m.Run(ctx, m.path(path), "version", "--json")
	_ = json.Unmarshal(text, &said)
	found.Program = plan.Build{Version: said.Version, Committed: said.Committed, SHA256: hash}
	return nil
}

func ownAddresses() (addresses []netip.Addr) {
	networks, _ := net.InterfaceAddrs() // Without any, doctor finds out whether the public address will do.
	for _, network := range networks {
		if prefix, err := netip.ParsePrefix(network.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			addresses = append(addresses, prefix.Addr())
		}
	}
	return addresses
}

// hashOfProgram reads a file only once, since each step asks twice and the file is large.
func (m *Machine) hashOfProgram(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	if m.hashed == nil || !os.SameFile(info, m.hashed) || !info.ModTime().Equal(m.hashed.ModTime()) {
		m.hashed = nil
		m.hash, err = HashOfFile(path)
		if err != nil {
			return "", err
		}
		m.hashed = info
	}
	return m.hash, nil
}

// HashOfFile returns a [plan.Build.SHA256].
func HashOfFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return fmt.Sprintf("%x", hash.Sum(nil)), err
}

// RunCommand is the [Machine.Run] of a real machine.
func RunCommand(ctx context.Context, name string, args ...string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, name, args...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s %s: %w: %s", filepath.Base(name), strings.Join(args, " "), err, bytes.TrimSpace(exit.Stderr))
	}
	return output, err
}
