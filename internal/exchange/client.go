package exchange

import (
	"net/netip"
	"strings"
)

// Client names the sender for the purpose of fair shares, as [ClientAt] does. The
// gateway puts its address first in X-Forwarded-For.
func (r *Request) Client() string {
	var first string
	if lines := r.Header["X-Forwarded-For"]; len(lines) > 0 {
		first, _, _ = strings.Cut(lines[0], ",")
	}
	return ClientAt(first)
}

// ClientAt names who is at an address, with or without a port: that address, or for
// IPv6 its /48 network, since anybody can get a whole one. In a private network, which is
// a single /48, it is the /64. All that are malformed count as one client.
func ClientAt(address string) string {
	if !strings.Contains(address, ":") {
		return address
	}
	ip := ParseAddress(address)
	if ip.Is4() {
		return ip.String()
	}
	bits := 48
	if ip.IsPrivate() {
		bits = 64
	}
	return netip.PrefixFrom(ip, bits).Masked().String()
}

// InnerAddress is where the requests of a tenant's own services and tunnels seem to come from.
// RFC 7335 keeps it for what never leaves a host.
var InnerAddress = netip.MustParseAddr("192.0.0.3")

// IsPrivateClient reports whether a client that [ClientAt] has named is on this machine or a private network, or
// within the cluster. Such an address is likely to stand for many.
func IsPrivateClient(client string) bool {
	text, _, _ := strings.Cut(client, "/")
	ip := ParseAddress(text)
	isLocal := ip.IsLoopback() || ip.IsUnspecified() // The second is the network of ::1.
	return isLocal || ip.IsPrivate() || ip == InnerAddress
}

// ParseAddress reads an IP address, with or without a port. If that is malformed it
// returns the zero address, which no network contains.
func ParseAddress(text string) netip.Addr {
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return withPort.Addr().Unmap().WithZone("")
	}
	address, _ := netip.ParseAddr(text)
	return address.Unmap().WithZone("")
}
