package overload

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// MachineUsage reads the kernel's counters. They are zero if it cannot.
func MachineUsage() (u Usage) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return u
	}
	var allowed unix.CPUSet
	if stat, err := proc.Stat(); err == nil && unix.SchedGetaffinity(unix.Getpid(), &allowed) == nil {
		for number, cpu := range stat.CPU {
			if allowed.IsSet(int(number)) {
				u.CPUBusy += seconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal)
				u.CPUIdle += seconds(cpu.Idle + cpu.Iowait)
				u.DiskWait += seconds(cpu.Iowait)
			}
		}
	}
	return u
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
