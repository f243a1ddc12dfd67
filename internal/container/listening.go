package container

import (
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
)

// tcpListening is the state of a listening socket in the kernel's tables.
const tcpListening = 0x0A

// ListeningPorts returns the TCP ports on which the container accepts connections, in order. Its sidecars' are left out.
func (c *Container) ListeningPorts() (ports []int, err error) {
	owns, err := c.ownedSockets()
	if err != nil {
		return nil, err
	}
	err = inNetwork(c.network, func() error {
		proc, err := procfs.NewFS("/proc/thread-self")
		if err != nil {
			return err
		}
		four, err := proc.NetTCP()
		six, _ := proc.NetTCP6() // a kernel may lack IPv6
		for _, socket := range append(four, six...) {
			if socket.St == tcpListening && owns(socket.Inode) {
				ports = append(ports, int(socket.LocalPort))
			}
		}
		return err
	})
	slices.Sort(ports)
	return slices.Compact(ports), err
}

// ownedSockets returns a test of whether a socket in the container's network is open in one of its own processes.
func (c *Container) ownedSockets() (owns func(inode uint64) bool, err error) {
	if len(c.sidecars) == 0 {
		return func(uint64) bool { return true }, nil
	}
	pids, err := c.runtime.cgroup.Child(c.ownGroup).Pids()
	open := map[string]bool{}
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			targets, _ := process.FileDescriptorTargets() // it may have just ended
			for _, target := range targets {
				open[target] = true
			}
		}
	}
	return func(inode uint64) bool { return open[fmt.Sprintf("socket:[%d]", inode)] }, err
}
