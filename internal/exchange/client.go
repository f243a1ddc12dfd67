package exchange

import (
	"net/netip"
	"strings"
)

// Client names the sender for the purpose of fair shares: its address, or for IPv6
// its /64 network. The gateway puts that address first in X-Forwarded-For.
func (r *Request) Client() string {
	first, _, _ := strings.Cut(r.Header.Get("X-Forwarded-For"), ",")
	if !strings.Contains(first, ":") {
		return first
	}
	address, _ := netip.ParseAddr(first) // all that are malformed count as one client
	return netip.PrefixFrom(address, 64).Masked().String()
}
