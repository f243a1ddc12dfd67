package replica

import (
	"context"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/replica/member"
)

func (h *Host) historyPage(ctx context.Context, r operator.HistoryRequest) (operator.HistoryPage, error) {
	return asLeader(h, r.Service, func(l *member.Lead) (operator.HistoryPage, error) {
		phase := l.Rollout.Phase() // It is read first, so that the history has the outcome of a deploy that has ended.
		releases := l.Store.Releases()
		ctx, cancel := context.WithTimeout(ctx, status.Timeout)
		defer cancel()
		whole := operator.HistoryReply{History: releases.History, Phase: phase}
		if err := l.Confirm(ctx); err != nil {
			return operator.HistoryPage{}, err
		}
		return whole.Page(uint64(releases.Revision), r.Skip)
	})
}
