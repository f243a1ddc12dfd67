package inprocess

// The virtual clock knows no CPU. So a request says how much it would take, and only the accounts feel it.

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/balancer"
	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/control/usage"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	machineCores = 2
	// cpuHeader is the CPU time that a request takes.
	cpuHeader = "X-Cpu"
)

func (m *machine) measure() balancer.Reading {
	hardware := capacity.Hardware{Machine: m.sharedHost.Load(), CPUs: []byte{1<<machineCores - 1}}
	return balancer.Reading{Hardware: hardware, Cores: machineCores, MemoryBytes: 4 << 30}
}

// appLoad is what one process's apps use.
type appLoad struct {
	meter usage.Meter

	mu      sync.Mutex
	samples []usage.Sample
}

func (l *appLoad) charge(req *exchange.Request) {
	if cpu, err := time.ParseDuration(req.Header.Get(cpuHeader)); err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.samples = append(l.samples, usage.Sample{Service: req.Service.Name, CPU: cpu})
	}
}

// keepSampling shows no more use than the machine has cores for, as a real meter would.
func (l *appLoad) keepSampling(ctx context.Context) {
	const span = 5 * time.Second
	for notify.Sleep(ctx, span) {
		l.mu.Lock()
		samples := l.samples
		l.samples = nil
		l.mu.Unlock()
		var wanted time.Duration
		for _, s := range samples {
			wanted += s.CPU
		}
		for i := range samples {
			samples[i].CPU = time.Duration(float64(samples[i].CPU) * min(1, float64(machineCores*span)/float64(wanted)))
		}
		l.meter.Add(time.Now(), span, samples)
	}
}
