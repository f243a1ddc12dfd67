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
	record := catalog.Service{ID: id.Service{Name: name, Incarnation: 1 << 62}, Revision: 2, State: catalog.Ready}
	record.TokenKey = []byte("another")
	record.Release, record.Spec = 1, declare(name, hosts...)
	return record
}

func TestAPeersOldRecordStopsNothing(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	old := elsewhere("shop")
	old.ID.Incarnation = 1
	recovered, stripped := elsewhere("shop"), elsewhere("shop") // as an early release cached it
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

// A node that is cut off from the catalog has a service's record from before it gave a host up.
func TestAHostThatTwoRecordsClaimLeadsToNeitherWhateverTheirOrder(t *testing.T) {
	t.Parallel()
	config := controltest.NewCluster(t, 1).Config(node("a"))
	c := catalog.Open(config)
	former := elsewhere("till", "shop.example")
	check(t, errors.Join(c.Learn(former), c.Learn(elsewhere("shop", "shop.example"))))
	for _, c := range []*catalog.Catalog{c, catalog.Open(config)} {
		if found, err := c.Lookup("shop.example"); err == nil || errors.Is(err, catalog.ErrUnknownService) {
			t.Errorf("the host leads to %v: %v", found.ID, err)
		}
	}
	former.Spec, former.Release, former.Revision = declare("till"), 2, 3
	check(t, c.Learn(former))
	if found := testkit.Must(c.Lookup("shop.example")); found.ID.Name != "shop" {
		t.Errorf("the host leads to %v", found.ID)
	}
}

// An early release wrote tombstones without ancestors, and counted incarnations from 1.
func TestAnOldRecordDoesNotOutrankATombstoneThatHasLostItsAncestors(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "is ready again") {
		return
	}
	old := elsewhere("shop")
	tombstone := catalog.Service{ID: old.ID, Revision: 3, State: catalog.Deleted, TokenKey: old.TokenKey}
	old.ID.Incarnation = 1
	for _, merged := range []catalog.Service{mirrorOf(t, tombstone, old), mirrorOf(t, old, tombstone)} {
		if merged.State != catalog.Deleted {
			t.Errorf("%v is %s again", merged.ID, merged.State)
		}
	}
}
