package container

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
)

// tcpListening is the state of a listening socket in the kernel's tables.
const tcpListening = "0A"

// ListeningPorts returns the TCP ports on which the container accepts connections, in order.
func (c *Container) ListeningPorts() (ports []int, err error) {
	err = inNetwork(c.network, func() error {
		for _, table := range []string{"tcp", "tcp6"} {
			text, err := os.ReadFile("/proc/thread-self/net/" + table)
			if err != nil && !errors.Is(err, fs.ErrNotExist) { // a kernel may lack IPv6
				return err
			}
			ports = append(ports, parseListening(string(text))...)
		}
		return nil
	})
	slices.Sort(ports)
	return slices.Compact(ports), err
}

// parseListening reads lines that begin with a number, a local and a remote address, and a state.
func parseListening(table string) (ports []int) {
	for line := range strings.Lines(table) {
		if fields := strings.Fields(line); len(fields) > 3 && fields[3] == tcpListening {
			_, hex, _ := strings.Cut(fields[1], ":")
			if port, err := strconv.ParseUint(hex, 16, 16); err == nil {
				ports = append(ports, int(port))
			}
		}
	}
	return ports
}
