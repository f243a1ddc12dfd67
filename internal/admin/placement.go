package admin

import (
	"context"
	"net/http"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
)

func (s *Server) placement(ctx context.Context, name string) (operator.Placement, error) {
	return s.Host.Placement(ctx, name, placement.Order{})
}

func (s *Server) orderPlacement(r *http.Request) (operator.Placement, error) {
	service, order, err := readyWithBody[placement.Order](s, r)
	if err != nil {
		return operator.Placement{}, err
	}
	switch order.Verb {
	case placement.Pin:
		err = checkSite(service.Spec, s.Catalog.Nodes(), order.Site)
	case placement.Pause, placement.Resume:
	default:
		err = errorf(Invalid, "%q is not an order; use pin, pause or resume", order.Verb)
	}
	if err != nil {
		return operator.Placement{}, err
	}
	if err := s.chargeCatalog(r.Context(), service.Spec); err != nil { // A pin moves the primary, which changes the record.
		return operator.Placement{}, err
	}
	return s.Host.Placement(r.Context(), service.ID.Name, order)
}

// Placement returns what a service's planner sees, and what it would do now.
func (c *Client) Placement(ctx context.Context, name string) (operator.Placement, error) {
	return ask[operator.Placement](ctx, c, "GET", servicePath(name)+"/placement", nil)
}

// OrderPlacement pins, pauses or resumes a service's placement.
func (c *Client) OrderPlacement(ctx context.Context, name string, o placement.Order) (operator.Placement, error) {
	return atAnyNode(ctx, c, ticketed(ctx, c, servicePath(name), func(address string, ticket *operator.Ticket) (operator.Placement, error) {
		return call[operator.Placement](ctx, c, address, "PUT", showing(servicePath(name)+"/placement", ticket), o)
	}))
}

// Permits returns the permits for copies that are held now.
func (c *Client) Permits(ctx context.Context) ([]placement.Permit, error) {
	return ask[[]placement.Permit](ctx, c, "GET", "/v1/permits", nil)
}
