package telemetry

import (
	"github.com/prometheus/procfs"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/control/placement"
)

// freeOfMachine leaves at zero whatever the kernel will not say.
// It heeds a limit on the memory of the node's own control group.
func freeOfMachine() (free placement.Resources) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return free
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
		free.MemoryBytes = int64(*memory.MemAvailableBytes)
		if own, err := cgroup.ForContainers("."); err == nil {
			free.MemoryBytes = min(free.MemoryBytes, max(1, own.AvailableBytes()))
		}
	}
	return free
}
