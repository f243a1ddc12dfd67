package catalog_test

import (
	"errors"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

type keeper struct{ *version.Gate }

func (k keeper) Learn(v version.Cluster) error { k.Raise(v); return nil }

// withStrippedCache returns two stopped nodes. The second has just been upgraded, and its cache lacks
// that the service is private, and that the tenant may have five instances.
func withStrippedCache(t *testing.T) (cluster *controltest.Cluster, sound, stripped catalog.Config) {
	cluster = controltest.NewCluster(t, 1)
	sound, stripped = cluster.Config(node("a")), cluster.Config(node("b"))
	stripped.Self.Protocol = version.Oldest
	a, stopA := follow(t, sound)
	b, stopB := follow(t, stripped)
	awaitOpen(t, a)
	awaitOpen(t, b)
	await(t, "the nodes know each other", func() bool { return len(a.Nodes()) == 2 && len(b.Nodes()) == 2 })
	stopB()

	private := declare("inner")
	private.Private = true
	service := deploy(t, a, private)
	account := testkit.Must(a.EditTenant(t.Context(), "acme", func(account *tenant.Tenant) error {
		account.Exists, account.Instances = true, 5
		return nil
	}))
	stopA()
	service.Spec.Private, account.Instances = false, 0
	check(t, b.Learn(service), b.LearnTenant(account))
	stripped.Self.Protocol, stripped.Version = version.Newest, keeper{version.NewGate(version.Oldest)}
	return cluster, sound, stripped
}

func wantAllFields(t *testing.T, configs ...catalog.Config) {
	t.Helper()
	var catalogs []*catalog.Catalog
	for _, config := range configs {
		c, _ := follow(t, config)
		catalogs = append(catalogs, c)
	}
	for _, c := range catalogs {
		awaitOpen(t, c)
		await(t, "the service is found", lookupFails(c, "inner", nil))
		mirrored, stored := testkit.Must(c.Lookup("inner")), testkit.Must(c.FetchOnceOpen(t.Context(), "inner"))
		if account, _ := c.Tenant("acme"); !mirrored.Spec.Private || !stored.Spec.Private || account.Instances != 5 {
			t.Errorf("private in the mirror: %v, and in etcd: %v; instances: %d",
				mirrored.Spec.Private, stored.Spec.Private, account.Instances)
		}
	}
}

func TestRecordsThatAnOlderProgramHasStrippedGetTheirFieldsBack(t *testing.T) {
	t.Parallel()
	_, sound, stripped := withStrippedCache(t)
	wantAllFields(t, stripped, sound)
}

func TestStrippedRecordsThatReachARebuiltCatalogFirstGetTheirFieldsBack(t *testing.T) {
	t.Parallel()
	cluster, sound, stripped := withStrippedCache(t)
	cluster.Rebuild()
	sound.Founding, stripped.Founding = false, false
	visit(t, stripped)
	wantAllFields(t, stripped, sound)
}

func TestAnOlderProgramsCacheIsServedOnlyWhileTheClusterIsAtItsVersion(t *testing.T) {
	t.Parallel()
	_, _, stripped := withStrippedCache(t)
	c := catalog.Open(stripped)
	_, err := c.Lookup("inner")
	check(t, err, stripped.Version.Learn(version.Newest))
	if _, err := c.Lookup("inner"); !errors.Is(err, catalog.ErrNotLoaded) {
		t.Errorf("without the catalog, a record that may lack fields gave %v", err)
	}
}
