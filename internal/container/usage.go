package container

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what an app and its sidecars have used since they started.
type Usage struct {
	CPU time.Duration
	// OutboundBytes counts both directions of their connections to the outside network.
	OutboundBytes int64
}

// Usage may be called once [Container.Run] has returned.
func (c *Container) Usage() Usage {
	used := Usage{CPU: c.cgroup.CPUTime()}
	if c.relay != nil {
		used.OutboundBytes = c.relay.CarriedBytes()
	}
	return used
}

// Program is a process that has executed one.
type Program struct {
	Pid, Parent int
	// Name is the kernel's short one.
	Name string
}

// HasUnfinishedJob reports whether any sidecar that is meant to exit has yet to.
func (c *Container) HasUnfinishedJob() bool {
	return slices.ContainsFunc(c.sidecars, func(s *Container) bool { return s.role.Job && !s.succeeded.Load() })
}

// Programs lists the processes of the app and its sidecars that have executed a program.
// That leaves out the workers that a server makes by forking itself.
func (c *Container) Programs() (programs []Program) {
	const onlyForked = 0x40 // the kernel's PF_FORKNOEXEC
	pids, _ := c.Pids()     // there are none if the group is gone
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			if stat, err := process.Stat(); err == nil && stat.Flags&onlyForked == 0 {
				programs = append(programs, Program{pid, stat.PPID, stat.Comm})
			}
		}
	}
	return programs
}
