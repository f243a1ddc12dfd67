package admin

import (
	"cmp"
	"context"
	"strings"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// namesPerService bounds the names that a tenant can hold by having used them.
const namesPerService = 10

// admit decides whether the caller may deploy a spec. It returns the spec as its
// tenant's terms confine it, and that tenant, which is empty for the operator's
// own service. Every spec that reaches the catalog must have come through here.
func (s *Server) admit(ctx context.Context, request Deployment) (spec.Spec, id.Tenant, error) {
	declared, err := request.parseSpec()
	if err != nil {
		return declared, "", err
	}
	caller := callerOf(ctx)
	owner := cmp.Or(request.Tenant, caller.Tenant)
	if !caller.is(owner) {
		return declared, "", errorf(Forbidden, "this token speaks only for %s", caller)
	}
	existing, err := s.Catalog.Fetch(ctx, declared.Name)
	if err != nil {
		return declared, "", err
	}
	if caller.Operator && existing.State != catalog.Deleted {
		owner = cmp.Or(owner, existing.Tenant)
	}
	if err := existing.CheckOwner(owner); err != nil || owner == "" {
		return declared, "", err
	}
	record, ok := s.Catalog.Tenant(owner)
	if !ok {
		return declared, "", unknownTenant(owner)
	}
	if declared, err = record.Confine(declared); err != nil {
		return declared, "", errorf(Forbidden, "%v", err)
	}
	return declared, owner, cmp.Or(s.checkDomains(owner, declared), s.checkCount(owner, declared.Name))
}

func (s *Server) checkDomains(owner id.Tenant, declared spec.Spec) error {
	if len(declared.Hosts) == 0 {
		return nil
	}
	for _, host := range declared.Hosts {
		// A deleted service holds no host, but its name is still its tenant's.
		if !strings.Contains(strings.TrimSuffix(host, "."+spec.CanonicalHost(s.Domain)), ".") {
			return errorf(Forbidden, "the host %q is of the kind that is kept for the names of services", host)
		}
	}
	for _, other := range s.Catalog.Tenants() {
		for _, host := range declared.Hosts {
			if other.Name != owner && other.Reserves(host) {
				return errorf(Forbidden, "the host %q is in a domain that is reserved for another tenant", host)
			}
		}
	}
	return nil
}

// checkCount returns an error if the tenant has no room for the named service.
// A deploy asks again once its record is announced, so that of two that race for
// the last place, at least one sees the other.
func (s *Server) checkCount(owner id.Tenant, name string) error {
	if owner == "" {
		return nil
	}
	record, ok := s.Catalog.Tenant(owner)
	if !ok {
		return unknownTenant(owner)
	}
	if existing, _ := s.Catalog.Service(name); existing.State == catalog.Ready {
		return nil
	}
	switch live, names := s.holdings(owner, name); {
	case live >= record.Services:
		return errorf(Forbidden, "%s may have %d services; delete one, or ask the operator for more", owner, record.Services)
	case names >= namesPerService*record.Services:
		return errorf(Forbidden, "%s has used %d names; use one of them again, or ask the operator for more services", owner, names)
	}
	return nil
}

// holdings counts a tenant's services, and the names that it has ever used.
func (s *Server) holdings(owner id.Tenant, except string) (live, names int) {
	for service := range s.Catalog.All() {
		if service.Tenant == owner && service.ID.Name != except {
			names++
			if service.State != catalog.Deleted {
				live++
			}
		}
	}
	return live, names
}
