package catalog_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestARebuiltCatalogMakesNoListOfNodesWhole(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	config := cluster.Config(node("a"))
	run := func(use func(*catalog.Catalog)) {
		c, stopped := catalog.Open(config), make(chan struct{})
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); <-stopped }()
		go func() { c.Run(ctx); close(stopped) }()
		await(t, "the catalog answers", c.Connected)
		use(c)
	}
	damage := func() {
		path := filepath.Join(config.CacheDir, "records")
		check(t, os.WriteFile(path, bytes.ReplaceAll(testkit.Must(os.ReadFile(path)), []byte(" node.a {"), []byte(" node.a ?")), 0o600))
	}
	var shop id.Service
	wantWhole := func(when string, want bool) func(*catalog.Catalog) {
		return func(c *catalog.Catalog) {
			if got := c.ListsNodesFor(shop); got != want {
				t.Errorf("%s: whole is %v, want %v", when, got, want)
			}
		}
	}
	run(func(c *catalog.Catalog) { shop = deploy(t, c, declare("shop")).ID })
	damage()
	run(wantWhole("refilled from the same catalog", true))

	cluster.Stop(0)
	check(t, os.RemoveAll(cluster.Members[0].Dir))
	cluster.Start(0)
	run(wantWhole("with a sound cache", true))
	damage()
	run(wantWhole("refilled from an empty catalog", false))
	run(wantWhole("after another restart", false))
	fresh, _ := follow(t, cluster.Config(node("b")))
	await(t, "the catalog answers", fresh.Connected)
	wantWhole("on a new disk", false)(fresh)

	run(func(c *catalog.Catalog) {
		check(t, c.PublishMembers(t.Context(), shop, "a", []id.Node{"a"}, catalog.Voting{Index: 1}))
		await(t, "the list is whole once the record is back", func() bool { return c.ListsNodesFor(shop) })
	})
}
