package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/setup/agent"
	"github.com/driftwell/driftwell/internal/setup/plan"
)

// foundingFile exists in the operator's directory for as long as [plan.Home.Founding].
const foundingFile = "founding"

// home is the operator's directory, which one run has to itself.
type home struct {
	credentials.OperatorDir
	// locked is nil while the directory does not exist.
	locked *os.File
	// config and authority are set once it holds a cluster.
	config    credentials.ClientConfig
	authority *credentials.Authority
}

func openHome(dir string) (*home, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if real, err := filepath.EvalSymlinks(dir); err == nil {
		dir = real
	}
	h := &home{OperatorDir: credentials.OperatorDir(dir)}
	if err := h.lock(dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return h, nil
}

func (h *home) dir() string { return string(h.OperatorDir) }

func (h *home) lock(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return errors.Join(fmt.Errorf("another `driftwell cluster create` is using %s: %w", dir, err), file.Close())
	}
	h.close()
	h.locked = file
	return nil
}

func (h *home) close() {
	if h.locked != nil {
		_ = h.locked.Close() // It was only read.
	}
}

// read finds no cluster in a directory that is missing or empty.
func (h *home) read() (found plan.Home, err error) {
	found.Dir = h.dir()
	entries, err := os.ReadDir(h.dir())
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0 {
		return found, nil
	}
	h.config, err = credentials.LoadClientConfig(h.ConfigPath())
	if err == nil {
		h.authority, err = credentials.LoadAuthority(h.config.AuthorityDir(h.ConfigPath()))
	}
	if err == nil && h.authority.ClientConfig(nil).CA != h.config.CA {
		err = errors.New("its authority and its configuration are of different clusters")
	}
	if err != nil {
		return found, fmt.Errorf("%s is neither empty nor a cluster's directory, so pass another --dir: %w", h.dir(), err)
	}
	found.Authority, found.Revoked = agent.HashOfAuthority(h.config.CA), h.config.Revoked
	for _, endpoint := range h.config.Endpoints {
		found.Listed = append(found.Listed, placeOf(endpoint.Node, endpoint.Address))
	}
	_, err = os.Stat(filepath.Join(h.dir(), foundingFile))
	found.Founding = err == nil
	return found, nil
}

// placeOf leaves out an address that is a host's name.
func placeOf(node id.Node, address string) plan.Place {
	parsed, _ := netip.ParseAddrPort(address)
	return plan.Place{Node: node, Address: parsed.Addr()}
}

func endpointOf(p plan.Place) credentials.Endpoint {
	return credentials.Endpoint{Node: p.Node, Address: net.JoinHostPort(p.Address.String(), credentials.AdminPort)}
}

// begin makes the directory under another name, so that it appears whole or not at all.
func (h *home) begin(founders []plan.Place) error {
	parent := filepath.Dir(h.dir())
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return err
	}
	partial, err := os.MkdirTemp(parent, "."+filepath.Base(h.dir())+"-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(partial) }() // It is gone if all went well.
	var endpoints []credentials.Endpoint
	for _, founder := range founders {
		endpoints = append(endpoints, endpointOf(founder))
	}
	draft := credentials.OperatorDir(partial)
	if err := draft.Issue(endpoints, plan.Signers); err != nil {
		return err
	}
	config, err := credentials.LoadClientConfig(draft.ConfigPath())
	if err != nil {
		return err
	}
	config.Authority = h.AuthorityDir()
	err = errors.Join(config.Save(draft.ConfigPath()), pki.WriteSecret(filepath.Join(partial, foundingFile), nil))
	if err = errors.Join(err, h.lock(partial)); err != nil {
		return err
	}
	if err := syscall.Rename(partial, h.dir()); err != nil { // Unlike os.Rename, it replaces an empty directory.
		return fmt.Errorf("make %s: %w", h.dir(), err)
	}
	return disk.OS{}.SyncDir(parent)
}

// credentialsOf returns a founder's files by name.
func (h *home) credentialsOf(node id.Node) (map[string][]byte, error) {
	entries, err := os.ReadDir(h.NodeDir(node))
	files := map[string][]byte{}
	for _, entry := range entries {
		content, unread := os.ReadFile(filepath.Join(h.NodeDir(node), entry.Name()))
		files[entry.Name()], err = content, errors.Join(err, unread)
	}
	return files, err
}

// commit also removes the founders' credentials, which must never be installed again.
func (h *home) commit() error {
	if err := os.Remove(filepath.Join(h.dir(), foundingFile)); err != nil {
		return err
	}
	return errors.Join(disk.OS{}.SyncDir(h.dir()), os.RemoveAll(h.NodeDir("")))
}

func (h *home) list(places []plan.Place) error {
	config := h.config
	for _, place := range places {
		config = config.With(endpointOf(place))
	}
	return config.Save(h.ConfigPath())
}
