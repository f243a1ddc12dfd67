package node

import (
	"context"

	"github.com/driftwell/driftwell/internal/node/vitals"
)

// watchVitals has the node's members replaced for as long as it limps.
func (n *node) watchVitals(ctx context.Context) {
	heed := func(why string) {
		if n.host.Limp.Set(why); why != "" {
			n.events.Record("", "node-limping", "the node's members are replaced where that is possible, because "+why)
		} else {
			n.events.Record("", "node-recovered", "the node no longer does worse than the others")
		}
	}
	cfg := vitals.Config{Site: n.Site, Peers: n.peers, Nodes: n.catalog.Nodes, OnChange: heed, Logger: n.Logger}
	vitals.New(cfg).Run(ctx)
}
