package credentials

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// The default ports.
const (
	GatewayPort     = "8080"
	PeerPort        = "7400"
	AdminPort       = "7401"
	CatalogPort     = "7402"
	CatalogPeerPort = "7403"
)

// DefaultDir is where a machine keeps its credentials.
const DefaultDir = "/etc/driftwell"

// OperatorDir is the directory that has a cluster's [Authority], its [ClientConfig], and credentials for machines.
type OperatorDir string

// ConfigPath is that of the [ClientConfig].
func (d OperatorDir) ConfigPath() string { return filepath.Join(string(d), "config.yaml") }

// AuthorityDir is that of the [Authority].
func (d OperatorDir) AuthorityDir() string { return filepath.Join(string(d), AuthorityDirName) }

// NodeDir has what one machine is to be given.
func (d OperatorDir) NodeDir(node id.Node) string {
	return filepath.Join(string(d), "nodes", string(node))
}

// Issue makes credentials for nodes, of which the first are signers, and lists them in the configuration.
// It first creates the authority if there is none. It fails with a [RevokedError] for a name that has been revoked.
func (d OperatorDir) Issue(added []Endpoint, signers int) error {
	config, err := LoadClientConfig(d.ConfigPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	authority, err := OpenAuthority(d.AuthorityDir())
	if err != nil {
		return err
	}
	for i, endpoint := range added {
		if err := config.CheckUnrevoked(endpoint.Node); err != nil {
			return err
		}
		err := authority.Issue(endpoint.Node, d.NodeDir(endpoint.Node))
		if err == nil && i < signers {
			err = authority.MakeSigner(d.NodeDir(endpoint.Node))
		}
		if err != nil {
			return err
		}
		config = config.With(endpoint)
	}
	updated := authority.ClientConfig(config.Endpoints)
	updated.Revoked, updated.Development = config.Revoked, config.Development
	return updated.Save(d.ConfigPath())
}

// With returns the configuration with an endpoint, in place of any other of that node.
func (c ClientConfig) With(endpoint Endpoint) ClientConfig {
	isReplaced := func(old Endpoint) bool { return old.Node == endpoint.Node }
	c.Endpoints = append(slices.DeleteFunc(slices.Clone(c.Endpoints), isReplaced), endpoint)
	return c
}

// RevokedError refuses a name for a new machine.
type RevokedError struct{ Node id.Node }

func (e RevokedError) Error() string {
	return string(e.Node) + " has been revoked, and a name is never trusted again: choose another"
}

// CheckUnrevoked returns a [RevokedError] or nil.
func (c ClientConfig) CheckUnrevoked(node id.Node) error {
	if slices.Contains(c.Revoked, node) {
		return RevokedError{node}
	}
	return nil
}
