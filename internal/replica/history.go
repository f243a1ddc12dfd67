package replica

import (
	"context"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/replica/member"
)

func (h *Host) historyPage(ctx context.Context, r operator.HistoryRequest) (operator.HistoryPage, error) {
	return asLeader(h, r.Service, func(l *member.Lead) (operator.HistoryPage, error) {
		releases := l.Store.Releases()
		whole, err := confirmHistory(ctx, l, releases.History)
		if err != nil {
			return operator.HistoryPage{}, err
		}
		return whole.Page(uint64(releases.Revision), r.Skip)
	})
}

func confirmHistory(ctx context.Context, l *member.Lead, history release.History) (operator.HistoryReply, error) {
	ctx, cancel := context.WithTimeout(ctx, status.Timeout)
	defer cancel()
	reply := operator.HistoryReply{History: history, Phase: l.Rollout.Phase(), Warnings: l.Erasures()}
	return reply, l.Confirm(ctx)
}
