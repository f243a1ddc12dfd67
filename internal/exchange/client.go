package exchange

import (
	"net/netip"
	"strings"
)

// Client names the sender for the purpose of fair shares, as [ClientAt] does. The
// gateway puts its address first in X-Forwarded-For.
func (r *Request) Client() string {
	first, _, _ := strings.Cut(r.Header.Get("X-Forwarded-For"), ",")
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

// IsPrivateClient reports whether a client that [ClientAt] has named is on this machine or a private network.
func IsPrivateClient(client string) bool {
	text, _, _ := strings.Cut(client, "/")
	ip := ParseAddress(text)
	return ip.IsPrivate() || ip.IsLoopback() || ip.IsUnspecified() // The last is the network of ::1.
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
