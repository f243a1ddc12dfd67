package replica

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

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
)

const (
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

// chart is the cluster at one time. It never changes.
type chart struct {
	network *placement.Network
	free    map[id.Node]placement.Resources
}

// atlas keeps the chart that all of a node's planners share. It is drawn only
// when one asks, so a node whose services are idle asks nobody.
type atlas struct {
	mu    sync.Mutex
	drawn time.Time
	chart chart
	// rtts keeps the last word on each pair, so that a site stays on the map when it is down.
	rtts map[[2]id.Site]time.Duration
}

func (h *Host) chart(ctx context.Context) chart {
	a := &h.atlas
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.drawn) < max(chartTTL, time.Duration(len(a.chart.free))*chartTTLPerNode) {
		return a.chart
	}
	siteOf := map[id.Node]id.Site{}
	for _, n := range h.Catalog.Nodes() {
		siteOf[n.Name] = n.Site
	}
	// Other planners will use this chart, even if the caller's tenure ends meanwhile.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), chartTimeout)
	defer cancel()
	free, measured := map[id.Node]placement.Resources{}, map[[2]id.Site]time.Duration{}
	for _, r := range askAll[vitals](ctx, h, slices.Collect(maps.Keys(siteOf)), methodVitals, struct{}{}) {
		if r.err == nil {
			free[r.node] = r.value.Free
		}
		for site, rtt := range r.value.RTT {
			keepLeast(measured, sitePair(siteOf[r.node], site), rtt)
		}
	}
	if a.rtts == nil {
		a.rtts = map[[2]id.Site]time.Duration{}
	}
	maps.Copy(a.rtts, measured)
	network := placement.NewNetwork(slices.Compact(slices.Sorted(maps.Values(siteOf))), func(from, to id.Site) time.Duration {
		if rtt, known := a.rtts[sitePair(from, to)]; known {
			return rtt
		}
		return unchartedRTT
	})
	a.chart, a.drawn = chart{network, free}, time.Now()
	return a.chart
}

func sitePair(a, b id.Site) [2]id.Site { return [2]id.Site{min(a, b), max(a, b)} }

func keepLeast[K comparable](least map[K]time.Duration, key K, rtt time.Duration) {
	if other, known := least[key]; !known || rtt < other {
		least[key] = rtt
	}
}

func (h *Host) vitals(context.Context, struct{}) (vitals, error) {
	v := vitals{Free: freeOfMachine(), RTT: map[id.Site]time.Duration{}}
	v.Free.DiskBytes = h.freeBytes()
	for _, n := range h.Catalog.Nodes() {
		if rtt := h.Peers.RTT(n.Name); n.Site != h.Site && rtt > 0 && h.Peers.Alive(n.Name) {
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
