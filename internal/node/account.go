package node

import (
	"fmt"
	"os"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/bootclock"
	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/control/balancer"
	"github.com/driftwell/driftwell/internal/machine"
	"github.com/driftwell/driftwell/internal/portable"
	"github.com/driftwell/driftwell/internal/threads"
)

// mostCPUs is the size of the kernel's usual mask of processors.
const mostCPUs = 1024

// measure is [balancer.Config.Read]. It leaves at zero whatever the kernel will not say.
func (n *node) measure() (r balancer.Reading) {
	r.CPU, r.MemoryBytes, r.ProcessBytes = threads.CPUTime(), container.NodeMemoryBytes(), ownMemoryBytes()
	r.OwnMemory = r.MemoryBytes < container.MachineBytes()
	// Machines that were cloned with their memory have the same boot ID.
	host, _ := os.Hostname()
	r.Machine = xxh3.HashString(fmt.Sprint(bootclock.ID(), machine.ID(), host)) | 1
	if info, err := os.Stat(n.Dir); err == nil {
		r.Disk = uint64(info.Sys().(*syscall.Stat_t).Dev) //nolint:unconvert // It is narrower on macOS.
	}
	mayUse, _ := portable.Affinity()
	for cpu := 0; mayUse != nil && cpu < mostCPUs; cpu++ {
		if mayUse(cpu) {
			r.CPUs = append(r.CPUs, make([]byte, cpu/8+1-len(r.CPUs))...)
			r.CPUs[cpu/8] |= 1 << (cpu % 8)
			r.Cores++
		}
	}
	// Under a quota, the other processors are not the node's to lose.
	if quota := float64(threads.Most()); quota < r.Cores {
		r.Cores = quota
	} else {
		r.Busy = threads.ReadProcessors().Busy
	}
	return r
}
