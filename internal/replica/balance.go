package replica

import (
	"context"

	"github.com/driftwell/driftwell/internal/control/balancer"
	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/replica/member"
)

func (h *Host) newBalancer() *balancer.Balancer {
	handle(h, balancer.MethodShed, func(ctx context.Context, r balancer.Request) (balancer.Reply, error) {
		return asLeader(h, r.Service, func(l *member.Lead) (balancer.Reply, error) { return l.Reconciler.Shed(ctx, r) })
	})
	return balancer.New(balancer.Config{
		Site: h.Site, Peers: h.Peers, Nodes: h.Catalog.Nodes, Read: h.Measure, Disk: h.DiskAccount,
		Network: h.Network, Health: h.Health.Of,
		Holdings: func() []capacity.Holding { return h.Holdings(h.allMembers()) },
		Group: func(name string) (balancer.Group, bool) {
			record, _ := h.Catalog.Service(name)
			if m := h.peek(record.ID); m != nil {
				return m.ForBalancer()
			}
			return balancer.Group{}, false
		},
		Declines: func() bool {
			return h.Draining() || h.Shutdown.Begun() || h.DiskIsSlow.Load() || h.Limits.Reached() != ""
		},
	})
}
