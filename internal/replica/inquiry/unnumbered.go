package inquiry

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

const maxReportCalls = 64

// unnumberedReport is what an inquiry can use of a [status.Report] from before 0.2.0.
type unnumberedReport struct {
	Service id.Service // zero if the node has no member
	Running bool
	Group   struct{ Roster *group.Configuration }
}

// askUnnumbered gets an answer from a program from before 0.2.0, which knows no inquiries, out of its members' reports.
// If such nodes counted as silent, an upgraded member that is alone would wait for the end of an upgrade that waits for it.
func (s *Service) askUnnumbered(node id.Node, q question) (answer, error) {
	reports := make([]unnumberedReport, len(q.Services))
	calls, ctx := errgroup.WithContext(s.ctx)
	calls.SetLimit(maxReportCalls)
	for i, service := range q.Services {
		calls.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			reports[i], err = peer.CallJSON[unnumberedReport](ctx, s.peers, node, status.Method, service)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return answer{}, err
	}
	// A later program may only have been starting. It takes inquiries before it gives reports.
	if a, err := s.put(node, q); !errors.Is(err, peer.ErrUnhandled) {
		return a, err
	}
	a := answer{Latest: map[int]sighting{}}
	for i, r := range reports {
		// It gives reports before it has started its members, and starts none until it has their records.
		expected := r.Service != (id.Service{}) || slices.Contains(s.mirrored(q.Services[i]).Nodes, node)
		if expected && !r.Running {
			return answer{}, fmt.Errorf("%s has not opened its log of %s", node, q.Services[i])
		}
		if known := r.Group.Roster; known != nil {
			a.Latest[i] = sighting{At: known.At, Nodes: append(known.VoterNodes(), node)}
		}
	}
	return a, nil
}
