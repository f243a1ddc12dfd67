package container

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

// Sample is what one app, with its sidecars, has used.
type Sample struct {
	Name, Tenant string
	// CPU is the time that it has used since it was last sampled.
	CPU time.Duration
	// MemoryBytes is what it holds now, without cached files. One that dozes has only borrowed it, and counts none.
	MemoryBytes int64
}

// meter sees to it that all CPU time is sampled once, also that of a container which lives between two samples.
type meter struct {
	mu sync.Mutex
	// unsampled has that of the containers which have closed, by a Sample with only the names.
	unsampled map[Sample]time.Duration
}

func (c *Container) meteredName() string { return cmp.Or(c.config.MeteredAs, c.config.Name) }

// takeCPU returns what a container has used since the last call. The caller holds the meter's lock.
func (c *Container) takeCPU() time.Duration {
	used := max(c.cgroup.CPUTime()-c.sampledCPU, 0) // Its group may be gone.
	c.sampledCPU += used
	return used
}

// closing must be called before a container's control group is removed.
func (m *meter) closing(c *Container) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.unsampled == nil {
		m.unsampled = map[Sample]time.Duration{}
	}
	m.unsampled[Sample{Name: c.meteredName(), Tenant: c.config.Tenant}] += c.takeCPU()
}

// Sample describes every app that is running, or has closed since the last call.
func (rt *Runtime) Sample() (samples []Sample) {
	rt.mu.Lock()
	running := slices.Collect(maps.Keys(rt.containers))
	rt.mu.Unlock()
	for _, c := range running {
		rt.meter.mu.Lock()
		used := c.takeCPU()
		rt.meter.mu.Unlock()
		sample := Sample{Name: c.meteredName(), Tenant: c.config.Tenant, CPU: used}
		if !c.dozes.Load() {
			sample.MemoryBytes = c.cgroup.HeldBytes()
		}
		samples = append(samples, sample)
	}
	rt.meter.mu.Lock()
	defer rt.meter.mu.Unlock()
	for sample, used := range rt.meter.unsampled {
		sample.CPU = used
		samples = append(samples, sample)
	}
	rt.meter.unsampled = nil
	return samples
}
