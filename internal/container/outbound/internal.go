package outbound

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/driftwell/driftwell/internal/stream"
)

// internalNetwork has an address for each of a container's [Internal] hosts. No [Policy] lets any of them out.
var internalNetwork = netip.MustParsePrefix("192.0.0.64/26")

// Internal leads a container's connections for some hosts to the node itself, and never to a network.
type Internal struct {
	// Hosts has at most 64 names.
	Hosts []string
	// Carry is nil if the hosts lead nowhere.
	Carry Carrier
}

// Carrier serves a connection until that or ctx ends. If it fails, the app is told why.
type Carrier func(ctx context.Context, app stream.Conn, host string, port int) error

func internalAddress(i int) netip.Addr {
	address := internalNetwork.Addr().As4()
	address[3] += byte(i)
	return netip.AddrFrom4(address)
}

// HostsFile returns the lines of /etc/hosts by which an app finds the hosts.
func (in Internal) HostsFile() string {
	var lines []byte
	for i, host := range in.Hosts {
		lines = fmt.Appendf(lines, "%s\t%s\n", internalAddress(i), host)
	}
	return string(lines)
}

func (in Internal) hostAt(address netip.Addr) (host string, found bool) {
	for i, host := range in.Hosts {
		if internalAddress(i) == address {
			return host, in.Carry != nil
		}
	}
	return "", false
}

func (r *Relay) carryInternal(app *call, died func() bool, host string, port int) {
	if err := r.internal.Carry(r.ctx, r.appEnd(app, died, app.Reset), host, port); err != nil {
		r.refuse(app, fmt.Errorf("%s:%d: %w", host, port, err))
	}
}
