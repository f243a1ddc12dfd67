package telemetry

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/threads"
)

const (
	methodVitals = "replica.vitals"

	// topologyTTL is how long a topology of the cluster is used before the nodes are asked again.
	topologyTTL = 10 * time.Second
	// topologyTTLPerNode keeps what that costs the same in a larger cluster.
	topologyTTLPerNode = 500 * time.Millisecond
	topologyTimeout    = 2 * time.Second
	// unmeasuredRTT stands for a round trip that neither end has ever measured.
	unmeasuredRTT = time.Second
)

// vitals is what a node tells planners about itself.
type vitals struct {
	Free placement.Resources
	// RTT is to the nearest working node of each other site.
	// It leaves out the queues of a busy spell, which no move shortens.
	RTT map[id.Site]time.Duration
	// LimitReached is [Limits.Reached].
	LimitReached string `json:",omitempty"`
}

// Topology is the cluster at one time. It never changes.
type Topology struct {
	Network *placement.Network
	Free    map[id.Node]placement.Resources
}

// TopologyCacheConfig is what a TopologyCache works with.
type TopologyCacheConfig struct {
	Site  id.Site
	Peers *peer.Mesh
	// Nodes lists the cluster, and FreeDiskBytes asks this node's disk.
	Nodes         func() []catalog.Node
	FreeDiskBytes func() int64
	Limits        *Limits
	// YieldedBytes, if set, returns the memory that is given up as soon as it is wanted.
	YieldedBytes func() int64
}

// TopologyCache measures the topology that all of a node's planners share. It asks other nodes
// only when a planner asks it. It is safe for concurrent use.
type TopologyCache struct {
	config TopologyCacheConfig
	idle   idleMeter

	// turn guards the rest. It is held across calls to other nodes, so it is no mutex.
	turn       chan struct{}
	measuredAt time.Time
	topology   Topology
	// rtts keeps the last word on each pair, so that a site stays on the map when it is down.
	rtts map[[2]id.Site]time.Duration
}

// NewTopologyCache returns a TopologyCache, which from then on answers those of other nodes.
func NewTopologyCache(config TopologyCacheConfig) *TopologyCache {
	c := &TopologyCache{turn: make(chan struct{}, 1), config: config, rtts: map[[2]id.Site]time.Duration{}}
	peer.HandleJSON(config.Peers, methodVitals, c.vitals)
	return c
}

// Topology returns a recent topology, for which it may have to ask every node.
func (c *TopologyCache) Topology(ctx context.Context) Topology {
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	if time.Since(c.measuredAt) < max(topologyTTL, time.Duration(len(c.topology.Free))*topologyTTLPerNode) {
		return c.topology
	}
	siteOf := map[id.Node]id.Site{}
	for _, n := range c.config.Nodes() {
		siteOf[n.Name] = n.Site
	}
	// Other planners will use this topology, even if the caller's term ends meanwhile.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), topologyTimeout)
	defer cancel()
	free, measured := map[id.Node]placement.Resources{}, map[[2]id.Site]time.Duration{}
	for _, r := range peer.CallAll[vitals](ctx, c.config.Peers, slices.Collect(maps.Keys(siteOf)), methodVitals, struct{}{}) {
		if r.Err == nil {
			free[r.Node] = r.Value.Free
		}
		for site, rtt := range r.Value.RTT {
			keepLeast(measured, sitePair(siteOf[r.Node], site), rtt)
		}
	}
	maps.Copy(c.rtts, measured)
	network := placement.NewNetwork(slices.Compact(slices.Sorted(maps.Values(siteOf))), func(from, to id.Site) time.Duration {
		if rtt, known := c.rtts[sitePair(from, to)]; known {
			return rtt
		}
		return unmeasuredRTT
	})
	c.topology, c.measuredAt = Topology{network, free}, time.Now()
	return c.topology
}

func sitePair(a, b id.Site) [2]id.Site { return [2]id.Site{min(a, b), max(a, b)} }

func keepLeast[K comparable](least map[K]time.Duration, key K, rtt time.Duration) {
	if other, known := least[key]; !known || rtt < other {
		least[key] = rtt
	}
}

func (c *TopologyCache) vitals(context.Context, id.Node, struct{}) (vitals, error) {
	v := vitals{Free: freeOfMachine(), RTT: map[id.Site]time.Duration{}}
	if c.config.YieldedBytes != nil {
		v.Free.MemoryBytes += c.config.YieldedBytes()
	}
	v.LimitReached = c.config.Limits.Reached()
	if v.LimitReached != "" {
		v.Free.MemoryBytes = 0 // so that no copy is planned here
	}
	v.Free.DiskBytes, v.Free.CPUs = c.config.FreeDiskBytes(), c.idle.update(threads.ReadProcessors())
	for _, n := range c.config.Nodes() {
		if rtt := c.config.Peers.Distance(n.Name); n.Site != c.config.Site && rtt > 0 && c.config.Peers.Alive(n.Name) {
			keepLeast(v.RTT, n.Site, rtt)
		}
	}
	return v, nil
}
