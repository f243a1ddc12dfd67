// Package targets decides, from the catalog's mirror, which port a connection is for and whether it may go there.
// It starts no goroutines.
package targets

import (
	"fmt"
	"strings"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/tunnel"
)

// Mirror is a node's copy of the catalog. Its methods never block.
type Mirror interface {
	Service(name string) (catalog.Service, bool)
}

// Named finds a port of one of a tenant's services, for that tenant.
func Named(mirror Mirror, tenant id.Tenant, service, port string) tunnel.Finder {
	return func() (tunnel.Target, error) {
		record, err := owned(mirror, tenant, service)
		if err != nil {
			return tunnel.Target{}, err
		}
		var names []string
		for _, offered := range record.Spec.Ports {
			if names = append(names, offered.Name); offered.Name == port {
				return targetOf(&record, offered), nil
			}
		}
		return tunnel.Target{}, fmt.Errorf("%s has no port named %.80q; it has %s", service, port, strings.Join(names, ", "))
	}
}

// owned says of another tenant's service what it says of none.
func owned(mirror Mirror, tenant id.Tenant, name string) (catalog.Service, error) {
	record, known := mirror.Service(name)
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
	}
}
