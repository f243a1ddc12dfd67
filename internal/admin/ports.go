package admin

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/tunnel/exposed"
	"github.com/driftwell/driftwell/internal/tunnel/targets"
)

// exposure decides which public ports a service may have, and tells its tenant how its ports are reached.
type exposure struct{ *Config }

// check returns an error if a spec claims a number that is not its owner's to claim.
func (e exposure) check(owner id.Tenant, declared spec.Spec) error {
	for _, number := range declared.PublicNumbers() {
		hasIt := func(address string) bool { return strings.HasSuffix(address, ":"+strconv.Itoa(number)) }
		usesIt := func(n catalog.Node) bool {
			return n.HTTPSPort == number || slices.ContainsFunc([]string{n.Addr, n.Admin, n.Gateway}, hasIt)
		}
		if owner != "" && !e.TenantsPorts.Contains(number) {
			return errorf(Forbidden, "the public port %d is not among %s, which tenants may have here; "+
				"give the port one of those, as in `public: %d`", number, e.TenantsPorts, e.TenantsPorts.First)
		} else if slices.ContainsFunc(e.Catalog.Nodes(), usesIt) {
			return errorf(Conflict, "the cluster's nodes use port %d themselves; give the port another `public` number", number)
		}
	}
	return nil
}

// describe says where clients connect to each of a service's ports.
func (e exposure) describe(service *catalog.Service) (ports []status.Port) {
	for _, port := range service.Spec.Ports {
		described := status.Port{Name: port.Name, Port: port.Port, Expose: spec.ExposePrivate, Hold: port.Hold}
		if !service.Spec.Private {
			described.Expose, described.Addresses = port.Expose, e.addresses(service, port)
		}
		ports = append(ports, described)
	}
	return ports
}

// addresses begins with that at the primary's node, if the nodes differ.
func (e exposure) addresses(service *catalog.Service, port spec.Port) (addresses []string) {
	primary, _ := e.Catalog.Node(service.Primary)
	domain := spec.CanonicalHost(e.Domain)
	for _, node := range append([]catalog.Node{primary}, e.Catalog.Nodes()...) {
		host, number := service.ID.Name+"."+domain, port.Public
		if port.Expose == spec.ExposeTLS {
			host, number = service.Spec.HostOf(port, domain), node.HTTPSPort
		} else if node.PortsIP.IsValid() {
			host = node.PortsIP.String()
		}
		address := net.JoinHostPort(host, strconv.Itoa(number))
		if exists := node.Name != "" && number != 0; exists && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// warnings says which of a service's ports and uses lead nowhere.
// By its return, each node that has answered is listening if it can.
func (e exposure) warnings(ctx context.Context, service *catalog.Service) (warnings []string) {
	for _, use := range service.Spec.Uses {
		if _, err := targets.Named(e.Catalog, service.Tenant, use.Service, use.Port)(); err != nil {
			warnings = append(warnings, fmt.Sprintf("`uses: %s` leads nowhere for now: %v.", use, err))
		}
	}
	for _, port := range e.describe(service) {
		if port.Expose == spec.ExposeTLS && len(port.Addresses) == 0 {
			warnings = append(warnings, fmt.Sprintf("The port %s has `expose: tls`, but no node runs with --https. "+
				"Use `expose: tcp` or `driftwell proxy`, or ask the operator.", port.Name))
		}
	}
	if len(service.Spec.PublicNumbers()) == 0 {
		return warnings
	}
	ctx, cancel := context.WithTimeout(ctx, status.Timeout)
	defer cancel()
	nodes := catalog.Names(e.Catalog.Nodes())
	for _, at := range peer.CallAll[[]string](ctx, e.Peers, nodes, exposed.Method, service.ID.Name) {
		for _, problem := range at.Value {
			warnings = append(warnings, fmt.Sprintf("At %s, %s. Free it, or choose another `public` number.", at.Node, problem))
		}
	}
	return warnings
}
