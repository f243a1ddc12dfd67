package operator

import (
	"context"

	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/internal/id"
)

// Jobs asks a service's primary how its scheduled jobs stand.
func (cl *Client) Jobs(ctx context.Context, service id.Service) (jobs.Report, error) {
	return askPrimary[jobs.Report](ctx, cl, service.Name, MethodJobs, func(id.Service) any { return service })
}
