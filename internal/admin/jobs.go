package admin

import (
	"context"
	"net/http"

	"github.com/driftwell/driftwell/internal/control/jobs"
)

func listJobs(s *Server) func(*http.Request) ([]jobs.Status, error) {
	return func(r *http.Request) ([]jobs.Status, error) {
		service, err := s.ready(r)
		if err != nil {
			return []jobs.Status{}, err
		}
		report, err := s.Host.Jobs(r.Context(), service.ID)
		return orEmpty(report.Jobs), err
	}
}

// Jobs describes a service's scheduled jobs.
func (c *Client) Jobs(ctx context.Context, name string) ([]jobs.Status, error) {
	return ask[[]jobs.Status](ctx, c, "GET", servicePath(name)+"/jobs", nil)
}
