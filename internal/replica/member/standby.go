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

var (
	errLeading    = errors.New("this member is the primary already")
	errOldRelease = errors.New("this copy has yet to reach the primary's release")
)

// noteEarlyStart tells the successors whether the app is to be started beforehand. That of a sleeping service is not.
func (l *Lead) noteEarlyStart(awake bool) {
	var early standby.EarlyStart
	current := l.Store.Releases().Current
	if awake && l.Directory == nil && l.StartsEarly(current.Spec, l.successors.Busy()) {
		early = standby.EarlyStart{Release: current.Number, Timeout: current.Spec.Limits.StartTimeout}
	}
	l.successors.StartEarly(early)
}

// askToStandBy sends another copy what the app has read here, and returns when that copy is warm.
func (m *Member) askToStandBy(ctx context.Context, l *Lead, node id.Node) error {
	request := standby.Request{
		Service: m.ID, Reads: blockset.Encode(l.Store.Standby.Reads.Extents()),
		Need: l.successors.Need(), Release: l.Store.Releases().Current.Number,
	}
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
		if s.Releases().Current.Number < request.Release {
			return errOldRelease
		}
		s.Standby.Reads.Add(reads...)
		return s.StandBy(ctx, request.Need)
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
