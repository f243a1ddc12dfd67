package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

// Together does the same to several nodes at once.
func Together(c *rig.Cluster, action func(context.Context, string) error, nodes ...string) {
	c.T.Helper()
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return action(c.T.Context(), node) })
	}
	c.Must(group.Wait())
}

// Abandon moves a service off some nodes, which may be down, and makes its members
// forget that they still have to tell those of their removal. The nodes stay drained.
func Abandon(s *rig.Service, nodes ...string) {
	c := s.Cluster
	c.T.Helper()
	for _, node := range nodes {
		c.Run("node", "drain", node)
	}
	for _, member := range s.AwaitRedundant().Members {
		Together(c, c.Stop, string(member.Node))
		Together(c, c.Start, string(member.Node))
		s.AwaitRedundant()
	}
}

// AwaitCleanup waits until former members have found out that they are, and have given up their copies.
func AwaitCleanup(s *rig.Service, nodes ...string) {
	c := s.Cluster
	c.T.Helper()
	cluster, err := c.Status(c.T.Context())
	c.Must(err)
	for _, node := range nodes {
		c.Eventually(node+" to give up its copy", func() error {
			var reported status.Service
			if err := c.At(node).TryJSON(&reported, "status", s.Name); err != nil || !reported.Redundant {
				return errors.Join(err, fmt.Errorf("its status is %+v", reported))
			}
			dir := filepath.Join(cluster.Node(node).Dir, "services", fmt.Sprintf("%s@%d", s.Name, reported.Incarnation))
			if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s is still there", dir)
			}
			return nil
		})
	}
}
