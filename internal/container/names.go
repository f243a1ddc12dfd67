package container

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/outbound"
)

// hostsFile gives c the names of all the containers in its network.
func (c *Container) hostsFile() string {
	hosts := "127.0.0.1\tlocalhost\n::1\tip6-localhost ip6-loopback\n"
	for _, each := range cmp.Or(c.app, c).all() {
		own := slices.Compact([]string{each.config.hostname(), asHostname(each.config.Name)})
		for _, name := range append(own, each.config.Aliases...) {
			hosts += each.addressOfNames(c) + "\t" + name + "\n"
		}
	}
	return hosts + c.config.Internal.HostsFile()
}

// addressOfNames returns what a container's names resolve to in a caller, and so where a call by name comes from.
// With aliases, which every converted Compose file has, that is eth0 for all, as under Docker.
func (c *Container) addressOfNames(caller *Container) string {
	all := cmp.Or(c.app, c).all()
	hasAliases := func(each *Container) bool { return len(each.config.Aliases) > 0 }
	switch {
	case c.config.NamedAtEth0, len(all) > 1 && slices.ContainsFunc(all, hasAliases):
		return outbound.Self.String()
	case c.config.NamedAtDetour && caller != c: // A server that listens at its own name stays on the loopback.
		return detour.String()
	}
	return "127.0.0.1"
}

// detour is an address that leads to 127.0.0.1. Connections to it come from eth0.
var detour = netip.MustParseAddr("172.30.255.252")

// setUpDetour makes that so in the calling thread's network, if any container's name needs it.
func (c *Container) setUpDetour() error {
	if !slices.ContainsFunc(c.all(), func(each *Container) bool { return each.config.NamedAtDetour }) {
		return nil
	}
	const loopback = 1
	err := netlink.RouteReplace(&netlink.Route{
		LinkIndex: loopback, Dst: netlink.NewIPNet(detour.AsSlice()), Src: outbound.Self.AsSlice(),
		Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST,
	})
	if err != nil {
		return fmt.Errorf("add a route: %w", err)
	}
	if err := addDetourRules(); err != nil { // The route alone reaches every TCP server that listens on all addresses.
		c.runtime.logger.Warn("calls by name will miss servers that listen only on the loopback; "+
			"the kernel needs nf_tables and nft_nat", "service", c.config.Name, "error", err)
	}
	return nil
}

func addDetourRules() error {
	tables := new(nftables.Conn)
	table := tables.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "driftwell-names"})
	loopback := []byte{127, 0, 0, 1}
	// rewrite makes one address of the packets that go to a destination, and match, the loopback's.
	rewrite := func(name string, hook *nftables.ChainHook, which expr.NATType, destination []byte, match ...expr.Any) {
		const destinationOffset = 16 // in an IPv4 header
		chain := tables.AddChain(&nftables.Chain{
			Table: table, Name: name, Type: nftables.ChainTypeNAT, Hooknum: hook,
			Priority: nftables.ChainPriorityRef(*nftables.ChainPriorityNATDest - 1), // before the outbound relay's
		})
		tables.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: append(match,
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: destinationOffset, Len: 4},
			&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: destination},
			&expr.Immediate{Register: 1, Data: loopback},
			&expr.NAT{Type: which, Family: unix.NFPROTO_IPV4, RegAddrMin: 1},
		)})
	}
	rewrite("detour", nftables.ChainHookOutput, expr.NATTypeDestNAT, detour.AsSlice())
	// A UDP server that listens on all addresses would reply to eth0 from eth0, and its client would drop that.
	rewrite("datagrams", nftables.ChainHookPostrouting, expr.NATTypeSourceNAT, loopback,
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{unix.IPPROTO_UDP}})
	return tables.Flush()
}
