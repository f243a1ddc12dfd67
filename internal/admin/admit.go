package admin

import (
	"cmp"
	"context"
	"regexp"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// namesPerService bounds the names that a tenant can hold by having used them.
const namesPerService = 10

// maxVacancies is twice the most hosts that a spec can have.
const maxVacancies = 100

var digestPattern = regexp.MustCompile(`^sha256:[0-9a-f]{64}$`)

// admit decides whether the caller may deploy a spec. It returns the spec as its
// tenant's terms confine it, and that tenant, which is empty for the operator's
// own service. Every spec that reaches the catalog must have come through here.
func (s *Server) admit(ctx context.Context, request Deployment) (spec.Spec, id.Tenant, error) {
	return s.admitGiven(ctx, request, s.Catalog.FetchOnceOpen)
}

// lookUp returns the record under a name, as [catalog.Catalog.Fetch] does.
type lookUp func(ctx context.Context, name string) (catalog.Service, error)

// presumeUnused is a [lookUp] that takes the mirror's word that a name has never been used.
// It is for a caller that has the catalog confirm that before anything rests on it.
func (s *Server) presumeUnused(ctx context.Context, name string) (catalog.Service, error) {
	if s.seemsUnused(name) {
		return catalog.Service{ID: id.Service{Name: name}, State: catalog.Deleted}, nil
	}
	return s.Catalog.FetchOnceOpen(ctx, name)
}

func (s *Server) seemsUnused(name string) bool {
	_, known := s.Catalog.Service(name)
	return !known && s.Catalog.Current()
}

func (s *Server) admitGiven(ctx context.Context, request Deployment, lookUp lookUp) (spec.Spec, id.Tenant, error) {
	declared, err := request.parseSpec()
	if err != nil {
		return declared, "", err
	}
	declared = declared.WithNamesAtEth0().WithLayers()
	if request.ImageDigest != "" && !digestPattern.MatchString(request.ImageDigest) { // a plan needs none
		return declared, "", errorf(Invalid, "the image's digest must be sha256: and 64 hexadecimal digits")
	}
	if err := s.checkHome(declared); err != nil {
		return declared, "", err
	}
	if request.Restore && len(request.Sources.Incarnations) == 0 {
		return declared, "", errorf(Invalid, "this driftwell command is too old to say which service the backup is of, so a retried write could run twice; restore with the cluster's version")
	}
	if err := catalog.CheckFits(declared); err != nil {
		return declared, "", errorf(Invalid, "%v", err)
	}
	caller := callerOf(ctx)
	owner := cmp.Or(request.Tenant, caller.Tenant)
	if !caller.is(owner) {
		return declared, "", errorf(Forbidden, "this token speaks only for %s", caller)
	}
	existing, err := lookUp(ctx, declared.Name)
	if err != nil {
		return declared, "", err
	}
	if caller.Operator && existing.State != catalog.Deleted {
		owner = cmp.Or(owner, existing.Tenant)
	}
	if err := existing.CheckOwner(owner); err != nil {
		return declared, "", err
	}
	if err := (instancesAPI{s}).admit(ctx, request, declared, owner, existing); err != nil {
		return declared, "", err
	}
	if err := (exposure{&s.Config}).check(owner, declared); err != nil || owner == "" {
		return declared, "", err
	}
	record, ok := s.Catalog.Tenant(owner)
	if !ok {
		return declared, "", unknownTenant(owner)
	}
	if declared, err = s.confine(ctx, record, existing, declared); err != nil {
		return declared, "", err
	}
	if err := cmp.Or(s.checkHosts(record, declared), s.checkCount(owner, declared.Name)); err != nil {
		return declared, owner, err
	}
	return declared, owner, s.checkVacancies(ctx, existing, declared)
}

// checkHome returns an error unless this cluster can do what a spec says of browsers.
func (s *Server) checkHome(declared spec.Spec) error {
	if domain := spec.CanonicalHost(s.Domain); declared.Home != "" && !declared.AnswersTo(declared.Home, domain) {
		return errorf(Invalid, "`home: %s` is neither %s.%s nor one of the spec's `hosts`",
			declared.Home, declared.Name, domain)
	}
	return nil
}

// checkVacancies bounds what a tenant's record keeps of the hosts that it has lost. They go with its next change, once all nodes have heard.
func (s *Server) checkVacancies(ctx context.Context, existing catalog.Service, declared spec.Spec) error {
	isNew := func(host string) bool { return !slices.Contains(existing.Spec.Claims(), host) }
	if len(existing.Vacancies) <= maxVacancies || !slices.ContainsFunc(declared.Claims(), isNew) {
		return nil
	}
	if unaware := s.nodesOtherThan(s.announce(ctx, existing)); len(unaware) > 0 {
		return errorf(Unavailable, "%s has given up %d hosts, and can take no other until these nodes have heard of that: %v", declared.Name, len(existing.Vacancies), unaware)
	}
	return s.Catalog.SettleHosts(ctx, existing)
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
