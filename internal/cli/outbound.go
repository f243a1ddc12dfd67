//go:build linux

package cli

import (
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/container/outbound"
)

// addOutboundFlags lets an operator say what apps may reach from a node.
func addOutboundFlags(cmd *cobra.Command, rules *outbound.Rules) {
	// None by default, since every tenant's app with `outbound` could then reach those networks. Name one that holds a service which
	// apps need. No gain was measured, and no journal entry covers it: see docs/reference/security.md.
	cmd.Flags().Func("outbound-allow", "private `networks` that apps may reach, such as 10.9.0.0/24; the cluster's own addresses stay closed",
		appendEach(&rules.Allow, netip.ParsePrefix))
	// None by default, since `outbound` is meant to reach the internet, and the cluster's known addresses are closed anyway. Use it to
	// close the machines' other addresses, or more. No gain was measured, and no journal entry covers it:
	// see docs/reference/security.md.
	cmd.Flags().Func("outbound-deny", "`networks` that apps may not reach; 0.0.0.0/0 closes all", appendEach(&rules.Deny, netip.ParsePrefix))
	cmd.Flags().Func("outbound-dns", "the `addresses` that answer apps' DNS queries (default: this machine's resolvers)",
		appendEach(&rules.Resolvers, func(text string) (netip.AddrPort, error) { return netip.ParseAddrPort(withPort(text, "53")) }))
}

// appendEach reads a flag whose values are separated by commas, or repeated.
func appendEach[T any](into *[]T, parse func(string) (T, error)) func(string) error {
	return func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			value, err := parse(text)
			if err != nil {
				return err
			}
			*into = append(*into, value)
		}
		return nil
	}
}
