package threads

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/driftwell/driftwell/internal/portable"
)

// Processors is how the processors that this process may use have spent their time, added up.
type Processors struct {
	// Busy includes what a host has withheld. DiskWait is the part of Idle for which a task was waiting for a disk.
	Busy, Idle, DiskWait time.Duration
	// Stolen is the part of Busy that a host has withheld.
	Stolen time.Duration
}

// SharesSince returns Busy and Stolen as shares of the time since an earlier reading.
func (u Processors) SharesSince(before Processors) (busy, stolen float64) {
	all := u.Busy + u.Idle - before.Busy - before.Idle
	if all <= 0 {
		return 0, 0
	}
	share := func(part time.Duration) float64 { return min(max(float64(part)/float64(all), 0), 1) }
	return share(u.Busy - before.Busy), share(u.Stolen - before.Stolen)
}

// ReadProcessors reads the kernel's counters. They are zero if it cannot.
func ReadProcessors() (u Processors) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return u
	}
	mayUse, unknown := portable.Affinity()
	if stat, err := proc.Stat(); err == nil && unknown == nil {
		for number, cpu := range stat.CPU {
			if mayUse(int(number)) {
				u.Busy += seconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal)
				u.Idle += seconds(cpu.Idle + cpu.Iowait)
				u.Stolen += seconds(cpu.Steal)
				u.DiskWait += seconds(cpu.Iowait)
			}
		}
	}
	return u
}

// SpareMeter measures how many processors are idle. It is not safe for concurrent use.
type SpareMeter struct {
	read  time.Time
	idle  time.Duration
	spare int
}

// Processors returns how many were idle since an earlier call. With no recent call it cannot tell, and returns zero.
func (m *SpareMeter) Processors() int {
	const shortest, longest = 100 * time.Millisecond, time.Second // The kernel counts in hundredths of a second.
	if passed := time.Since(m.read); passed >= shortest {
		idle := ReadProcessors().Idle
		m.spare = max(0, int((idle-m.idle)/passed))
		if passed > longest {
			m.spare = 0
		}
		m.read, m.idle = time.Now(), idle
	}
	return m.spare
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
