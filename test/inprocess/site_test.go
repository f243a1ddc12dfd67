package inprocess

import (
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// bootEmptyAt starts a machine that is off with a new disk, at any site, as a catalog that has been rebuilt may let it.
func (c *cluster) bootEmptyAt(m *machine, site id.Site) {
	m.disk = crashdisk.New(7)
	c.bootAt(m, site)
}

func (c *cluster) bootAt(m *machine, site id.Site) {
	m.Site = site
	c.registry.editNode(int(m.Name[0]-'a'), func(n *catalog.Node) { n.Site = site })
	c.boot(m)
}

func TestAGroupGivesNoVoteBackToANodeAtAnotherVotersSite(t *testing.T) {
	t.Parallel()
	for name, allCrash := range map[string]bool{"through a leader": false, "in a recovery": true} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 3, byAlphabet)
				primary, backup, witness := c.machines[0], c.machines[1], c.machines[2]
				c.create(awakeSpec(""))
				c.awaitRedundant()
				c.book(primary, "before")
				c.powerOff(witness)
				if allCrash {
					c.powerOff(primary)
					c.powerOff(backup)
					c.boot(primary)
					c.boot(backup)
				}
				c.bootEmptyAt(witness, primary.Site)
				time.Sleep(20 * time.Second)
				c.book(primary, "at two sites")
				if m := testkit.Must(primary.operator.Status(t.Context(), serviceName)).Member(witness.Name); !strings.Contains(m.Problem, "has no vote") {
					t.Errorf("the status does not say what is wrong with the witness: %+v", m)
				}
				c.isolate(backup, true)
				time.Sleep(10 * time.Second)
				if c.tryToBook(primary, "at one site") {
					t.Fatal("a write was acknowledged that only one site has")
				}
				c.isolate(backup, false)
				c.relocate(witness, "c")
				c.awaitRedundant()
			})
		})
	}
}

func TestANodeWithANewDiskGetsItsVoteBackAtASiteOfItsOwn(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		for i, site := range []id.Site{"x", "y", "z"} {
			c.powerOff(c.machines[i])
			c.bootEmptyAt(c.machines[i], site)
			time.Sleep(5 * time.Second)
			c.awaitRedundant()
		}
	})
}

func TestStatusTellsOfNoElectionWhileAPrimaryIsOnlyOutOfReach(t *testing.T) {
	t.Parallel()
	for name, asked := range map[string]int{"through a member": 1, "through another node": 3} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 4, byAlphabet)
				c.create(awakeSpec("sites: [a, b, c]\n"))
				primary, cutOff := c.awaitRedundant(), c.machines[asked]
				c.separate(primary, cutOff)
				time.Sleep(5 * time.Second)
				c.await("the primary to serve on", func(s status.Service) bool { return s.Primary.Node == primary.Name })
				const want = "its primary, a, does not answer the node that was asked"
				if s := testkit.Must(cutOff.operator.Status(t.Context(), serviceName)); !strings.Contains(s.Problem, want) {
					t.Errorf("the problem is said to be %q", s.Problem)
				}
				if _, err := cutOff.operator.PlanRecovery(t.Context(), serviceName); err == nil || !strings.Contains(err.Error(), want) {
					t.Errorf("a recovery is answered with %v", err)
				}
			})
		})
	}
}

// Each node takes a site that the one before has left, so the configuration still has a voter there.
func TestAGroupRecoversThoughItsNodesHaveTakenEachOthersFormerSites(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		c.book(c.awaitRedundant(), "before")
		for _, m := range c.machines {
			c.powerOff(m)
		}
		for i, site := range []id.Site{"x", "a", "b"} {
			c.bootAt(c.machines[i], site)
		}
		c.book(c.awaitRedundant(), "after")
	})
}

// Only a witness can lead then, so no primary is there to record the new site.
func TestTheOnlyCopyGetsItsVoteBackAtANewSite(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, byAlphabet)
		primary, backup := c.machines[0], c.machines[1]
		c.create(awakeSpec(""))
		c.book(c.awaitRedundant(), "before")
		c.powerOff(backup)
		time.Sleep(30 * time.Second)
		s := testkit.Must(primary.operator.Status(t.Context(), serviceName))
		if s.Member(backup.Name).Voter || s.Member("c").Role != status.RoleWitness || s.Member("d").Role != status.RoleWitness {
			t.Fatalf("the test shows nothing: %+v", s.Members)
		}
		c.powerOff(primary)
		c.bootAt(primary, "x")
		time.Sleep(20 * time.Second)
		if s := testkit.Must(primary.operator.Status(t.Context(), serviceName)); s.Primary.Node == "" {
			t.Fatalf("there is no primary: %s", s.Problem)
		}
		c.book(primary, "after")
	})
}
