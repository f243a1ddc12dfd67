package catalog_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func awaitRollCall(t *testing.T, c *catalog.Catalog, absent ...id.Node) {
	t.Helper()
	await(t, fmt.Sprint("the roll call lacks ", absent), func() bool {
		call, isOn := c.RollCall()
		return isOn && slices.Equal(call.Awaited, absent)
	})
}

// wantNoWordOnTill demands that the name till and its host are neither denied nor given out.
func wantNoWordOnTill(t *testing.T, c *catalog.Catalog, shop id.Service) {
	t.Helper()
	for _, host := range []string{"till", "till.example"} {
		_, err := c.Lookup(host)
		wantSealed(t, "a denial", err)
	}
	_, err := c.Create(t.Context(), "mallory", declare("till"), "", "a")
	wantSealed(t, "a deploy", err)
	next := testkit.Must(c.Fetch(t.Context(), shop.Name))
	next.Release, next.Spec.Hosts = next.Release+1, []string{"till.example"}
	_ = c.PublishRelease(t.Context(), shop, next.Publication) // It may go on without the host.
	_, err = c.Lookup("till.example")
	wantSealed(t, "a host's new holder", err)
}

func TestACatalogThatIsRestoredWithoutNoticeDeniesNoLaterService(t *testing.T) {
	t.Parallel()
	cluster, aConfig, bConfig, shop := pair(t)
	restore := cluster.Snapshot()
	visit(t, aConfig)
	b, stop := follow(t, bConfig)
	deploy(t, b, declare("till", "till.example"))
	stop()
	restore()
	a, _ := follow(t, aConfig)
	awaitRollCall(t, a, "b")
	wantNoWordOnTill(t, a, shop)
	testkit.Must(a.Lookup("shop"))

	follow(t, bConfig)
	awaitOpen(t, a)
	testkit.Must(a.Lookup("till.example"))
}

// trio is [pair] with a third node.
func trio(t *testing.T) (cluster *controltest.Cluster, a, b, c catalog.Config, shop id.Service) {
	cluster, a, b, shop = pair(t)
	c = cluster.Config(node("c"))
	for _, config := range []catalog.Config{c, a, b} {
		visit(t, config)
	}
	return cluster, a, b, c, shop
}

func TestARestartedCatalogWaitsForMostNodesAndNotForAll(t *testing.T) {
	t.Parallel()
	cluster, aConfig, bConfig, _, _ := trio(t)
	cluster.Stop(0)
	cluster.Start(0)
	a, _ := follow(t, aConfig)
	awaitRollCall(t, a, "b", "c")
	visit(t, bConfig)
	awaitOpen(t, a)
	deploy(t, a, declare("till"))
	_, err := a.Lookup("other")
	if !errors.Is(err, catalog.ErrUnknownService) {
		t.Errorf("an unknown name gives %v", err)
	}
}

func TestANewDiskDoesNotVouchForARestartedCatalog(t *testing.T) {
	t.Parallel()
	cluster, aConfig, bConfig, _, shop := trio(t)
	bConfig.CacheDir, bConfig.Founding = t.TempDir(), false
	a, _ := follow(t, aConfig)
	for range 2 { // It has read all of the catalog by the second time.
		cluster.Stop(0)
		cluster.Start(0)
		awaitRollCall(t, a, "b", "c")
		_, stop := follow(t, bConfig)
		awaitRollCall(t, a, "c")
		stop()
	}
	wantNoWordOnTill(t, a, shop)

	waived, wasOn, err := a.Unseal(t.Context())
	if err != nil || !wasOn || !slices.Equal(waived.Awaited, []id.Node{"c"}) {
		t.Errorf("an operator's word gives %+v, %v, %v", waived, wasOn, err)
	}
	deploy(t, a, declare("till"))
}

func TestARestartedCatalogTakesADeployWhileOneOfTwoNodesIsDown(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "the roll call stops a deploy") {
		return
	}
	cluster, config, _, _ := pair(t)
	cluster.Stop(0)
	cluster.Start(0)
	a, _ := follow(t, config)
	_, err := a.Create(t.Context(), "acme", declare("till"), "", "a")
	if errors.Is(err, catalog.ErrSealed) {
		t.Fatal("the roll call stops a deploy")
	}
	check(t, err)
}
