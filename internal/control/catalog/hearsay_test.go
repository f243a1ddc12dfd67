package catalog_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// elsewhere is a record that only another node's mirror has.
func elsewhere(name string, hosts ...string) catalog.Service {
	record := catalog.Service{ID: id.Service{Name: name, Incarnation: 1 << 62}, Revision: 2, State: catalog.Ready, TokenKey: []byte("another")}
	record.Release, record.Spec = 1, declare(name, hosts...)
	return record
}

func TestHearsayDisplacesNothing(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	await(t, "the catalog answers", c.Connected)
	live, gone := deploy(t, c, declare("live", "live.example")), deploy(t, c, declare("gone"))
	testkit.Must(c.Delete(t.Context(), gone.ID))
	for _, old := range []catalog.Service{gone, elsewhere("live"), elsewhere("former", "live.example", "former.example")} {
		c.Hear([]catalog.Service{old})
	}
	for _, host := range []string{"live", "live.example"} {
		if found, err := c.Lookup(host); err != nil || found.ID != live.ID {
			t.Errorf("%s leads to %v, %v", host, found.ID, err)
		}
	}
	if !lookupFails(c, "gone", catalog.ErrUnknownService)() {
		t.Error("a deleted service is back")
	}
	if _, err := c.Lookup("former.example"); err == nil || errors.Is(err, catalog.ErrUnknownService) {
		t.Errorf("a host that the service may have given up gives %v", err)
	}

	// The catalog was restored to before a recovery.
	recovered := live
	recovered.ID.Incarnation, recovered.Ancestors = live.ID.Incarnation+1, []id.Incarnation{live.ID.Incarnation}
	if c.Hear([]catalog.Service{recovered}); c.Misses(recovered.ID) {
		t.Error("a later incarnation is ignored")
	}
}

func TestHearsayVouchesForNothingUntilTheCatalogShowsIt(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	config, record := cluster.Config(node("a")), elsewhere("shop", "shop.example")
	c, stop := follow(t, config)
	await(t, "the catalog answers", c.Connected)
	c.Hear([]catalog.Service{record})
	stop()
	c, _ = follow(t, config)
	await(t, "the catalog answers again", c.Connected)
	if _, err := c.Lookup("shop"); err != nil {
		t.Errorf("a restart has lost the record: %v", err)
	}
	if c.ListsNodesFor(record.ID) || len(c.UnstoredIDs()) > 0 || c.Tell("shop").State == catalog.Ready {
		t.Error("hearsay vouches for the list of nodes, or is passed on")
	}

	leader, _ := follow(t, cluster.Config(node("b")))
	check(t, leader.Learn(record))
	check(t, leader.PublishMembers(t.Context(), record.ID, "b", []id.Node{"b"}, catalog.Voting{}))
	await(t, "the record counts", func() bool { _, err := c.Lookup("shop.example"); return err == nil && c.ListsNodesFor(record.ID) })

	// A mirror that is only behind hears just what the catalog is about to show.
	behind := catalog.Open(cluster.Config(node("c")))
	behind.Hear([]catalog.Service{leader.Tell("shop")})
	testkit.Run(t, behind.Run)
	await(t, "the same record counts", func() bool { return behind.ListsNodesFor(record.ID) })
}

func TestAPeersOldRecordStopsNothing(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	old := elsewhere("shop")
	old.ID.Incarnation = 1
	recovered, stripped := elsewhere("shop"), elsewhere("shop") // as ee1446f caches it
	recovered.Ancestors = []id.Incarnation{old.ID.Incarnation}
	for _, present := range []catalog.Service{recovered, stripped} {
		c := catalog.Open(cluster.Config(node(id.Node(fmt.Sprint("n", len(present.Ancestors))))))
		check(t, c.Learn(present))
		for _, told := range []catalog.Service{old, {ID: old.ID, State: catalog.Deleted, TokenKey: old.TokenKey}} {
			check(t, c.LearnEnding(told))
			if known, _ := c.Service("shop"); !known.Runs(present.ID) {
				t.Errorf("a record that is %s has stopped its successor, whose ancestors are %v", told.State, present.Ancestors)
			}
		}
	}
}

func TestHearsayDoesNotOutrankATombstoneThatHasLostItsAncestors(t *testing.T) {
	t.Parallel()
	c := catalog.Open(controltest.NewCluster(t, 1).Config(node("a")))
	old := elsewhere("shop")
	tombstone := catalog.Service{ID: old.ID, Revision: 3, State: catalog.Deleted, TokenKey: old.TokenKey} // as ee1446f writes it
	old.ID.Incarnation = 1
	check(t, c.Learn(tombstone))
	c.Hear([]catalog.Service{old, tombstone})
	if known, _ := c.Service("shop"); known.State != catalog.Deleted {
		t.Errorf("%v is %s again", known.ID, known.State)
	}
}

// The catalog was rebuilt, and the service that has the host has no leader. This node has a new disk, and hears of it too late.
func TestAnotherTenantDoesNotGetTheHostOfAServiceThatTheCatalogHasLost(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	await(t, "the catalog answers", c.Connected)
	lost := elsewhere("shop", "shop.example")
	lost.Tenant = "first"
	newcomer := testkit.Must(c.Create(t.Context(), "second", declare("newcomer", "shop.example"), "sha256:0", "a"))
	testkit.Must(c.Activate(t.Context(), newcomer.ID))
	c.Hear([]catalog.Service{lost})
	if found, err := c.Lookup("shop.example"); err == nil && found.Tenant != lost.Tenant {
		t.Error("the host leads to another tenant's service")
	}
}
