package node

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/node/datadir"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

const upgradePoll = 100 * time.Millisecond

// followUpgrade tells the mesh once every node speaks the newest protocol. It waits for
// the catalog itself, since the list on the node's disk lacks any old node that has joined while this one was down.
func (n *node) followUpgrade(ctx context.Context) {
	if n.peers.Upgraded() {
		return
	}
	for !n.catalog.Connected() || !allUpgraded(n.name, n.catalog.Nodes(), n.peers.Callers(), n.peers.Speaks) {
		if !notify.Sleep(ctx, upgradePoll) {
			return
		}
	}
	if err := datadir.MarkUpgraded(n.Dir, peer.Protocol); err != nil {
		n.Logger.Warn("the end of the upgrade was not saved, and will be found out again at the next start", "error", err)
	}
	n.peers.FinishUpgrade()
	n.Logger.Info("every node speaks the newest protocol, so older programs are refused from now on")
}

// allUpgraded takes a node's own greeting as well as its record, from which an older node drops the protocol when it
// marks a drain. A caller that is not listed shows that the list is short, as it is while a catalog is being rebuilt.
func allUpgraded(self id.Node, listed []catalog.Node, callers []id.Node, speaks func(id.Node) int) bool {
	for _, node := range listed {
		if node.Name != self && max(node.Protocol, speaks(node.Name)) < peer.Protocol {
			return false
		}
	}
	names := catalog.Names(listed)
	return slices.Contains(names, self) && !slices.ContainsFunc(callers, func(caller id.Node) bool { return !slices.Contains(names, caller) })
}
