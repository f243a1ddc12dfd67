package node

import (
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/node/vitals"
)

// openVitals lets all primaries know how the node is doing, and its neighbours cover for it. It needs the gateway.
func (n *node) openVitals() {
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
	n.vitals = vitals.New(vitals.Config{
		Site: n.Site, Peers: n.peers, Nodes: n.catalog.Nodes, Report: heed, Fled: &n.host.Health.Fled, Logger: n.Logger,
	})
	n.cover = vitals.NewCover(vitals.CoverConfig{
		Peers: n.peers, Nodes: n.catalog.Nodes, Busy: n.vitals.Busy,
		InRotation: n.gateway.IsInRotation, MayCover: n.gateway.MayCover,
		Health: n.host.Health.Of, OwnChanged: &n.host.Health.OwnChanged,
		Record: func(kind, message string) { n.events.Record("", kind, message) },
	})
}
