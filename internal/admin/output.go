package admin

import (
	"context"
	"net/http"

	"github.com/driftwell/driftwell/internal/applog"
)

func serveOutput(s *Server) func(*http.Request, applog.Seen) ([]applog.Batch, error) {
	return func(r *http.Request, seen applog.Seen) ([]applog.Batch, error) {
		service, err := s.named(r)
		if err != nil {
			return nil, err
		}
		if seen == nil {
			seen = applog.Seen{}
		}
		batches, err := s.Host.Output(r.Context(), service.ID.Name, seen)
		return orEmpty(batches), err
	}
}

// Logs returns what a service's containers have printed, oldest first. It has all the lines that have not been seen,
// and may have others.
func (c *Client) Logs(ctx context.Context, name string, seen applog.Seen) (lines []applog.Line, _ error) {
	batches, err := ask[[]applog.Batch](ctx, c, "POST", servicePath(name)+"/output/searches", seen)
	for _, batch := range batches {
		unpacked, err := batch.Unpack()
		if err != nil {
			return nil, err
		}
		lines = append(lines, unpacked...)
	}
	applog.Sort(lines)
	return lines, err
}
