package replica

import (
	"context"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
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
		return l.LatestIndex(ctx)
	})
	return index, claim, err
}
