package rig

import (
	"path/filepath"
	"slices"

	"github.com/driftwell/driftwell/internal/control/credentials"
)

// Tenant creates a tenant, with any flags of that command, and returns the
// cluster as it sees it: commands carry its token and not the operator's.
func (c *Cluster) Tenant(name string, flags ...string) *Cluster {
	c.T.Helper()
	seen := *c
	seen.config = filepath.Join(c.T.TempDir(), name+".yaml")
	c.Run(append([]string{"tenant", "create", name}, flags...)...)
	c.Run("token", "create", name, "--output", seen.config)
	return &seen
}

// At returns the cluster with commands that go to that node alone.
func (c *Cluster) At(node string) *Cluster {
	c.T.Helper()
	config, err := credentials.LoadClientConfig(c.config)
	c.Must(err)
	if config.Authority == "" { // A tenant must say that it believes a lone node.
		for _, endpoint := range config.Endpoints {
			config.Trusted = append(config.Trusted, endpoint.Node)
		}
	}
	config.Endpoints = slices.DeleteFunc(config.Endpoints, func(e credentials.Endpoint) bool { return string(e.Node) != node })
	seen := *c
	seen.config = filepath.Join(c.T.TempDir(), node+".yaml")
	c.Must(config.Save(seen.config))
	return &seen
}
