package e2e_test

import (
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/rig"
)

// opsWithCatalogDown stops the catalog, gives change the directory of each member, and starts them again.
func opsWithCatalogDown(c *rig.Cluster, change func(dir string) error) {
	ctx := c.T.Context()
	c.Must(c.Kill(ctx, devcluster.Catalog))
	machines, err := c.Status(ctx)
	c.Must(err)
	for _, member := range machines.Catalog {
		c.Must(change(member.Dir))
	}
	c.Must(c.Start(ctx, devcluster.Catalog))
}

// opsReplaceDisk gives a node an empty disk, and waits until it knows of the service again.
func opsReplaceDisk(s *rig.Service, node string) {
	c := s.Cluster
	c.Must(c.Wipe(c.T.Context(), node))
	c.Must(c.Start(c.T.Context(), node))
	opsNotes(s, node)
}
