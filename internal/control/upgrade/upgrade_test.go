package upgrade_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/upgrade"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

type cluster struct {
	t        *testing.T
	etcd     *controltest.Cluster
	network  *peertest.Cluster
	patience time.Duration
}

type node struct {
	*upgrade.Keeper
	catalog   *catalog.Catalog
	config    catalog.Config
	saved     atomic.Int64
	diskFails atomic.Bool
	outdated  atomic.Bool
	stop      func()
}

func newCluster(t *testing.T, names ...id.Node) *cluster {
	t.Parallel()
	return &cluster{t, controltest.NewCluster(t, 1), peertest.NewAt(t, version.Oldest, names...), 0}
}

// registerOld lists a node as the previous release does.
func (c *cluster) registerOld(name id.Node) {
	old := catalog.Open(c.etcd.Config(catalog.Node{Name: name, Site: id.Site(name), Protocol: version.Oldest}))
	stop := testkit.Run(c.t, old.Run)
	testkit.Await(c.t, "the old node has registered", old.Connected)
	stop()
}

// open returns a node of this release with an empty disk. It has yet to reach the catalog.
func (c *cluster) open(name id.Node) *node {
	n := &node{config: c.etcd.Config(catalog.Node{Name: name, Site: id.Site(name), Protocol: version.Newest})}
	n.Keeper = upgrade.NewKeeper(upgrade.Config{
		Peers: c.network.Mesh(name), Logger: slog.New(slog.DiscardHandler), RegisterPatience: c.patience,
		Outdated: func(error) { n.outdated.Store(true) },
		Save: func(v version.Cluster) error {
			if n.diskFails.Load() {
				return syscall.EIO
			}
			n.saved.Store(int64(v))
			return nil
		},
	})
	n.config.Version = n.Keeper
	return n
}

func (c *cluster) connect(n *node) *node {
	n.catalog = catalog.Open(n.config)
	n.stop = testkit.Run(c.t, n.catalog.Run)
	testkit.Await(c.t, "the node has read the catalog", n.catalog.Connected)
	return n
}

// upgraded returns nodes of this release in a cluster that the previous one has run.
func (c *cluster) upgraded(names ...id.Node) (nodes []*node) {
	for _, name := range names {
		c.registerOld(name)
	}
	for _, name := range names {
		nodes = append(nodes, c.connect(c.open(name)))
	}
	return nodes
}

// loseCatalog puts an empty catalog in the place of the cluster's, which is the furthest that it can go back.
func (c *cluster) loseCatalog(nodes ...*node) {
	c.etcd = controltest.NewClusterOf(c.t, c.etcd.Authority, 1)
	for _, n := range nodes {
		n.stop()
		n.config.Endpoints = []string{c.etcd.Members[0].Listen}
	}
}

func (n *node) isAtNewest() bool {
	return n.Version() == version.Newest && version.Cluster(n.saved.Load()) == version.Newest
}

func (c *cluster) finish(n *node) upgrade.Status {
	return testkit.Must(n.Finish(c.t.Context(), n.catalog))
}

func (c *cluster) expectRefusal(n *node, older string) {
	c.t.Helper()
	_, err := n.Finish(c.t.Context(), n.catalog)
	if !errors.Is(err, catalog.ErrConflict) || !strings.Contains(err.Error(), "older program: "+older+";") {
		c.t.Errorf("want a refusal that names %s, and got %v", older, err)
	}
	if stored := testkit.Must(n.catalog.StoredVersion(c.t.Context())); max(stored, n.Version()) != version.Oldest {
		c.t.Errorf("the catalog is at version %d, and the node at %d", stored, n.Version())
	}
}

func TestANewClusterStartsAtTheNewestVersion(t *testing.T) {
	c := newCluster(t, "a", "b")
	for _, name := range []id.Node{"a", "b"} {
		if n := c.connect(c.open(name)); !n.isAtNewest() {
			t.Errorf("%s is at version %d", name, n.Version())
		}
	}
}

func TestAnUpgradeFinishesOnlyWhenToldAndWithEveryNode(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.registerOld("b")
	c.registerOld("c")
	a := c.upgraded("a")[0]
	c.expectRefusal(a, "b, c")
	nodes := []*node{a, c.connect(c.open("b"))}
	c.expectRefusal(a, "c")
	nodes = append(nodes, c.connect(c.open("c")))
	if slices.ContainsFunc(nodes, func(n *node) bool { return n.Version() != version.Oldest }) {
		t.Error("the version has risen by itself")
	}
	for range 2 {
		if s := c.finish(a); !s.Finished() || len(s.Unaware) > 0 {
			t.Errorf("got %+v", s)
		}
	}
	if slices.ContainsFunc(nodes, func(n *node) bool { return !n.isAtNewest() }) {
		t.Error("the command has returned before every node had saved the version")
	}
}

