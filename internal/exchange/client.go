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
// IPv6 its /64 network. All that are malformed count as one client.
func ClientAt(address string) string {
	if !strings.Contains(address, ":") {
		return address
	}
	ip, err := netip.ParseAddr(address)
	if err != nil {
		withPort, _ := netip.ParseAddrPort(address)
		ip = withPort.Addr()
	}
	if ip = ip.Unmap(); ip.Is4() {
		return ip.String()
	}
	return netip.PrefixFrom(ip, 64).Masked().String()
}
