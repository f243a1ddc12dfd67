package reconcile

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/partial"
)

// renewCachesEvery is short, since a witness that is new or has restarted waits for the next time.
const renewCachesEvery = 2 * time.Second

// edges returns the nodes that may keep a cache.
func (r *Reconciler) edges(g mover.Group, topology telemetry.Topology) (edges []placement.Edge) {
	if !r.cfg.Spec().CanUsePartialCopies() {
		return nil
	}
	neededBytes, fits := diskspace.ForCopy(r.stateBytes()), map[id.Site]bool{}
	for _, n := range g.Nodes {
		fits[n.Site] = fits[n.Site] || n.Full || !n.Draining && topology.Free[n.Name].DiskBytes >= neededBytes
	}
	for _, n := range g.Nodes {
		if isAway := n.Down > 0 && !n.Joining; fits[n.Site] || n.Draining || isAway {
			continue
		}
		free := topology.Free[n.Name]
		hasDisk := partial.CacheBytes(0, diskspace.Room(diskspace.Stock, free.DiskBytes, 0)) >= 2*partial.MinCacheBytes
		hasMemory := free.MemoryBytes >= max(r.cfg.Spec().Resources.MemoryBytes, minMemoryBytes)
		edges = append(edges, placement.Edge{Name: n.Name, Site: n.Site, IsMember: n.Member, HasRoom: hasDisk && hasMemory})
	}
	return edges
}

// planCaches needs the lock of the demand.
func (r *Reconciler) planCaches(g mover.Group, topology telemetry.Topology, situation placement.Situation) {
	for _, change := range r.planning.PlanCaches(situation, r.edges(g, topology)) {
		if change.IsAdded {
			r.cfg.Record("planned-cache", fmt.Sprintf("keep a cache at %s: %s", change.Node, change.Reason))
		} else {
			r.cfg.Record("cache-dropped", fmt.Sprintf("give back the cache at %s: %s", change.Node, change.Reason))
		}
	}
}

// markCaches tells the mover and [Reconciler.keepRenewingCaches] which nodes are to keep one.
func (r *Reconciler) markCaches(g mover.Group) {
	var members []id.Node
	for i, n := range g.Nodes {
		g.Nodes[i].Cache = r.automatic() && !n.Full && slices.Contains(r.planning.Memory.Caches, n.Name)
		if g.Nodes[i].Cache && n.Member {
			members = append(members, n.Name)
		}
	}
	if before := r.caches.Swap(&members); len(members) > 0 && (before == nil || len(*before) == 0) {
		r.cachesBegan.Broadcast()
	}
}

func (r *Reconciler) keepRenewingCaches() {
	for r.ctx.Err() == nil {
		began, due := r.cachesBegan.Wait(), (<-chan time.Time)(nil)
		if nodes := r.caches.Load(); nodes != nil && len(*nodes) > 0 {
			ctx, cancel := context.WithTimeout(r.ctx, status.Timeout)
			peer.CallAll[struct{}](ctx, r.cfg.Peers, *nodes, partial.MethodKeep, r.cfg.Service) // The next time tries again.
			cancel()
			due = time.After(renewCachesEvery)
		}
		select {
		case <-began:
		case <-due:
		case <-r.ctx.Done():
		}
	}
}
