package member

import (
	"context"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/leader"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/store"
)

// ReadStamp returns the stamp with which gateways may accept queued writes (I13). Only a leader that a quorum confirms
// answers, since a deposed one's ledger may be far behind. It neither wakes the service nor opens a suspended copy.
func (m *Member) ReadStamp(ctx context.Context) (reading exchange.Reading, err error) {
	v := m.view.Load()
	if v.state != lifecycle.Leading || v.run == nil {
		return reading, leader.ErrNotPrimary
	}
	if err := v.run.driver.Confirm(ctx, v.run.driver.Status().Term); err != nil {
		return reading, err
	}
	if v := m.view.Load(); v.store == nil && v.suspended != nil {
		return v.suspended.stamp, v.suspended.stampErr
	}
	defer m.release(lifecycle.Inspection) // Every node asks, so this must not put off the suspension of a sleeping copy.
	if v = m.hold(lifecycle.Inspection); v.lead == nil {
		return reading, leader.ErrNotPrimary
	}
	return readStamp(v.store)
}

func readStamp(s *store.Store) (exchange.Reading, error) {
	view := s.Volume.View()
	defer view.Close()
	dating, err := ledger.ReadDating(view)
	return dating.Reading(), err
}
