package catalog_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestARebuiltCatalogKnowsWhichHostsWereGivenUp(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	c, _ := follow(t, cluster.Config(node("a")))
	shop := deploy(t, c, declare("shop", "shop.example"))
	check(t, c.PublishRelease(ctx, shop.ID, catalog.Publication{Release: 2, Spec: declare("shop")}))

	cluster.Rebuild()
	heir := deploy(t, c, declare("heir", "shop.example"))
	if host := testkit.Must(c.Vacated(ctx, "heir", heir.Spec.Hosts)); host != "shop.example" {
		t.Errorf("a node may still lead shop.example to shop, and Vacated gave %q", host)
	}
}

func TestARecordDropsTheHostsThatAllNodesKnowItToHaveLost(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	c, _ := follow(t, cluster.Config(node("a")))
	shop := deploy(t, c, declare("shop", "shop.example"))
	heard := testkit.Must(c.Delete(ctx, shop.ID))
	check(t, c.SettleHosts(ctx, heard))
	if shop = deploy(t, c, declare("shop", "shop.example")); len(shop.Vacancies) > 0 {
		t.Errorf("it still lists %v", shop.Vacancies)
	}

	testkit.Must(c.Delete(ctx, shop.ID))
	check(t, c.SettleHosts(ctx, heard))
	if testkit.Must(c.Vacated(ctx, "heir", []string{"shop.example"})) == "" {
		t.Error("news of the first deletion passed for news of the second")
	}
}
