package node

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/gateway/geodns"
	"github.com/driftwell/driftwell/internal/id"
)

// errCutOff keeps a node from denying a service that was deployed without it.
var errCutOff = errors.New("this node is cut off from the catalog or from its peers, so its list of services may be out of date")

// directory is the catalog's mirror as a [gateway.Directory].
type directory struct {
	mirror *catalog.Catalog
	self   id.Node
	alive  func(id.Node) bool
}

func (n *node) directory() directory {
	return directory{n.catalog, n.name, n.peers.Alive}
}

func (d directory) Lookup(host string) (gateway.Service, error)    { return d.lookup(host, true) }
func (d directory) LookupAny(host string) (gateway.Service, error) { return d.lookup(host, false) }

func (d directory) lookup(host string, forPublic bool) (gateway.Service, error) {
	record, err := d.mirror.LookupShared(host)
	if isHidden := forPublic && record.Spec.Private; isHidden || err == nil && !record.Spec.ServesHTTP() {
		record, err = &catalog.Service{}, catalog.ErrUnknownService
	}
	if errors.Is(err, catalog.ErrUnknownService) {
		err = gateway.ErrUnknownService
		if !d.mirror.Current() || d.alone() {
			err = errCutOff
		}
	}
	return d.describe(record), err
}

func (d directory) describe(record *catalog.Service) gateway.Service {
	svc := gateway.Service{
		ID: record.ID, Tenant: record.Tenant, Release: record.Release, Spec: &record.Spec, Router: record.Router, TokenKey: record.TokenKey,
		SourceKeys: record.RestoredFrom.TokenKeys, KeylessSources: record.RestoredFrom.Keyless(), Predecessors: record.Predecessors(),
		Members: record.Members, Primary: record.Primary, PartedAt: record.RestoredFrom.PartedAt,
		DeployedAs: record.DeployedAs,
	}
	if id.IsInstance(record.ID.Name) {
		svc.DeployedAs = record.Parent
	}
	if before := record.RestoredFrom.UnlistedBefore; before != 0 {
		// A service that runs here may pass its keys on, and those must run, unless it could be the source itself.
		areLost := record.RestoredFrom.AreLost()
		svc.MayPrecede = func(incarnation id.Incarnation) bool {
			return incarnation < before && (areLost || !d.mirror.InUse(incarnation))
		}
	}
	return svc
}

// lookUpAfresh is for a host that [directory.Lookup] does not know. The mirror may have only just been cut off.
func (d directory) lookUpAfresh(ctx context.Context, host string) (gateway.Service, error) {
	failure := d.mirror.CatchUp(ctx)
	svc, err := d.Lookup(host)
	if failure != nil && errors.Is(err, gateway.ErrUnknownService) {
		err = errCutOff
	}
	return svc, err
}

// alone reports whether there are other nodes, and none of them answers.
func (d directory) alone() bool {
	nodes := d.mirror.Nodes()
	return len(nodes) > 1 && !slices.ContainsFunc(nodes, func(n catalog.Node) bool { return n.Name != d.self && d.alive(n.Name) })
}

func (d directory) Sites() map[id.Node]id.Site {
	if !d.mirror.Loaded() {
		return nil
	}
	sites := make(map[id.Node]id.Site)
	for _, node := range d.mirror.Nodes() {
		sites[node.Name] = node.Site
	}
	return sites
}

func (d directory) Draining() bool {
	self, _ := d.mirror.Node(d.self)
	return self.Draining || d.mirror.Revoked(d.self)
}

// resolve is [directory.Lookup] for DNS. A service that is being deployed exists,
// or resolvers would deny it for a while after the deploy returned.
func (d directory) resolve(host string) error {
	_, err := d.Lookup(host)
	if errors.Is(err, gateway.ErrUnknownService) && !d.hasPublicPort(host) {
		_, err = d.lookUpAfresh(context.Background(), host)
	}
	switch {
	case d.hasPublicPort(host):
		return nil
	case errors.Is(err, gateway.ErrUnknownService):
		if slices.ContainsFunc(d.mirror.HostsBelow(host), d.mayBePublic) {
			return geodns.ErrOnlyHostsBelow
		}
		return geodns.ErrUnknownService
	case errors.Is(err, catalog.ErrCreating), errors.Is(err, catalog.ErrContested):
		return nil
	default:
		return err
	}
}

// sitesOf returns the sites to which the service of a host is confined.
func (d directory) sitesOf(host string) []id.Site {
	target, err := d.tlsPortAt(host)()
	if err == nil {
		return target.Sites
	}
	return d.mirror.SitesOf(host)
}

// mayBePublic reports whether DNS would not deny a claimed host.
func (d directory) mayBePublic(host string) bool {
	_, err := d.Lookup(host)
	return !errors.Is(err, gateway.ErrUnknownService) || d.hasPublicPort(host)
}

func (d directory) gateways() (nodes []geodns.Node) {
	for _, n := range d.mirror.Nodes() {
		nodes = append(nodes, geodns.Node{
			Name: n.Name, Site: n.Site, Point: geodns.Point(n.Location), NameServer: n.NameServer, HealthURL: "http://" + n.Gateway + gateway.HealthPath,
			IPs: slices.DeleteFunc([]netip.Addr{n.PublicIPv4, n.PublicIPv6}, func(ip netip.Addr) bool { return !ip.IsValid() }),
		})
	}
	return nodes
}

// clusterAddresses lists all that no app may connect to.
func (n *node) clusterAddresses() []string {
	addresses := slices.Clone(n.Catalog)
	for _, node := range n.catalog.Nodes() {
		addresses = append(addresses, node.Addr, node.Admin, node.Gateway)
		if node.PublicIPv4.IsValid() {
			addresses = append(addresses, node.PublicIPv4.String())
		}
	}
	return addresses
}
