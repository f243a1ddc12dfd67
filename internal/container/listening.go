package container

import (
	"slices"

	"github.com/prometheus/procfs"
)

// tcpListening is the state of a listening socket in the kernel's tables.
const tcpListening = 0x0A

// ListeningPorts returns the TCP ports on which the container accepts connections, in order.
func (c *Container) ListeningPorts() (ports []int, err error) {
	err = inNetwork(c.network, func() error {
		proc, err := procfs.NewFS("/proc/thread-self")
		if err != nil {
			return err
		}
		four, err := proc.NetTCP()
		six, _ := proc.NetTCP6() // a kernel may lack IPv6
		for _, socket := range append(four, six...) {
			if socket.St == tcpListening {
				ports = append(ports, int(socket.LocalPort))
			}
		}
		return err
	})
	slices.Sort(ports)
	return slices.Compact(ports), err
}
