package node

// A copy of a machine's disk holds its name and its key. Started beside the original, it would be a second
// sole voter of each service with f = 0, and both would acknowledge writes. So whichever finds the other ends.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	twinPoll = time.Second
	// ownAddressPoll is longer, because every node asks at its own address for as long as it runs.
	ownAddressPoll = 10 * time.Second
	// peerPoll is the time between questions to peers, one at a time, so that their cost does not grow with the cluster.
	peerPoll = 2 * time.Second
)

// yieldTo ends the process if another answers at addr under its name.
func (n *node) yieldTo(ctx context.Context, addr string) {
	if n.peers.HasTwinAt(ctx, addr) {
		n.endFor(addr)
	}
}

func (n *node) endFor(twinAddr string) {
	n.Doubled(fmt.Errorf("another machine is running as %s, at %s, so this one must not: stop that one first, "+
		"or empty this one's directory and let it join under a name of its own", n.name, twinAddr))
}

// listedElsewhere returns this node's address in the mirror, if that is not its own.
func (n *node) listedElsewhere() (addr string, ok bool) {
	listed, ok := n.catalog.Node(n.name)
	return listed.Addr, ok && listed.Addr != n.Advertise
}

// lookForTwin comes before any member starts. A copy may still advertise the original's address.
func (n *node) lookForTwin() error {
	n.yieldTo(context.Background(), n.Advertise)
	if addr, ok := n.listedElsewhere(); ok {
		n.yieldTo(context.Background(), addr)
	}
	return nil
}

// watchForTwin finds a copy that was started while this process could not answer.
func (n *node) watchForTwin(ctx context.Context) {
	for ctx.Err() == nil {
		changed := n.catalog.NodesChanged()
		if addr, ok := n.listedElsewhere(); ok {
			n.yieldTo(ctx, addr)
			notify.Sleep(ctx, twinPoll)
		} else {
			notify.Await(ctx, changed)
		}
	}
}

// watchOwnAddress finds a twin that advertises the same address, which the catalog cannot show. The one that it leads to runs on.
func (n *node) watchOwnAddress(ctx context.Context) {
	for notify.Sleep(ctx, ownAddressPoll) {
		n.yieldTo(ctx, n.Advertise)
	}
}

// askPeersForTwin finds one to which that address leads other nodes, though not this one.
func (n *node) askPeersForTwin(ctx context.Context) {
	for turn := 0; notify.Sleep(ctx, peerPoll); turn++ {
		alive := slices.DeleteFunc(n.peers.Stats(), func(p peer.Stats) bool { return !p.Alive })
		if len(alive) == 0 {
			continue
		}
		if from := alive[turn%len(alive)].Node; n.peers.HasTwinFrom(ctx, from, n.Advertise) {
			n.endFor(fmt.Sprintf("%s as seen from %s", n.Advertise, from))
		}
	}
}