func TestAnUpgradeWaitsForANodeThatIsUpAndHasYetToRegister(t *testing.T) {
	c := newCluster(t, "a", "b")
	c.patience = time.Minute
	c.registerOld("b")
	a, b := c.upgraded("a")[0], c.open("b")
	testkit.Check(t, c.network.Mesh("a").Await(t.Context(), "b"))
	finished := make(chan error)
	go func() {
		_, err := a.Finish(t.Context(), a.catalog)
		finished <- err
	}()
	select {
	case err := <-finished:
		t.Fatalf("it has ended with %v, though the catalog has the old record", err)
	case <-time.After(300 * time.Millisecond):
	}
	c.connect(b)
	testkit.Check(t, <-finished)
}

func TestANodeThatHasGoneBackHoldsTheUpgradeUp(t *testing.T) {
	c := newCluster(t, "a", "b")
	nodes := c.upgraded("a", "b")
	nodes[1].stop()
	c.registerOld("b")
	c.expectRefusal(nodes[0], "b")
}

func TestARebuiltCatalogHidesNoOldNode(t *testing.T) {
	c := newCluster(t, "a", "caller")
	c.registerOld("away")
	a := c.upgraded("a")[0]
	c.loseCatalog(a)
	c.expectRefusal(c.connect(a), "away, caller")
}

func TestANodeWithANewDiskDoesNotTakeARebuiltCatalogForANewCluster(t *testing.T) {
	c := newCluster(t, "a")
	c.registerOld("away")
	c.etcd.Rebuild()
	a := c.connect(c.open("a"))
	if _, err := a.Finish(t.Context(), a.catalog); !errors.Is(err, catalog.ErrSealed) || a.Version() != version.Oldest {
		t.Errorf("the node is at version %d, and finishing gives %v", a.Version(), err)
	}
}

func TestANewClusterStartsAtTheNewestVersionThoughALaterNodeComesFirst(t *testing.T) {
	c := newCluster(t, "later", "first")
	later := c.open("later")
	later.config.Founding = false
	c.connect(later)
	if !c.connect(c.open("first")).isAtNewest() {
		t.Error("a new cluster is in the middle of an upgrade")
	}
}

func TestANodeThatMissedTheFinishCatchesUp(t *testing.T) {
	for name, catchUp := range map[string]func(*cluster, *node){
		"from the catalog": func(c *cluster, n *node) { c.connect(n) },
		"from a peer": func(c *cluster, n *node) {
			c.network.Heal()
			testkit.Run(c.t, func(ctx context.Context) { n.Run(ctx, n.catalog.Nodes) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "a", "b")
			nodes := c.upgraded("a", "b")
			testkit.Await(t, "a lists b", func() bool { return len(nodes[0].catalog.Nodes()) == 2 })
			nodes[1].stop()
			c.network.Isolate("b")
			c.network.Await("a", "b", false)
			if s := c.finish(nodes[0]); !slices.Equal(s.Unaware, []id.Node{"b"}) || nodes[1].Version() != version.Oldest {
				t.Fatalf("got %+v, and b is at version %d", s, nodes[1].Version())
			}
			catchUp(c, nodes[1])
			testkit.Await(t, "b has caught up", nodes[1].isAtNewest)
		})
	}
}

func TestACatalogThatHasGoneBackLowersNothing(t *testing.T) {
	c := newCluster(t, "a", "b")
	nodes := c.upgraded("a", "b")
	c.finish(nodes[0])
	c.loseCatalog(nodes...)
	c.registerOld("b")
	a := c.connect(nodes[0])
	if stored := testkit.Must(a.catalog.StoredVersion(t.Context())); stored != version.Newest || !a.isAtNewest() {
		t.Errorf("the catalog is at version %d, and the node at %d", stored, a.Version())
	}
}

func TestAVersionThatTheDiskRefusedIsSavedLater(t *testing.T) {
	c := newCluster(t, "a")
	a := c.upgraded("a")[0]
	a.diskFails.Store(true)
	c.finish(a)
	if a.Version() != version.Newest || a.saved.Load() != 0 {
		t.Fatalf("the node is at version %d, and has saved %d", a.Version(), a.saved.Load())
	}
	a.diskFails.Store(false)
	testkit.Run(t, func(ctx context.Context) { a.Run(ctx, a.catalog.Nodes) })
	testkit.Await(t, "it is saved", a.isAtNewest)
}

func TestAProgramThatTheClusterHasLeftBehindDoesNotRegister(t *testing.T) {
	c := newCluster(t, "a", "b")
	a := c.connect(c.open("a"))
	testkit.Check(t, a.catalog.RaiseVersion(t.Context(), version.Newest+1, func([]catalog.Node) error { return nil }))
	b := c.open("b")
	b.catalog = catalog.Open(b.config)
	testkit.Run(t, b.catalog.Run)
	testkit.Await(t, "b is told to exit", b.outdated.Load)
	if _, listed := a.catalog.Node("b"); listed || b.catalog.Connected() || b.saved.Load() != 0 {
		t.Errorf("b is listed: %v, and has saved version %d", listed, b.saved.Load())
	}
}
