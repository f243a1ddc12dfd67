package inprocess

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func warnsOf(s status.Service, text string) bool {
	return slices.ContainsFunc(s.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
}

func (c *cluster) count(kind string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts[kind]
}

func TestAServiceWhoseNameIsTakenKeepsItsData(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		a, b := c.machines[0], c.machines[1]
		c.create(testkit.Must(spec.Parse("market.yaml", []byte(marketSpec+"f: 0\n"))))
		old, _ := c.registry.Service(serviceName)
		kept := func(change func(*catalog.Service)) bool {
			c.registry.update(func(record *catalog.Service) bool { change(record); return true })
			time.Sleep(10 * time.Second)
			return len(a.host.SetAside.Notices(serviceName)) == 1
		}

		if !kept(func(record *catalog.Service) { record.ID.Incarnation, record.Members = 1<<50, []id.Node{b.Name} }) {
			t.Fatal("an unrelated service has erased the data")
		}
		s := testkit.Must(b.operator.Status(t.Context(), serviceName))
		if len(a.host.Stats()) > 0 || !warnsOf(s, "two groups") || c.count("set-aside") != 1 {
			t.Errorf("want the member stopped, a warning and an event: %+v", s)
		}
		if !kept(func(record *catalog.Service) { record.State = catalog.Deleted }) {
			t.Fatal("an unrelated tombstone has erased the data")
		}
		command := func() {
			tombstone, _ := c.registry.Service(serviceName)
			b.purger.Erase(t.Context(), c.leftovers(b).OfDeleted(0, tombstone.ID))
		}
		command()
		if !kept(func(*catalog.Service) {}) {
			t.Fatal("the command that deleted an unrelated service has erased the data")
		}
		if !kept(func(record *catalog.Service) { record.Ancestors = []id.Incarnation{old.ID.Incarnation} }) {
			t.Fatal("a node that has only read of a deletion has erased what it had set aside")
		}
		command()
		if kept(func(*catalog.Service) {}) {
			t.Error("the data has outlived its own deletion")
		}
	})
}
