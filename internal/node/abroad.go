package node

// A node outside a spec's `sites` does not end the service's TLS. It passes each connection to a node within them.

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/tunnel"
)

var errNoHTTPS = errors.New("it does not serve HTTPS yet")

// passesOn reports whether this node leaves the TLS connections for a host to other nodes.
// If none of those has a port for HTTPS, it is for this node to serve them.
func (n *node) passesOn(host string) bool {
	sites := n.directory().sitesOf(host)
	isAbroad := len(sites) > 0 && !slices.Contains(sites, n.Site)
	return isAbroad && len(n.gatewaysFor(host)) > 0
}

// gatewaysFor returns the nodes that may end the TLS connections for a host.
func (n *node) gatewaysFor(host string) (nodes []id.Node) {
	sites := n.directory().sitesOf(host)
	for _, node := range n.catalog.Nodes() {
		isAllowed := len(sites) == 0 || slices.Contains(sites, node.Site)
		if isAllowed && node.HTTPSPort != 0 {
			nodes = append(nodes, node.Name)
		}
	}
	return nodes
}

func (n *node) passOn(ctx context.Context, conn stream.Conn, host string, client netip.AddrPort) {
	owner, _ := n.ownerOfHost(host) // It only says whose share of memory is used.
	passage := tunnel.Passage{Host: host, Client: client}
	err := n.tunnels.PassOn(ctx, conn, owner, passage, func() []id.Node { return n.gatewaysFor(host) })
	if err != nil {
		n.Logger.Debug("a connection was reset", "error", err)
	}
}

// admit never passes a connection on again, so records that disagree cannot make a loop.
func (n *node) admit(passage tunnel.Passage) (stream.Conn, error) {
	diverter := n.front.diverter.Load()
	switch {
	case diverter == nil:
		return nil, errNoHTTPS
	case n.passesOn(passage.Host):
		return nil, fmt.Errorf("%s may not be at %s", passage.Host, n.Site)
	}
	return diverter.Admit(passage.Client)
}
