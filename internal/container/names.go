package container

import (
	"cmp"
	"slices"

	"github.com/driftwell/driftwell/internal/container/outbound"
)

// hostsFile gives c the names of all the containers in its network.
func (c *Container) hostsFile() string {
	hosts := "127.0.0.1\tlocalhost\n::1\tip6-localhost ip6-loopback\n"
	for _, each := range cmp.Or(c.app, c).all() {
		for _, name := range append([]string{each.config.hostname()}, each.config.Aliases...) {
			hosts += each.addressOfNames() + "\t" + name + "\n"
		}
	}
	return hosts + c.config.Internal.HostsFile()
}

// addressOfNames returns what a container's names resolve to, and so where a call by name comes from.
// With aliases, which every converted Compose file has, that is eth0 for all, as under Docker.
func (c *Container) addressOfNames() string {
	all := cmp.Or(c.app, c).all()
	hasAliases := func(each *Container) bool { return len(each.config.Aliases) > 0 }
	if c.config.NamedAtEth0 || len(all) > 1 && slices.ContainsFunc(all, hasAliases) {
		return outbound.Self.String()
	}
	return "127.0.0.1"
}
