package vitals

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer/peertest"
)

func TestAStrainedNodeIsCoveredOnlyWhileItsNeighbourIsInRotation(t *testing.T) {
	cluster := peertest.NewSteady(t, "a", "b")
	var neighbourLeft atomic.Bool
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	covers := map[id.Node]*Cover{}
	for _, name := range []id.Node{"a", "b"} {
		c := NewCover(CoverConfig{
			Peers: cluster.Mesh(name), OwnChanged: new(notify.Signal), Record: func(string, string) {},
			Nodes: func() []catalog.Node { return []catalog.Node{{Name: "a", Site: "paris"}, {Name: "b", Site: "paris"}} },
			Health: func(node id.Node) limp.Health {
				return map[id.Node]limp.Health{"a": {Strain: 0.5, Peak: 0.5}}[node]
			},
			Busy: func() float64 { return 0 }, InRotation: func() bool { return true },
			MayCover: func() bool { return name == "a" || !neighbourLeft.Load() },
		})
		covers[name] = c
		running.Go(func() { c.Run(t.Context()) })
	}
	peertest.Until(t, "the strained node to be covered", covers["a"].IsCovered)
	neighbourLeft.Store(true)
	peertest.Until(t, "it to take its clients back", func() bool { return !covers["a"].IsCovered() })
	if covers["b"].IsCovered() {
		t.Error("the calm node is covered")
	}
}

func TestOnlyANeighbourThatTheSameClientsCanReachIsAskedToCover(t *testing.T) {
	strained := catalog.Node{
		Site: "paris", PublicIPv4: netip.MustParseAddr("192.0.2.1"), PublicIPv6: netip.MustParseAddr("2001:db8::1"),
		HTTPSPort: 443,
	}
	for name, change := range map[string]func(*catalog.Node){
		"is at another site": func(n *catalog.Node) { n.Site = "tokyo" },
		"lacks IPv4":         func(n *catalog.Node) { n.PublicIPv4 = netip.Addr{} },
		"lacks IPv6":         func(n *catalog.Node) { n.PublicIPv6 = netip.Addr{} },
		"lacks HTTPS":        func(n *catalog.Node) { n.HTTPSPort = 0 },
	} {
		neighbour := strained
		change(&neighbour)
		if canStandIn(neighbour, strained) || !canStandIn(neighbour, neighbour) {
			t.Errorf("a node that %s stands in for one that has more, or not for its like", name)
		}
	}
}
