package catalog_test

import (
	"errors"
	"os"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestANodeTakesNoVoteToAnotherNodesSite(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	b, _ := follow(t, cluster.Config(catalog.Node{Name: "b", Site: "paris"}))
	await(t, "b has registered", b.Connected)
	config := cluster.Config(node("a"))
	a, stop := follow(t, config)
	shop := testkit.Must(b.Create(ctx, "", declare("shop"), "sha256:0", "a"))
	await(t, "a knows of the service", func() bool { _, known := a.Service("shop"); return known && a.Connected() })
	stop()
	startAt := func(site id.Site) error {
		moved := config
		moved.Self.Site = site
		return catalog.Open(moved).ConfirmSite(ctx)
	}
	wantConflict(t, "a move to b's site", startAt("paris"))

	refused := make(chan error, 1)
	empty := cluster.Config(catalog.Node{Name: "a", Site: "paris"})
	empty.CacheDir, empty.Misplaced = t.TempDir(), func(err error) {
		select {
		case refused <- err:
		default:
		}
	}
	a = catalog.Open(empty)
	stop = testkit.Run(t, a.Run)
	await(t, "a node with a new disk is judged", func() bool { return len(refused) > 0 || a.Connected() })
	stop()
	if len(a.Nodes()) > 0 {
		t.Error("with a new disk it has come to b's site, and knows its peers")
	}

	check(t, startAt("oslo"))
	check(t, b.SetDraining(ctx, "a", true))
	wantConflict(t, "a move before the drain has finished", startAt("paris"))
	testkit.Must(b.Delete(ctx, testkit.Must(b.Activate(ctx, shop.ID)).ID))
	check(t, startAt("paris"))

	cluster.Stop(0)
	check(t, startAt("paris"))
	if err := startAt("oslo"); err == nil || errors.Is(err, catalog.ErrConflict) {
		t.Errorf("a move while the catalog is down: %v", err)
	}
}

func TestARebuiltCatalogLetsNoNodeTakeItsVoteToAnothersSite(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	b, stopB := follow(t, cluster.Config(catalog.Node{Name: "b", Site: "paris"}))
	await(t, "b has registered", b.Connected)
	config := cluster.Config(node("a"))
	a, stopA := follow(t, config)
	await(t, "a has read the catalog", a.Connected)
	stopA()
	stopB()
	cluster.Rebuild()
	c, _ := follow(t, cluster.Config(node("c")))
	await(t, "the catalog answers", c.Connected)
	config.Self.Site = "paris"
	wantConflict(t, "a move to b's site", catalog.Open(config).ConfirmSite(t.Context()))
}

func TestARestoredCatalogUndoesNoChangeOfSite(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	register := func(config catalog.Config) {
		c, stop := follow(t, config)
		await(t, "the node has registered", c.Connected)
		stop()
	}
	config := cluster.Config(node("a"))
	config.Misplaced = func(err error) { t.Errorf("the node is told to exit: %v", err) }
	old := config
	old.Misplaced = nil
	register(old)
	register(cluster.Config(catalog.Node{Name: "b", Site: old.Self.Site}))
	cluster.Stop(0)
	snapshot := t.TempDir()
	check(t, os.CopyFS(snapshot, os.DirFS(cluster.Members[0].Dir)))
	cluster.Start(0)

	config.Self.Site = "paris"
	register(config)
	cluster.Stop(0)
	check(t, os.RemoveAll(cluster.Members[0].Dir))
	check(t, os.CopyFS(cluster.Members[0].Dir, os.DirFS(snapshot)))
	cluster.Start(0)
	register(cluster.Config(catalog.Node{Name: "d", Site: "paris"}))

	wantConflict(t, "a move back to b's site", catalog.Open(old).ConfirmSite(t.Context()))
	a, _ := follow(t, config)
	await(t, "a is judged", func() bool { return a.Connected() || t.Failed() })
	if self, _ := a.Node("a"); self.Site != "paris" {
		t.Errorf("the node is listed as %+v", self)
	}
}

func TestARebuiltCatalogListsANodeThatIsDownAndLetsItReturnToItsSite(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	atParis := func(name id.Node) catalog.Config { return cluster.Config(catalog.Node{Name: name, Site: "paris"}) }
	visit(t, atParis("a"))
	b := atParis("b")
	visit(t, b)
	cluster.Rebuild()
	visit(t, b)
	c, _ := follow(t, cluster.Config(node("c")))
	await(t, "c has read the catalog", c.Connected)
	awaitSealed(t, c, "a")
	if !visit(t, atParis("a")) {
		t.Error("a node with a new disk is refused at the site that it had")
	}
}

func TestANodeWithANewDiskDoesNotJoinOneThatIsDownAfterARebuild(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	atParis := func(name id.Node) catalog.Config { return cluster.Config(catalog.Node{Name: name, Site: "paris"}) }
	visit(t, cluster.Config(node("a")))
	visit(t, atParis("b"))
	c := cluster.Config(catalog.Node{Name: "c", Site: "oslo"})
	visit(t, c)
	cluster.Rebuild()
	visit(t, c)
	if visit(t, atParis("a")) {
		t.Error("a node has taken its place in any group to another node's site")
	}
}
