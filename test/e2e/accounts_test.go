package e2e_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/status"
)

// These nodes share one machine, so no load on it may move anything.
func TestEachNodePublishesItsAccountAndKnowsWhatItShares(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := withInstances(c, nil)
	c.Eventually("every node's account", func() error {
		var nodes []admin.NodeStatus
		c.Must(c.TryJSON(&nodes, "nodes"))
		for _, n := range nodes {
			a := n.Account
			if a == nil || a.Capacity.Cores <= 0 || a.Used.MemoryBytes <= 0 || a.Capacity.DiskBytes <= a.Used.DiskBytes {
				return fmt.Errorf("%s has %+v", n.Name, a)
			}
			if !a.Shared.Cores || a.Shared.Disk {
				return fmt.Errorf("%s shares %+v", n.Name, a.Shared)
			}
		}
		return nil
	})
	c.Eventually("an instance's use to be its own, and not its service's", func() error {
		opsNote(atKey(s, "k"), "paris-1", "awake")
		var instance status.Service
		c.Must(c.TryJSON(&instance, "status", s.Name+"/k"))
		if instance.Member(instance.Primary.Node).App.MemoryBytes == 0 {
			return errors.New("it has no memory")
		}
		return nil
	})
}
