package member

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/wallclock"
)

// MethodClock asks a node for the time on its own wall clock.
const MethodClock = "replica.clock"

func (n *Node) newWallClock() *wallclock.Clock {
	return wallclock.New(wallclock.Config{
		Own: n.OwnWallClock, Boot: n.Clock, Peers: n.clockPeers,
		Ask: func(ctx context.Context, node id.Node) (time.Time, error) {
			return peer.CallJSON[time.Time](ctx, n.Peers, node, MethodClock, struct{}{})
		},
	})
}

// clockPeers begins with the names after the node's own, so that no node is asked by all. It puts one node of each
// other site first, since the machines of one site often share a source of time.
func (n *Node) clockPeers() []id.Node {
	var live []id.Node
	sites := map[id.Node]id.Site{}
	for _, other := range n.Catalog.Nodes() {
		if other.Name != n.Self && n.Peers.Alive(other.Name) {
			live, sites[other.Name] = append(live, other.Name), other.Site
		}
	}
	slices.Sort(live)
	own, _ := slices.BinarySearch(live, n.Self)
	var first, rest []id.Node
	seen := map[id.Site]bool{n.Site: true}
	for _, node := range slices.Concat(live[own:], live[:own]) {
		if seen[sites[node]] {
			rest = append(rest, node)
		} else {
			first, seen[sites[node]] = append(first, node), true
		}
	}
	return append(first, rest...)
}
