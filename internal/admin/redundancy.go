package admin

// A service's group judges its own redundancy. This adds what is stored beside it: queued writes, and the catalog.

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
)

// countQueuedWrites takes back a service's redundancy while the loss of f sites could take some of its queued writes.
func (s *Server) countQueuedWrites(ctx context.Context, service catalog.Service, to *status.Service) {
	if !to.Redundant || !s.mayHaveQueued(ctx, service) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if holders, silent := s.Queue.Exposed(ctx, service.ID.Name); len(holders) > 0 {
		to.Redundant = false
		to.Problem = cmp.Or(to.Problem, fmt.Sprintf("redundancy is reduced: %s has yet to copy %d of its queued writes "+
			"to %d sites; see `driftwell queue %s`", holders[0].Node, holders[0].Exposed, service.Spec.F+1, service.ID.Name))
	} else if len(silent) > 0 {
		to.Redundant = false
		to.Problem = cmp.Or(to.Problem, fmt.Sprintf("%s has not said whether its queued writes have their copies", silent[0]))
	}
}

// AbsentCatalogMembers returns the names of the catalog's members that take no part in it.
func (c *Client) AbsentCatalogMembers(ctx context.Context) ([]string, error) {
	absent, err := ask[[]string](ctx, c, "GET", "/v1/catalog/absent", nil)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.lacksRoute { // A node of 0.5.0 cannot tell.
		return nil, nil
	}
	return absent, err
}
