package overload

import "github.com/driftwell/driftwell/internal/threads"

// MachineUsage reads the kernel's counters. They are zero if it cannot.
func MachineUsage() Usage {
	spent := threads.ReadProcessors()
	return Usage{CPUBusy: spent.Busy, CPUIdle: spent.Idle, DiskWait: spent.DiskWait}
}
