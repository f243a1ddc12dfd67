package admin

import (
	"context"
	"net/http"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
)

// Seal says whether the catalog is sealed, as it is after a rebuild or a restore until it has heard from every node.
type Seal struct {
	Sealed bool `json:"sealed"`
	// Awaited are the nodes that it waits for.
	Awaited []id.Node `json:"awaited,omitempty"`
	// Problem says so in words, with the next step.
	Problem string `json:"problem,omitempty"`
	// Unreachable says that the node which answered cannot reach the catalog, so the rest may be out of date.
	Unreachable bool `json:"unreachable,omitempty"`
}

func describeSeal(seal catalog.Seal, sealed bool) Seal {
	if !sealed {
		return Seal{}
	}
	return Seal{Sealed: true, Awaited: seal.Awaited, Problem: seal.Error()}
}

func (s *Server) reportSeal(*http.Request) (Seal, error) {
	seal := describeSeal(s.Catalog.Seal())
	if !seal.Sealed {
		seal = describeSeal(s.Catalog.RollCall())
	}
	seal.Unreachable = !s.Catalog.Connected()
	return seal, nil
}

func (s *Server) unseal(r *http.Request) (Seal, error) {
	seal, sealed, err := s.Catalog.Unseal(r.Context())
	if err == nil && sealed {
		s.Events.Record("", "catalog-unsealed", "an operator opened the catalog, though "+seal.Error())
	}
	return describeSeal(seal, sealed), err
}

// statusOf returns how a service stands, with a warning if the catalog is sealed.
func (s *Server) statusOf(ctx context.Context, name string) (status.Service, error) {
	reported, err := s.Host.Status(ctx, name)
	if record, _ := s.Catalog.Service(name); err == nil {
		reported.Ports = exposure{&s.Config}.describe(&record)
		reported.Warnings = append(reported.Warnings, exposure{&s.Config}.warnings(ctx, &record)...)
		s.countQueuedWrites(ctx, record, &reported)
		if hasInstances(record) {
			instancesAPI{s}.addStatus(ctx, record, &reported)
		}
	}
	if seal, sealed := s.Catalog.Seal(); sealed {
		reported.Warnings = append(reported.Warnings, "No deploy, deletion or recovery is possible: "+seal.Error()+".")
	}
	return reported, err
}

// deny returns an error which says that something does not exist, unless the mirror cannot tell.
func deny(mirror *catalog.Catalog, notFound error) error {
	if seal, sealed := mirror.Seal(); sealed {
		return seal
	} else if awaited, isOn := mirror.RollCall(); isOn {
		return awaited
	} else if !mirror.Loaded() {
		return catalog.ErrNotLoaded
	} else if !mirror.Current() {
		return errorf(Unavailable, "this node knows no such name, but it cannot reach the catalog to make sure")
	}
	return notFound
}

// CatalogSeal returns whether the catalog is sealed, and what it waits for.
func (c *Client) CatalogSeal(ctx context.Context) (Seal, error) {
	return ask[Seal](ctx, c, "GET", "/v1/catalog/seal", nil)
}

// UnsealCatalog opens the catalog without the nodes that it waits for, and returns the seal that it has lifted.
func (c *Client) UnsealCatalog(ctx context.Context) (Seal, error) {
	return order[Seal](ctx, c, "DELETE", "/v1/catalog/seal", nil)
}
