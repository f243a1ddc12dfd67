package admin

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// confine applies a tenant's terms to the spec that is to follow an existing record. A spec that
// names no disk gets the most that the terms allow, or a small one if the tenant has its fill of large services.
func (s *Server) confine(ctx context.Context, owner tenant.Tenant, existing catalog.Service, declared spec.Spec) (spec.Spec, error) {
	confined, err := owner.Confine(declared)
	if err != nil {
		return declared, errorf(Forbidden, "%v", err)
	}
	err = s.reserveDisk(ctx, owner.Name, reservedAs(declared.Name, existing), confined)
	if isCode(err, Forbidden) && declared.Resources.DiskBytes == 0 {
		declared.Resources.DiskBytes = tenant.SmallDiskBytes
		return s.confine(ctx, owner, existing, declared)
	}
	return confined, err
}

// reservedAs returns the ID under which a deploy reserves its disk. A new service has no incarnation yet.
func reservedAs(name string, existing catalog.Service) id.Service {
	service := id.Service{Name: name, Incarnation: existing.ID.Incarnation}
	if existing.State == catalog.Deleted || service.Incarnation == 0 {
		service.Incarnation++
	}
	return service
}

// reserveDisk counts a large service in its tenant's record, so that deploys at different nodes cannot take the same room.
// A deploy asks again just before its spec takes effect, since a slow sender could outlast the first reservation.
func (s *Server) reserveDisk(ctx context.Context, owner id.Tenant, service id.Service, declared spec.Spec) error {
	if id.IsInstance(service.Name) { // Its service has been counted.
		return nil
	}
	record, _ := s.Catalog.Tenant(owner)
	if owner == "" || declared.Resources.DiskBytes <= tenant.SmallDiskBytes || record.HasReserved(service, time.Now()) {
		return nil
	}
	holdings := func(yield func(tenant.Holding) bool) {
		for held := range s.Catalog.All() {
			if held.Tenant == owner && !yield(tenant.Holding{Service: held.ID, Deleted: held.State == catalog.Deleted, DiskBytes: held.DiskBytes}) {
				return
			}
		}
	}
	return s.Catalog.ChargeTenant(context.WithoutCancel(ctx), owner, func(t *tenant.Tenant) error {
		if err := t.ReserveLarge(service, holdings, time.Now()); err != nil {
			return errorf(Forbidden, "%v", err)
		}
		return nil
	})
}
