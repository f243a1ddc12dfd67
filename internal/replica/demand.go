package replica

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/notify"
)

// heardDemand is what a member has been told of its service's requests. Every member
// is told, so that a new primary knows as much as the last.
type heardDemand struct {
	mu       sync.Mutex
	history  placement.History
	reported notify.Signal
}

func (h *Host) hearDemand(_ context.Context, report telemetry.DemandReport) (struct{}, error) {
	now := time.Now()
	for name, count := range report.Counts {
		record, _ := h.Catalog.Service(name)
		if m := h.member(record.ID); m != nil {
			m.demand.mu.Lock()
			m.demand.history.Add(now, report.Site, report.Span, count)
			m.demand.mu.Unlock()
			m.demand.reported.Broadcast()
			m.use(int64(count.Total()))
		}
	}
	return struct{}{}, nil
}
