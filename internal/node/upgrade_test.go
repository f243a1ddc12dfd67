package node

import (
	"context"
	"log/slog"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnUpgradeFinishesOnlyWithEveryNode(t *testing.T) {
	self, upgraded, old := catalog.Node{Name: "a"}, catalog.Node{Name: "b", Protocol: peer.Protocol}, catalog.Node{Name: "c"}
	for name, c := range map[string]struct {
		listed  []catalog.Node
		callers []id.Node
		greeted map[id.Node]int
		want    bool
	}{
		"all are new":               {listed: []catalog.Node{self, upgraded}, callers: []id.Node{"b"}, want: true},
		"one is old":                {listed: []catalog.Node{self, upgraded, old}, greeted: map[id.Node]int{"c": 1}},
		"one was never heard":       {listed: []catalog.Node{self, upgraded, old}},
		"a record lost its field":   {listed: []catalog.Node{self, old}, greeted: map[id.Node]int{"c": peer.Protocol}, want: true},
		"the list is empty":         {},
		"a caller is not yet in it": {listed: []catalog.Node{self}, callers: []id.Node{"c"}},
	} {
		if got := allUpgraded("a", c.listed, c.callers, func(n id.Node) int { return c.greeted[n] }); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// An old node may have joined while this one was down.
func TestAnUpgradeDoesNotFinishByTheListOnANodesDisk(t *testing.T) {
	cluster := controltest.NewCluster(t, 1)
	config := cluster.Config(catalog.Node{Name: "a", Site: "london"})
	before := catalog.Open(config)
	stop := testkit.Run(t, before.Run)
	testkit.Await(t, "a has read the catalog", before.Connected)
	stop()
	cluster.Stop(0)

	mesh := testkit.Must(peer.New(peer.Config{Credentials: config.Credentials, Listen: "127.0.0.1:0", Mixed: true}))
	defer mesh.Close()
	n := &node{Config: Config{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, name: "a", catalog: catalog.Open(config), peers: mesh}
	testkit.Run(t, n.catalog.Run)
	testkit.Await(t, "a makes do with its cache", n.catalog.Loaded)
	once, cancel := context.WithCancel(t.Context())
	cancel()
	if n.followUpgrade(once); mesh.Upgraded() {
		t.Fatal("the upgrade has finished before the catalog has answered")
	}
	cluster.Start(0)
	if n.followUpgrade(t.Context()); !mesh.Upgraded() {
		t.Error("the upgrade has not finished")
	}
}
