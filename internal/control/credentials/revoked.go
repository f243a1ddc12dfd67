package credentials

// The authority signs every revocation, and records each in its directory. So a command on the machine that has it
// can know who is revoked without asking a node, which might be the revoked one.

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

const (
	// AuthorityDirName is the name of the authority's directory, beside the operator's configuration.
	AuthorityDirName = "authority"
	// revokedDir, in the authority's directory, has an empty file for each revoked node.
	revokedDir = "revoked"
)

// NoteRevoked records a revocation for every configuration that uses this directory.
func (a *Authority) NoteRevoked(node id.Node) error {
	return pki.WriteSecret(filepath.Join(a.dir, revokedDir, string(node)), nil)
}

// AuthorityDir looks beside the configuration's file first, in case the two have moved together.
func (c ClientConfig) AuthorityDir(configPath string) string {
	beside := filepath.Join(filepath.Dir(configPath), AuthorityDirName)
	_, err := os.Stat(beside)
	if err == nil {
		return beside
	}
	return cmp.Or(c.Authority, beside)
}

// readRevoked adds what the authority in dir has recorded, if it is this cluster's and can be read.
//
// A copy of the authority on another machine may have revoked more. So the record is taken for whole only where there
// is no copy, or no second node to ask.
func (c *ClientConfig) readRevoked(dir string) {
	caPEM, err := os.ReadFile(filepath.Join(dir, pki.AuthorityFile))
	if err != nil || string(caPEM) != c.CA {
		return
	}
	entries, err := os.ReadDir(filepath.Join(dir, revokedDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return
	}
	for _, entry := range entries {
		c.addRevoked(id.Node(entry.Name()))
	}
	c.KnowsRevocations = c.Development || len(c.Endpoints) == 1
}

func (c *ClientConfig) addRevoked(node id.Node) {
	if !slices.Contains(c.Revoked, node) {
		c.Revoked = append(slices.Clone(c.Revoked), node)
	}
}
