package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/usage"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// A crash loses the use since the last save.
const sampleInterval, saveInterval = 5 * time.Second, time.Minute

// meterUsage samples until ctx ends, and then once more.
func (n *node) meterUsage(ctx context.Context) {
	sampled, saved := time.Now(), time.Now()
	for running := true; running; {
		running = notify.Sleep(ctx, sampleInterval)
		now := time.Now()
		n.usage.Add(now, now.Sub(sampled), n.sampleUsage())
		if sampled = now; running && now.Sub(saved) < saveInterval {
			continue
		}
		saved = now
		if err := n.usage.Save(); err != nil {
			n.Logger.Warn("saving what tenants have used", "error", err)
		}
	}
}

func (n *node) sampleUsage() []usage.Sample {
	samples := n.host.SampleDisk()
	for _, s := range n.host.Runtime.Sample() {
		tenant := id.Tenant(s.Tenant)
		samples = append(samples, usage.Sample{Service: s.Name, Tenant: tenant, CPU: s.CPU, MemoryBytes: s.MemoryBytes})
	}
	for key, counter := range n.answered.Range {
		if name, count := key.(string), counter.(*atomic.Uint64).Swap(0); count > 0 {
			samples = append(samples, usage.Sample{Service: name, Tenant: n.catalog.Owner(name), Requests: count})
		}
	}
	return samples
}

// countForUsage leaves out the requests that got an error of Driftwell's own.
func (n *node) countForUsage(o gateway.Observation) {
	if o.Code != "" {
		return
	}
	counter, ok := n.answered.Load(o.Service)
	if !ok {
		counter, _ = n.answered.LoadOrStore(o.Service, new(atomic.Uint64))
	}
	counter.(*atomic.Uint64).Add(1)
}

func (n *node) reportUsage(_ context.Context, _ id.Node, period usage.Period) (usage.ByTenant, error) {
	return n.usage.Totals(period)
}

func (m *metrics) collectApps(node scope) {
	for name, app := range m.node.usage.Apps() {
		if id.IsInstance(name) {
			continue
		}
		service := node.with("service", name)
		service.report("app_cpu_seconds_total", app.CPUSeconds, "CPU time of the service's containers at this node.")
		service.report("app_memory_bytes", float64(app.MemoryBytes), "Their memory, without cached files.")
	}
}
