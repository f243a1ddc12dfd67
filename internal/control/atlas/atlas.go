// Package atlas charts the cluster for planners: the round trips between its sites,
// and what each node has free.
//
// A node's planners share one chart. It is drawn only when one of them asks, so a
// node whose services are idle asks nobody. Its goroutines have ended when a call returns.
package atlas

import (
	"context"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	methodVitals = "replica.vitals"

	// chartTTL is how long a chart of the cluster is used before the nodes are asked again.
	chartTTL = 10 * time.Second
	// chartTTLPerNode keeps what that costs the same in a larger cluster.
	chartTTLPerNode = 500 * time.Millisecond
	chartTimeout    = 2 * time.Second
	// unchartedRTT stands for a round trip that neither end has ever measured.
	unchartedRTT = time.Second
)

// vitals is what a node tells planners about itself.
type vitals struct {
	Free placement.Resources
	// RTT is to the nearest working node of each other site.
	RTT map[id.Site]time.Duration
}

// Chart is the cluster at one time. It never changes.
type Chart struct {
	Network *placement.Network
	Free    map[id.Node]placement.Resources
}

// Config is what an Atlas works with.
type Config struct {
	Site  id.Site
	Peers *peer.Mesh
	// Nodes lists the cluster, and FreeDiskBytes asks this node's disk.
	Nodes         func() []catalog.Node
	FreeDiskBytes func() int64
}

// Atlas keeps a node's chart. It is safe for concurrent use.
type Atlas struct {
	config Config

	mu    sync.Mutex
	drawn time.Time
	chart Chart
	// rtts keeps the last word on each pair, so that a site stays on the map when it is down.
	rtts map[[2]id.Site]time.Duration
}

// New returns an Atlas, which from then on answers those of other nodes.
func New(config Config) *Atlas {
	a := &Atlas{config: config, rtts: map[[2]id.Site]time.Duration{}}
	peer.HandleJSON(config.Peers, methodVitals, a.vitals)
	return a
}

// Chart returns a recent chart, for which it may have to ask every node.
func (a *Atlas) Chart(ctx context.Context) Chart {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.drawn) < max(chartTTL, time.Duration(len(a.chart.Free))*chartTTLPerNode) {
		return a.chart
	}
	siteOf := map[id.Node]id.Site{}
	for _, n := range a.config.Nodes() {
		siteOf[n.Name] = n.Site
	}
	// Other planners will use this chart, even if the caller's tenure ends meanwhile.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), chartTimeout)
	defer cancel()
	free, measured := map[id.Node]placement.Resources{}, map[[2]id.Site]time.Duration{}
	for _, r := range peer.CallAll[vitals](ctx, a.config.Peers, slices.Collect(maps.Keys(siteOf)), methodVitals, struct{}{}) {
		if r.Err == nil {
			free[r.Node] = r.Value.Free
		}
		for site, rtt := range r.Value.RTT {
			keepLeast(measured, sitePair(siteOf[r.Node], site), rtt)
		}
	}
	maps.Copy(a.rtts, measured)
	network := placement.NewNetwork(slices.Compact(slices.Sorted(maps.Values(siteOf))), func(from, to id.Site) time.Duration {
		if rtt, known := a.rtts[sitePair(from, to)]; known {
			return rtt
		}
		return unchartedRTT
	})
	a.chart, a.drawn = Chart{network, free}, time.Now()
	return a.chart
}

func sitePair(a, b id.Site) [2]id.Site { return [2]id.Site{min(a, b), max(a, b)} }

func keepLeast[K comparable](least map[K]time.Duration, key K, rtt time.Duration) {
	if other, known := least[key]; !known || rtt < other {
		least[key] = rtt
	}
}

func (a *Atlas) vitals(context.Context, id.Node, struct{}) (vitals, error) {
	v := vitals{Free: freeOfMachine(), RTT: map[id.Site]time.Duration{}}
	v.Free.DiskBytes = a.config.FreeDiskBytes()
	for _, n := range a.config.Nodes() {
		if rtt := a.config.Peers.RTT(n.Name); n.Site != a.config.Site && rtt > 0 && a.config.Peers.Alive(n.Name) {
			keepLeast(v.RTT, n.Site, rtt)
		}
	}
	return v, nil
}

// freeOfMachine leaves at zero whatever the kernel will not say.
func freeOfMachine() (free placement.Resources) {
	var availableKiB int64
	if scanAfter("/proc/meminfo", "MemAvailable:", &availableKiB) {
		free.MemoryBytes = availableKiB << 10
	}
	var load float64
	if scanAfter("/proc/loadavg", "", &load) {
		free.CPUs = max(0, float64(runtime.NumCPU())-load)
	}
	return free
}

// scanAfter reads the number that follows label in a file.
func scanAfter(path, label string, number any) bool {
	text, err := os.ReadFile(path)
	_, rest, found := strings.Cut(string(text), label)
	if err == nil && found {
		_, err = fmt.Sscan(rest, number)
	}
	return err == nil && found
}
