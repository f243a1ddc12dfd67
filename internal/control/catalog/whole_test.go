package catalog_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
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
		await(t, "the catalog has this node's records", func() bool {
			seal, _ := c.Seal()
			return c.Connected() && !slices.Contains(seal.Awaited, "a")
		})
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

	visit(t, cluster.Config(node("down")))
	run(wantWhole("with a sound cache", true))
	cluster.Rebuild()
	config.Founding = false
	run(wantWhole("with a sound cache, and a sealed catalog", true))
	damage()
	run(wantWhole("refilled from a sealed catalog", false))
	run(wantWhole("after another restart", false))
	fresh, _ := follow(t, cluster.Config(node("b")))
	await(t, "the catalog answers", fresh.Connected)
	wantWhole("on a new disk", false)(fresh)

	follow(t, cluster.Config(node("down")))
	run(func(c *catalog.Catalog) {
		await(t, "the list is whole once the catalog is open", func() bool { return c.ListsNodesFor(shop) })
	})
}
