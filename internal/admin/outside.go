package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/driftwell/driftwell/internal/control/status"
)

// statusWithRisks answers a service's status. If it is asked afresh, that names every file outside `state` which has
// changed by now.
func statusWithRisks(s *Server) func(*http.Request) (status.Service, error) {
	return func(r *http.Request) (status.Service, error) {
		reported, err := onReady(s, s.statusOf)(r)
		if err != nil || !r.URL.Query().Has("afresh") || reported.Primary.Node == "" {
			return reported, err
		}
		record, _ := s.Catalog.Service(reported.Name)
		warning, _ := s.Host.AtRisk(r.Context(), record.ID, reported.Primary.Node) // The last listing must do otherwise.
		if warning != "" && !slices.Contains(reported.Warnings, warning) {
			reported.Warnings = append(reported.Warnings, warning)
		}
		return reported, nil
	}
}

// StatusAfresh is for a command that is about to erase the service's container. The primary lists that again.
func (c *Client) StatusAfresh(ctx context.Context, name string) (status.Service, error) {
	return ask[status.Service](ctx, c, "GET", servicePath(name)+"?afresh", nil)
}
