package lease

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// searchEvery is the least time between two searches for a neighbour.
const searchEvery = 100 * time.Millisecond

// neighbours is which other node at the site times the second lease. They are tried in turn until one is of use.
type neighbours struct {
	chosen   id.Node
	turn     int
	searchAt time.Duration
}

// neighbour returns the node to ask, or "" if there is none for now.
func (k *Keeper) neighbour() id.Node {
	k.mu.Lock()
	defer k.mu.Unlock()
	n := &k.neighbours
	if n.chosen != "" {
		return n.chosen
	}
	if now := k.cfg.Clock(); now >= n.searchAt {
		n.searchAt = now + searchEvery
		nodes := k.cfg.Neighbours()
		for range nodes {
			n.turn = (n.turn + 1) % len(nodes)
			if k.cfg.Network.Answers(nodes[n.turn]) {
				n.chosen = nodes[n.turn]
				break
			}
		}
	}
	return n.chosen
}

// passOver gives up a neighbour that has not replied, or is not on another host.
func (k *Keeper) passOver(node id.Node) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.neighbours.chosen == node {
		k.neighbours.chosen = ""
	}
}
