package mover

import (
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/id"
)

// Rank draws a node's lot for a service. Among any nodes, each has the least for a
// share of the services in proportion to its capacity. So thousands of primaries
// that choose at once, knowing nothing of each other, still fill a site evenly.
func Rank(service string, node id.Node, capacity float64) float64 {
	const fractionBits = 53
	lot := float64(xxh3.HashString(service+"/"+string(node))>>(64-fractionBits)+1) / (1 << fractionBits)
	return -math.Log(lot) / capacity
}

// Coarse rounds a round trip up for an instance. Thousands of those choose alike, so their lots must also decide
// between sites that are about as near.
func Coarse(rtt time.Duration) time.Duration {
	return (rtt + time.Millisecond - 1).Truncate(time.Millisecond)
}

// LevelSites puts all nodes of a site as near as its nearest that is up, so that
// their ranks decide between them, and not the noise in their round trips.
func (g Group) LevelSites() {
	for _, rtt := range []func(*Node) *time.Duration{
		func(n *Node) *time.Duration { return &n.RTT },
		func(n *Node) *time.Duration { return &n.TransfereeRTT },
	} {
		least := map[id.Site]time.Duration{}
		for i := range g.Nodes {
			n := &g.Nodes[i]
			if other, known := least[n.Site]; n.Down == 0 && (!known || *rtt(n) < other) {
				least[n.Site] = *rtt(n)
			}
		}
		for i := range g.Nodes {
			// A member that has only just been added counts as down, and must not then seem farther than when it was chosen.
			n := &g.Nodes[i]
			if nearest, known := least[n.Site]; known && (!n.Member || *rtt(n) == 0 || nearest < *rtt(n)) {
				*rtt(n) = nearest
			}
		}
	}
}
