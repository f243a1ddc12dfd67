package member

import (
	"context"
	"errors"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/standby"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/state/blockset"
)

var errLeading = errors.New("this member is the primary already")

// askToStandBy sends another copy what the app has read here, and returns when that copy is warm.
func (m *Member) askToStandBy(ctx context.Context, s *store.Store, node id.Node) error {
	request := standby.Request{Service: m.ID, Reads: blockset.Encode(s.Standby.Reads.Extents())}
	_, err := peer.CallJSON[struct{}](ctx, m.node.Peers, node, standby.Method, request)
	return err
}

// StandBy answers a leader's [standby.Request].
func (m *Member) StandBy(ctx context.Context, request standby.Request) error {
	reads, err := blockset.Decode(request.Reads)
	if err != nil {
		return err
	}
	if m.view.Load().lead != nil {
		return errLeading
	}
	m.Use(1) // a service that is only read sends its copies nothing else to keep them awake
	return m.WithStore(func(s *store.Store) error {
		s.Standby.Reads.Add(reads...)
		return s.StandBy(ctx)
	})
}

// likelySuccessors returns the other copies that could be elected now.
func (r *run) likelySuccessors() (nodes []id.Node) {
	for _, m := range r.driver.Status().Members {
		if m.Node != r.node.Self && m.Kind == driver.Full && m.Voter && m.Up && m.HasCopy {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}
