package admin

import (
	"context"
	"net/http"

	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/internal/id"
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

// carryJobs gives a restored volume the times that the stopped group has claimed, so that no clock can repeat one.
func (x *restoration) carryJobs(ctx context.Context, old id.Service) error {
	report, err := x.Host.Jobs(ctx, old)
	if err != nil || len(report.Book.Records) == 0 {
		return err
	}
	return report.Book.Store(x.staged.Head)
}

// Jobs describes a service's scheduled jobs.
func (c *Client) Jobs(ctx context.Context, name string) ([]jobs.Status, error) {
	return ask[[]jobs.Status](ctx, c, "GET", servicePath(name)+"/jobs", nil)
}
