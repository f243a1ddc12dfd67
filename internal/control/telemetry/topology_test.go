package telemetry

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestPlannersDoNotTakeABusySpellsQueuesForDistance(t *testing.T) {
	cluster := peertest.New(t, "a", "b")
	peers := cluster.Mesh("a")
	nodes := []catalog.Node{{Name: "a", Site: "here"}, {Name: "b", Site: "there"}}
	cache := NewTopologyCache(TopologyCacheConfig{
		Site: "here", Peers: peers, Limits: new(Limits),
		Nodes: func() []catalog.Node { return nodes }, FreeDiskBytes: func() int64 { return 0 },
	})
	testkit.Await(t, "a first round trip", func() bool { return peers.Distance("b") > 0 })
	calm := peers.Distance("b")
	cluster.SetRTT("a", "b", calm+20*time.Millisecond)
	testkit.Await(t, "all recent round trips to be longer", func() bool {
		peers.Monitor("b")
		return peers.RTT("b") > calm
	})

	told, err := cache.vitals(t.Context(), "b", struct{}{})
	if rtt := told.RTT["there"]; err != nil || rtt == 0 || rtt > calm {
		t.Errorf("planners are told of %v (%v), where the calm round trip was %v", rtt, err, calm)
	}
}
