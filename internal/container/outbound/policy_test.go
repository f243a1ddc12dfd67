package outbound

import (
	"net/netip"
	"testing"
)

func TestOnlyTheOutsideCanBeReached(t *testing.T) {
	cluster := func() []string { return []string{"198.51.100.1:7400", "https://198.51.100.2:2379", "10.9.0.3", ""} }
	usual := &Policy{Cluster: cluster}
	opened := &Policy{Cluster: cluster, Rules: Rules{Allow: prefixes("0.0.0.0/0"), Deny: prefixes("203.0.113.128/25")}}
	for text, want := range map[string][2]bool{
		"203.0.113.7": {true, true}, "203.0.113.200": {true, false},
		"10.9.0.4": {false, true}, "172.31.0.1": {false, true}, "192.168.1.1": {false, true}, "100.64.0.1": {false, true},
		// No rule opens the cluster, the machine, or a cloud's keys.
		"198.51.100.1": {}, "198.51.100.2": {}, "10.9.0.3": {}, "::ffff:198.51.100.1": {},
		"127.0.0.1": {}, "0.0.0.0": {}, "::1": {}, "2001:db8::1": {}, "224.0.0.1": {}, "255.255.255.255": {},
		"169.254.169.254": {}, "168.63.129.16": {}, "100.100.100.200": {}, "192.0.0.192": {},
	} {
		addr := netip.MustParseAddr(text)
		if got := [2]bool{usual.Check(addr) == nil, opened.Check(addr) == nil}; got != want {
			t.Errorf("%s: allowed by default and by the rules: %v", text, got)
		}
	}
}
