package telemetry

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/threads"
)

// idleWindow is the least time over which idle processors are averaged.
const idleWindow = 5 * time.Second

// idleMeter measures how many of a node's processors are idle. Time that a host withholds is not idle,
// which the load average would not show. The zero value begins at the machine's boot.
type idleMeter struct {
	mu   sync.Mutex
	last threads.Processors
	cpus float64
}

// update returns a whole number, so that noise does not set apart nodes that are alike.
func (m *idleMeter) update(now threads.Processors) (cpus float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	idle, busy, count := now.Idle-m.last.Idle, now.Busy-m.last.Busy, runtime.NumCPU()
	if idle+busy >= time.Duration(count)*idleWindow {
		m.last, m.cpus = now, math.Round(float64(count)*float64(idle)/float64(idle+busy))
	}
	return m.cpus
}
