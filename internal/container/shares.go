package container

import (
	"cmp"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/fair"
)

// Shares says how much of a machine tenants' containers may take. Those of no tenant are outside it.
// For memory and processes, a tenant with a container that may take more than Each gets that much.
type Shares struct {
	// Memory is in bytes. The kernel holds a tenant to Each. When all hold more than All, a container of the
	// one with the most is stopped. The kernel allows them Each more, which no one tenant can use up meanwhile.
	Memory fair.Share
	// Sockets is in bytes of the kernel's pool for their buffers. A container is stopped past either bound.
	Sockets fair.Share
	// Processes includes threads. The kernel refuses more.
	Processes fair.Share
	// Terminals is a count. A container is stopped past either bound.
	Terminals fair.Share
	// ScratchBytes is for all of their scratch directories. Past it, a container of the tenant with the most is stopped.
	ScratchBytes int64
}

// shareOf gives a tenant a quarter of something, and all of them half.
func shareOf(whole int64) fair.Share { return fair.Share{Each: whole / 4, All: whole / 2} }

var nodeGroup = sync.OnceValues(func() (cgroup.Group, error) { return cgroup.ForContainers(".") })

// NodeMemoryBytes returns the machine's memory, or the present limit of the caller's control group if that is less.
func NodeMemoryBytes() int64 {
	if own, err := nodeGroup(); err == nil {
		return min(MachineBytes(), own.MemoryLimit())
	}
	return MachineBytes()
}

// MachineShares returns the shares of a node that is started from the caller's control group.
func MachineShares() Shares {
	memoryBytes := NodeMemoryBytes()
	// From the second number of tcp_mem on, the kernel shrinks every socket's buffers. A network
	// namespace hides it, and by default it is a sixteenth of the memory.
	poolBytes := cmp.Or(sysctl("net/ipv4/tcp_mem", 1)*int64(os.Getpagesize()), MachineBytes()/16)
	const usualProcesses = 1 << 15
	processes := min(cmp.Or(sysctl("kernel/pid_max", 0), usualProcesses), cmp.Or(sysctl("kernel/threads-max", 0), usualProcesses))
	return Shares{
		Memory: shareOf(memoryBytes), Sockets: shareOf(poolBytes), Processes: shareOf(processes),
		Terminals: shareOf(sysctl("kernel/pty/max", 0) - sysctl("kernel/pty/reserve", 0)),
	}
}

// sysctl returns one of a setting's numbers, or zero if there is no such thing.
func sysctl(name string, index int) (n int64) {
	text, _ := os.ReadFile("/proc/sys/" + name)
	if fields := strings.Fields(string(text)); index < len(fields) {
		n, _ = strconv.ParseInt(fields[index], 10, 64)
	}
	return n
}

// spareBytes returns how much more memory the machine can give out before it is down to its last
// sixteenth. It is negative after that.
func spareBytes() int64 {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if info, err := proc.Meminfo(); err == nil && info.MemAvailableBytes != nil {
			return spareOf(info, MachineBytes())
		}
	}
	return MachineBytes()
}

// spareOf counts as spare what the kernel has taken for itself beyond a sixteenth. Nothing shows on
// whose behalf it did, so to stop the tenant with the most memory might only make room for the culprit.
func spareOf(info procfs.Meminfo, machineBytes int64) int64 {
	var kernelBytes int64
	for _, bytes := range []*uint64{info.SUnreclaimBytes, info.VmallocUsedBytes} {
		if bytes != nil {
			kernelBytes += int64(*bytes)
		}
	}
	return int64(*info.MemAvailableBytes) - machineBytes/16 + max(0, kernelBytes-machineBytes/16)
}
