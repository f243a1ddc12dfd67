package catalog_test

import (
	"encoding/json"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// visit runs a node until the catalog has listed it and has its records, or has told it to exit.
func visit(t *testing.T, config catalog.Config) (listed bool) {
	refused := make(chan error, 1)
	config.Misplaced = func(err error) {
		select {
		case refused <- err:
		default:
		}
	}
	c := catalog.Open(config)
	defer testkit.Run(t, c.Run)()
	await(t, "the node is judged", func() bool {
		seal, _ := c.Seal()
		call, _ := c.RollCall()
		isAwaited := slices.Contains(slices.Concat(seal.Awaited, call.Awaited), config.Self.Name)
		return len(refused) > 0 || c.Connected() && !isAwaited
	})
	return len(refused) == 0
}

func TestARestoreIsNoticedThoughTheLastRecordHasItsOldRevision(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	config := cluster.Config(node("a"))
	visit(t, config)
	restore := cluster.Snapshot()
	a, stop := follow(t, config)
	deploy(t, a, declare("shop")) // which takes two revisions
	visit(t, cluster.Config(node("last")))
	await(t, "a has seen the last record", func() bool { _, known := a.Node("last"); return known })
	stop()
	restore()
	for _, name := range []id.Node{"b", "c", "last"} {
		visit(t, cluster.Config(node(name)))
	}
	testkit.Run(t, a.Run)
	await(t, "the catalog answers", a.Connected)
	wantStored(t, cluster, "shop", isReady)
}

func TestARestoredCatalogUndoesNoChangeOfSiteByAnEarlierVersion(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	config := cluster.Config(node("a"))
	visit(t, config)
	visit(t, cluster.Config(catalog.Node{Name: "b", Site: "paris"}))
	restore := cluster.Snapshot()

	// An early release just wrote the record, and its cache followed.
	config.Self.Site, config.CacheDir = "paris", t.TempDir()
	client := testkit.Must(clientv3.New(clientv3.Config{Endpoints: []string{"https://" + config.Endpoints[0]}, TLS: config.TLS, Logger: zap.NewNop()}))
	await(t, "the catalog takes the record", func() bool {
		_, err := client.Put(t.Context(), catalog.NodesPrefix+"a", string(testkit.Must(json.Marshal(config.Self))))
		return err == nil
	})
	check(t, client.Close())
	if !visit(t, config) {
		t.Fatal("the upgraded node is refused")
	}

	restore()
	if !visit(t, config) {
		t.Error("the node is told to go back to its former site")
	}
}

func TestANodeWithANewDiskTakesNoVoteToAnothersSiteAfterARebuild(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	visit(t, cluster.Config(node("a")))
	config := cluster.Config(catalog.Node{Name: "b", Site: "paris"})
	b, stop := follow(t, config)
	testkit.Must(b.Create(t.Context(), "", declare("shop"), "sha256:0", "a"))
	stop()
	cluster.Rebuild()
	visit(t, config)
	if visit(t, cluster.Config(catalog.Node{Name: "a", Site: "paris"})) {
		t.Error("a node with a new disk has taken its place in a group to another node's site")
	}
}
