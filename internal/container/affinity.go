package container

import (
	"errors"
	"os"

	"github.com/opencontainers/runc/libcontainer"
	"github.com/opencontainers/runc/libcontainer/configs"
	"github.com/opencontainers/runtime-spec/specs-go"

	"github.com/driftwell/driftwell/internal/container/cgroup"
)

// A node's containers keep to the CPUs that it was started on. Usually a cpuset around them all sees to that. On a
// machine that gives the node no cpuset, each process is pinned as it starts, and its own requests do nothing.

// startOnNodesCPUs has libcontainer start a process.
func (c *Container) startOnNodesCPUs(process *libcontainer.Process) error {
	if !c.runtime.pinsProcesses || !cgroup.KeepsAffinity() {
		return c.inner.Start(process)
	}
	cpus, _ := cgroup.Affinity()
	process.CPUAffinity = &configs.CPUAffinity{Initial: &cpus, Final: &cpus}
	if err := c.inner.Start(process); err != nil || !process.Init {
		return err
	}
	// Libcontainer ignores that field for a first process, which however runs nothing of the image yet.
	pid, _ := process.Pid() // it fails only for a process that was never started
	if err := cgroup.PassAffinity(pid); err != nil {
		killed := process.Signal(os.Kill)
		_, _ = process.Wait() // which reports only the kill
		return errors.Join(err, killed)
	}
	return nil
}

// keepingAffinity adds to a filter what keeps pinned processes where they are.
func (rt *Runtime) keepingAffinity(filter *specs.LinuxSeccomp) *specs.LinuxSeccomp {
	if filter != nil && rt.pinsProcesses {
		filter.Syscalls = append(filter.Syscalls, returning(0, []string{"sched_setaffinity"}))
	}
	return filter
}
