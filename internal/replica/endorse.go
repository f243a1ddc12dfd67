package replica

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/lease"
	"github.com/driftwell/driftwell/internal/readindex"
	"github.com/driftwell/driftwell/internal/replica/member"
)

// Endorsement implements [readindex.Members].
func (h *Host) Endorsement(service id.Service) endorse.Endorsement {
	if m := h.member(service); m != nil {
		return m.Endorsement()
	}
	return endorse.Endorsement{}
}

// ClaimedIndex implements [readindex.Members].
func (h *Host) ClaimedIndex(ctx context.Context, service id.Service) (readindex.Index, *endorse.Claim, error) {
	var claim *endorse.Claim
	index, err := asLeader(h, service, func(l *member.Lead) (readindex.Index, error) {
		if claim = l.Claim(); claim == nil {
			return l.ReadIndex(ctx)
		}
		leases := l.Leases.Begin()
		index, err := l.LatestIndex(ctx)
		if leases.Confirmed() {
			claim = nil
		}
		return index, err
	})
	return index, claim, err
}

func (h *Host) newLeaseKeeper() *lease.Keeper {
	clock := func() time.Duration { return h.Clock() + h.Gaps.Missed() }
	cfg := lease.Config{
		Self: h.Self, Host: h.LeaseHost, TrustsClock: h.TrustsClock,
		Network: h.Peers, Clock: clock, Neighbours: h.neighbours,
	}
	return lease.NewKeeper(cfg, func(service id.Service, lead endorse.Lead) endorse.Endorsement {
		if m := h.member(service); m != nil {
			return m.Promise(lead)
		}
		return endorse.Endorsement{}
	})
}

func (h *Host) neighbours() (nodes []id.Node) {
	for _, node := range h.Catalog.Nodes() {
		if node.Site == h.Site && node.Name != h.Self {
			nodes = append(nodes, node.Name)
		}
	}
	return nodes
}
