package rig

import (
	"bufio"
	"strings"
)

// Proxy runs `driftwell proxy` for one of a service's ports until the test ends, and returns its address.
func (c *Cluster) Proxy(service, port string) string {
	c.T.Helper()
	cmd := c.Command(c.T.Context(), "proxy", service, port, "--listen", "127.0.0.1:0")
	cmd.Stderr = c.T.Output()
	out, err := cmd.StdoutPipe()
	c.Must(err)
	c.Must(cmd.Start())
	c.T.Cleanup(func() { _ = cmd.Wait() }) // The end of the test's context has killed it.
	address, err := bufio.NewReader(out).ReadString('\n')
	c.Must(err)
	return strings.TrimSpace(address)
}
