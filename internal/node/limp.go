package node

import (
	"context"

	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/node/vitals"
)

// watchVitals lets all primaries know how the node is doing.
func (n *node) watchVitals(ctx context.Context) {
	limped := false
	heed := func(health limp.Health) {
		n.host.Health.Set(health)
		switch {
		case health.Limps() && !limped:
			n.events.Record("", "node-limping", "the node's work goes to others where they would do better, because "+health.Why)
		case !health.Limps() && limped:
			n.events.Record("", "node-recovered", "the node no longer does worse than the others")
		}
		limped = health.Limps()
	}
	cfg := vitals.Config{
		Site: n.Site, Peers: n.peers, Nodes: n.catalog.Nodes, Report: heed, Fled: &n.host.Health.Fled, Logger: n.Logger,
	}
	vitals.New(cfg).Run(ctx)
}
