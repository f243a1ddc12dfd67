package catalog_test

import (
	"os"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
)

func TestANameThatIsUsedAgainAfterALossIsAnotherService(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	away := cluster.Config(node("a"))
	a, stop := follow(t, away)
	lost := deploy(t, a, declare("shop"))
	stop()
	cluster.Stop(0)
	check(t, os.RemoveAll(cluster.Members[0].Dir))
	cluster.Start(0)

	b, _ := follow(t, cluster.Config(node("b")))
	first := deploy(t, b, declare("shop"))
	if first.ID == lost.ID {
		t.Fatalf("two services are both %s, and so share their files and messages", first.ID)
	}
	tombstone, err := b.Delete(t.Context(), first.ID)
	check(t, err)
	second := deploy(t, b, declare("shop"))
	if first.Ends(lost.ID) || tombstone.Ends(lost.ID) || second.Ends(lost.ID) || lost.Ends(second.ID) {
		t.Error("a record ends a service that it never knew")
	}
	a, _ = follow(t, away)
	await(t, "the later service keeps the name", func() bool { record, _ := a.Service("shop"); return record.ID == second.ID })
}

func TestARecordOfAnEarlierVersionEndsTheIncarnationsThatItCounted(t *testing.T) {
	shop := func(n id.Incarnation) id.Service { return id.Service{Name: "shop", Incarnation: n} }
	counted, next := catalog.Service{ID: shop(3)}, catalog.Service{ID: shop(1 << 50), Ancestors: []id.Incarnation{3}}
	if !counted.Ends(shop(1)) || counted.Ends(shop(3)) || !next.Ends(shop(2)) || !next.Ends(shop(3)) || next.Ends(shop(4)) {
		t.Error("want 3 to end 1 and 2, and its successor to end 1 to 3")
	}
}
