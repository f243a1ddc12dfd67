package inprocess

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// smallNodeStory deploys a tenant's service, and then has its primary's node come back with no room for tenants' copies.
func smallNodeStory(t *testing.T, tenant id.Tenant) (c *cluster, failures []string) {
	c = newCluster(t, 1, 3)
	c.tenant = tenant
	declared := spec.Default()
	declared.Name, declared.Sleep = serviceName, 0
	c.create(declared)
	c.awaitRedundant()
	small := c.machines[1]
	small.stop()
	<-small.stopped
	small.heap = fair.Share{Each: 1, All: 1 << 30}
	c.boot(small)
	time.Sleep(time.Minute)
	c.await("a primary", func(s status.Service) bool { return s.Primary.Node != "" })
	c.mu.Lock()
	defer c.mu.Unlock()
	return c, slices.DeleteFunc(slices.Clone(c.history), func(line string) bool { return !strings.Contains(line, "member-failed") })
}

func TestACopyPastItsTenantsShareOfTheHeapStopsAndSaysWhy(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, failures := smallNodeStory(t, "mallory")
		if len(failures) != 1 || !strings.Contains(failures[0], "b member-failed") || !strings.Contains(failures[0], "memory for lists of files and blocks") {
			t.Errorf("the failures are %q", failures)
		}
		c.await("the copy to be missed", func(s status.Service) bool { return !s.Redundant })
	})
}

func TestTheOperatorsCopiesHaveNoShareOfTheHeap(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, failures := smallNodeStory(t, "")
		c.awaitRedundant()
		if len(failures) > 0 {
			t.Errorf("the failures are %q", failures)
		}
	})
}
