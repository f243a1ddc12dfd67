package balancer

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
)

// Group is what a full copy's member knows of its service.
type Group struct {
	ID id.Service
	F  int
	// Heir is known only at the primary, and is empty if it has no voting backup.
	Primary, Heir id.Node
	Copies        []id.Node
	// Accepts reports whether the spec and the tenant allow a copy at a node.
	Accepts func(catalog.Node) bool
	// Memory returns the planner's. It is zero if the copy is suspended, and the leader then has the last word.
	Memory func() placement.Memory
}

// atlas is the cluster as one search sees it.
type atlas struct {
	network *placement.Network
	nodes   map[id.Node]catalog.Node
	// commit is each site's round trip to its nearest neighbour.
	commit map[id.Site]time.Duration
}

func newAtlas(network *placement.Network, nodes []catalog.Node) atlas {
	a := atlas{network, map[id.Node]catalog.Node{}, map[id.Site]time.Duration{}}
	for _, n := range nodes {
		a.nodes[n.Name], a.commit[n.Site] = n, 0
	}
	for site := range a.commit {
		for other := range a.commit {
			if rtt := network.RTT(site, other); rtt > 0 && (a.commit[site] == 0 || rtt < a.commit[site]) {
				a.commit[site] = rtt
			}
		}
	}
	return a
}

func (a atlas) site(node id.Node) id.Site { return a.nodes[node].Site }

// isSpare reports whether the primary has f nearer backups. The planner then keeps that copy for the sake of its site.
func (a atlas) isSpare(g Group, node id.Node) bool {
	distance := func(n id.Node) time.Duration { return a.network.RTT(a.site(g.Primary), a.site(n)) }
	nearer := 0
	for _, other := range g.Copies {
		if other != g.Primary && distance(other) < distance(node) {
			nearer++
		}
	}
	return node != g.Primary && nearer >= g.F
}

// member describes the group for the shedder of one of its nodes.
func (a atlas) member(g Group, self id.Node, demand capacity.Demand, runsApp bool) capacity.Member {
	memory, from := g.Memory(), capacity.Placement{Primary: g.Primary, Backup: self}
	if g.Primary == self {
		from.Backup = g.Heir
	}
	home := a.site(g.Primary)
	if _, known := a.commit[memory.Centre]; known {
		home = memory.Centre
	}
	trips := func(primary, backup id.Node) (toPrimary, toBackup time.Duration) {
		return a.network.RTT(home, a.site(primary)), a.network.RTT(a.site(primary), a.site(backup))
	}
	m := capacity.Member{Service: g.ID.Name, Demand: demand}
	m.Delay = func(primary, backup id.Node) time.Duration {
		toPrimary, toBackup := trips(primary, backup)
		if g.F == 0 {
			return toPrimary
		}
		return toPrimary + a.commit[a.site(primary)] + toBackup/capacity.BackupDiscount
	}
	from.Delay = m.Delay(from.Primary, from.Backup)
	m.Placement = from
	wasToPrimary, wasToBackup := trips(from.Primary, from.Backup)
	servesReads := runsApp && g.Primary != self
	keepsSite := servesReads || a.isSpare(g, self) || memory.Orders.Holds(a.site(self))
	m.Allows = func(to capacity.Placement, target id.Node) bool {
		toPrimary, toBackup := trips(to.Primary, to.Backup)
		isNear := toPrimary <= max(wasToPrimary, capacity.MaxDetour) && toBackup <= max(wasToBackup, capacity.MaxDetour)
		isBeside := func(o id.Node) bool { return o != self && a.site(o) == a.site(target) }
		isVacant := target == from.Backup || !slices.ContainsFunc(g.Copies, isBeside)
		return isNear && isVacant && g.Accepts(a.nodes[target]) && (!keepsSite || a.site(target) == a.site(self))
	}
	return m
}
