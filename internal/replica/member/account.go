package member

// What the node's balancer is told of its members. None of it wakes one, or opens its copy.

import (
	"context"
	"encoding/json"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/balancer"
	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/spec"
)

// Holdings is [balancer.Config.Holdings].
func (n *Node) Holdings(members []*Member) []capacity.Holding {
	apps, ofInstances := n.Usage.Apps(), map[string]capacity.Resources{}
	usedBy := func(name string) capacity.Resources {
		return capacity.Resources{Cores: apps[name].CPUs, MemoryBytes: float64(apps[name].MemoryBytes)}
	}
	for name := range apps {
		if id.IsInstance(name) { // The meter counts it for its parent too.
			ofInstances[id.ParentOf(name)] = ofInstances[id.ParentOf(name)].Plus(1, usedBy(name))
		}
	}
	holdings := make([]capacity.Holding, 0, len(members))
	for _, m := range members {
		v := m.view.Load()
		h := capacity.Holding{Service: m.ID.Name, Leads: v.state == lifecycle.Leading, Awake: v.awake && v.run != nil}
		if h.Awake { // A dozing app's memory is given up as soon as it is wanted.
			group := v.run.driver.Status()
			h.Uses, h.Commit = usedBy(h.Service).Plus(-1, ofInstances[h.Service]), group.Commit
			h.Uses.Cores = max(h.Uses.Cores, 0)
			if h.Leads {
				h.Heir = n.heirAmong(group.Members)
			}
		}
		h.Uses.DiskBytes = float64(m.DiskBytes())
		holdings = append(holdings, h)
	}
	return holdings
}

// heirAmong returns the nearest voting backup of a group that is led here, which is the first to stand in a failover.
func (n *Node) heirAmong(members []driver.MemberStatus) (heir id.Node) {
	for _, m := range members {
		isBackup := m.Node != n.Self && m.Kind == driver.Full && m.Voter && m.Up
		if isBackup && (heir == "" || n.Peers.Distance(m.Node) < n.Peers.Distance(heir)) {
			heir = m.Node
		}
	}
	return heir
}

// DiskAccount is [balancer.Config.Disk]. The disk counts as full when writes are refused. It has what is free and
// what the members take, so others' files make it smaller, and are never a reason to shed what would not help.
func (n *Node) DiskAccount(heldBytes int64) (usedBytes, ofBytes int64) {
	usedBytes, ofBytes = heldBytes+diskspace.WriteReserveBytes, heldBytes+n.freeBytesWithoutCaches()
	// Retained copies give way as caches do, but take long to count.
	if mayMatter := 4*usedBytes > ofBytes; mayMatter {
		ofBytes += disk.UsedBytes(n.retained.Dir)
	}
	return usedBytes, max(ofBytes, 1)
}

// Network returns the round trips between sites, for which it may have to ask every node.
func (n *Node) Network(ctx context.Context) *placement.Network {
	return n.topology.Topology(ctx).Network
}

// ForBalancer is [balancer.Config.Group].
func (m *Member) ForBalancer() (g balancer.Group, movable bool) {
	v, declared := m.view.Load(), m.Spec()
	if v.run == nil || declared.Placement != spec.PlacementAuto {
		return g, false
	}
	group := v.run.driver.Status()
	g = balancer.Group{ID: m.ID, F: declared.F, Primary: group.Leader}
	for _, other := range group.Members {
		if other.Kind == driver.Full {
			g.Copies = append(g.Copies, other.Node)
		}
	}
	if group.Leader == m.node.Self {
		g.Heir = m.node.heirAmong(group.Members)
	}
	g.Accepts = func(n catalog.Node) bool { return declared.AllowsSite(n.Site) && !n.Refuses(m.Sandbox.Tenant) }
	g.Memory = func() (memory placement.Memory) {
		if v.store != nil {
			_ = json.Unmarshal(v.store.Placement(), &memory) // There may be none.
		}
		return memory
	}
	return g, group.Kind == driver.Full && group.HasCopy
}
