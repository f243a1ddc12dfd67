package mover

import (
	"cmp"
	"maps"
	"math"
	"slices"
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

// aboutAsNear is what a commit may lose so that a site's services do not all have their backups at one neighbour,
// which would inherit them all.
func aboutAsNear(rtt time.Duration) time.Duration {
	return min(max(rtt/5, time.Millisecond), 2*time.Millisecond)
}

// LevelSites puts all nodes of a site as near as its nearest that is up, and likewise the sites that are about as
// near as each other. So their ranks decide between them, and not the noise in their round trips.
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
		levelNeighbours(least)
		for i := range g.Nodes {
			// A member that has only just been added counts as down, and must not then seem farther than when it was chosen.
			n := &g.Nodes[i]
			if nearest, known := least[n.Site]; known && (!n.Member || *rtt(n) == 0 || nearest < *rtt(n)) {
				*rtt(n) = nearest
			}
		}
	}
}

// levelNeighbours gives each site the round trip of the nearest in its band. The origin's own site is in none.
func levelNeighbours(rtts map[id.Site]time.Duration) {
	var band time.Duration
	nearer := func(a, b id.Site) int { return cmp.Compare(rtts[a], rtts[b]) }
	for _, site := range slices.SortedFunc(maps.Keys(rtts), nearer) {
		if band == 0 || rtts[site] >= band+aboutAsNear(band) {
			band = rtts[site]
		}
		rtts[site] = band
	}
}
