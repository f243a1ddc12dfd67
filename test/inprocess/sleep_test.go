package inprocess

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// openCopies returns the nodes whose copy is not suspended. Only such a copy has an index.
func openCopies(machines []*machine) (nodes []id.Node) {
	for _, m := range machines {
		if stats := m.host.Stats(); len(stats) > 0 && stats[0].IndexReady {
			nodes = append(nodes, m.Name)
		}
	}
	return nodes
}

func TestASuccessorSleepsWithoutTheCatalogAndPublishesWhenItIsBack(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 5)
		declared := specWith("5s", "")
		declared.Placement = spec.PlacementAuto
		c.create(declared)
		lost := c.awaitRedundant()
		c.await("sleep", func(s status.Service) bool { return s.Asleep })
		record, _ := c.registry.Service(serviceName)
		for _, m := range c.machines {
			m.oldRecord.Store(&record)
		}
		c.powerOff(lost)
		survivors := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m == lost })
		time.Sleep(10 * time.Second)
		c.book(survivors[0], "waking")
		time.Sleep(3 * time.Minute)
		if open := openCopies(survivors); len(open) > 0 {
			t.Errorf("three minutes after its last request, the service has open copies at %v", open)
		}

		for _, m := range survivors {
			m.oldRecord.Store(nil)
		}
		time.Sleep(3 * time.Second)
		record, _ = c.registry.Service(serviceName)
		s := testkit.Must(survivors[0].operator.Status(t.Context(), serviceName))
		if s.Member(record.Primary).Role != status.RolePrimary || slices.Contains(record.Voting.Voters, lost.Name) {
			t.Errorf("the catalog is back, and has the primary at %s and the voters %v", record.Primary, record.Voting.Voters)
		}
		if !s.Asleep {
			t.Error("the catalog's return has woken the service")
		}

		c.boot(lost)
		time.Sleep(20 * time.Minute)
		if copies, _ := c.liveCopies(survivors[0]); copies != 2 || len(openCopies(c.machines)) > 0 {
			t.Errorf("the lost node is back; there are %d copies, and %v are open", copies, openCopies(c.machines))
		}
	})
}
