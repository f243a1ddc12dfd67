// Package targets decides, from the catalog's mirror, which port a connection is for and whether it may go there.
// It starts no goroutines.
package targets

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/tunnel"
)

var errNoPublicPort = errors.New("no port is exposed there")

// Records is a node's copy of the catalog. Its methods never block.
type Records interface {
	Service(name string) (catalog.Service, bool)
}

// Claims finds the ready service that has a host or a [spec.PortClaim].
type Claims interface {
	LookupShared(claim string) (*catalog.Service, error)
	Domain() string
}

// Named finds a port of one of a tenant's services, for that tenant.
func Named(records Records, tenant id.Tenant, service, port string) tunnel.Finder {
	return func() (tunnel.Target, error) {
		record, err := Owned(records, tenant, service)
		if err != nil {
			return tunnel.Target{}, err
		}
		var names []string
		for _, offered := range record.Spec.AllPorts() {
			if names = append(names, offered.Name); offered.Name == port {
				return targetOf(&record, offered), nil
			}
		}
		return tunnel.Target{}, fmt.Errorf("%s has no port named %.80q; it has %s", service, port, strings.Join(names, ", "))
	}
}

// Used finds the port that an app has connected to at NAME.internal, if its spec's uses allow that.
func Used(records Records, tenant id.Tenant, uses []spec.Use, service string, number int) tunnel.Finder {
	const usualHTTPPort = 80
	return func() (tunnel.Target, error) {
		record, err := Owned(records, tenant, service)
		if err != nil {
			return tunnel.Target{}, err
		}
		ports := record.Spec.AllPorts()
		i := slices.IndexFunc(ports, func(p spec.Port) bool { return p.Port == number })
		if i < 0 && number == usualHTTPPort && record.Spec.ServesHTTP() {
			i = 0
		}
		if i < 0 {
			return tunnel.Target{}, fmt.Errorf("the spec of %s has no port %d", service, number)
		}
		if use := (spec.Use{Service: service, Port: ports[i].Name}); !slices.Contains(uses, use) {
			return tunnel.Target{}, fmt.Errorf("add %s to `uses`", use)
		}
		target := targetOf(&record, ports[i])
		target.FromApp = true
		return target, nil
	}
}

// AtNumber finds the port that has `expose: tcp` with that public number.
func AtNumber(claims Claims, number int) tunnel.Finder {
	return func() (tunnel.Target, error) {
		record, err := claims.LookupShared(spec.PortClaim(number))
		if err != nil {
			return tunnel.Target{}, err
		}
		i := slices.IndexFunc(record.Spec.Ports, func(p spec.Port) bool { return p.Public == number })
		if i < 0 {
			return tunnel.Target{}, errNoPublicPort
		}
		return publicTargetOf(record, record.Spec.Ports[i]), nil
	}
}

// AtHost finds the port that has `expose: tls` under the name that a client has asked for. That is a service's own
// host, or one label longer.
func AtHost(claims Claims, host string) tunnel.Finder {
	host = spec.CanonicalHost(host)
	_, parent, _ := strings.Cut(host, ".")
	return func() (tunnel.Target, error) {
		record, err := claims.LookupShared(host)
		// The longer name is no claim, so a mirror that can deny no name never finds it.
		cannotDeny := errors.Is(err, catalog.ErrSealed) || errors.Is(err, catalog.ErrNotLoaded)
		doubt := err
		if cannotDeny || errors.Is(err, catalog.ErrUnknownService) {
			record, err = claims.LookupShared(parent)
		}
		port, found := record.Spec.PortAt(host, claims.Domain())
		switch {
		case err == nil && found:
			return publicTargetOf(record, port), nil
		case cannotDeny:
			return tunnel.Target{}, doubt
		}
		return tunnel.Target{}, cmp.Or(err, errNoPublicPort)
	}
}

// IsDenial reports whether an error of [AtHost] shows that the name has no such port. After any other it may have one.
func IsDenial(err error) bool {
	return errors.Is(err, errNoPublicPort) || errors.Is(err, catalog.ErrUnknownService)
}

// Owned returns a tenant's ready service. It says of another tenant's what it says of none.
// A name never passes to another tenant, so a stale record cannot mislead it.
func Owned(records Records, tenant id.Tenant, name string) (catalog.Service, error) {
	record, known := records.Service(name)
	if !known || record.Tenant != tenant || record.State == catalog.Deleted {
		return catalog.Service{}, fmt.Errorf("the tenant has no service named %s", name)
	}
	if record.Contested() || record.State != catalog.Ready {
		return catalog.Service{}, fmt.Errorf("%s is not ready; see `driftwell status %[1]s`", name)
	}
	return record, nil
}

func targetOf(record *catalog.Service, port spec.Port) tunnel.Target {
	return tunnel.Target{
		Service: record.ID, Tenant: record.Tenant, Port: port, Members: record.Members, Primary: record.Primary,
		ThroughGateway: port.Name == spec.HTTPPortName,
	}
}

func publicTargetOf(record *catalog.Service, port spec.Port) tunnel.Target {
	target := targetOf(record, port)
	target.Public, target.Sites = true, record.Spec.Sites
	return target
}
