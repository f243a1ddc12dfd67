package replica

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/spec"
)

// tally is the requests that this node's gateway has taken since its last report.
type tally struct {
	mu     sync.Mutex
	counts map[string]placement.Demand
}

// demandReport is one gateway's counts, for the services that one node is a member of.
type demandReport struct {
	Site   id.Site
	Span   time.Duration
	Counts map[string]placement.Demand
}

// demand is what a member has been told of its service's requests. Every member
// is told, so that a new primary knows as much as the last.
type demand struct {
	mu       sync.Mutex
	history  placement.History
	reported notify.Signal
}

// CountRequest notes a request at this node's gateway, wherever it was answered.
// anyCopy marks a read that did not need the primary.
func (h *Host) CountRequest(service string, write, anyCopy bool) {
	t := &h.tally
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]placement.Demand{}
	}
	count := t.counts[service]
	switch {
	case write:
		count.Writes++
	case anyCopy:
		count.CopyReads++
	default:
		count.PrimaryReads++
	}
	t.counts[service] = count
}

func (t *tally) take() (counts map[string]placement.Demand) {
	t.mu.Lock()
	defer t.mu.Unlock()
	counts, t.counts = t.counts, nil
	return counts
}

// reportDemand sends nothing for a service without requests. A report that is
// lost is not sent again.
func (h *Host) reportDemand(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for last := time.Now(); sleep(ctx, placement.ReportInterval); {
		span := time.Since(last)
		last = last.Add(span)
		for node, counts := range h.byMember(h.tally.take()) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, reportTimeout)
				defer cancel()
				_, _ = peer.CallJSON[struct{}](ctx, h.Peers, node, methodDemand, demandReport{h.Site, span, counts})
			})
		}
	}
}

func (h *Host) byMember(counts map[string]placement.Demand) map[id.Node]map[string]placement.Demand {
	reports := map[id.Node]map[string]placement.Demand{}
	for name, count := range counts {
		record, _ := h.Catalog.Service(name)
		if record.Spec.Placement != spec.PlacementAuto {
			continue
		}
		for _, node := range record.Members {
			if reports[node] == nil {
				reports[node] = map[string]placement.Demand{}
			}
			reports[node][name] = count
		}
	}
	return reports
}

func (h *Host) hearDemand(_ context.Context, report demandReport) (struct{}, error) {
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
