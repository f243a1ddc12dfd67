// Package telemetry gathers what planners are told: requests by site, round trips between
// sites, and what each node has free.
//
// No request waits for it, and no promise rests on it. Its goroutines have ended when a call returns.
package telemetry

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/spec"
)

// DemandMethod gives a node a [DemandReport], and has no reply.
const DemandMethod = "replica.demand"

// reportTimeout is how long a report may take to arrive.
const reportTimeout = 3 * time.Second

// maxDelay keeps a few requests that are slow by nature from hiding what happens to the rest.
const maxDelay = 5 * time.Second

// DemandReport is one gateway's counts, for the services that one node is a member of.
type DemandReport struct {
	Site   id.Site
	Span   time.Duration
	Counts map[string]placement.Count
}

// Demand is the requests that a node's gateway has taken since its last report. It is
// safe for concurrent use.
type Demand struct {
	Site  id.Site
	Peers *peer.Mesh
	// Service looks in the node's mirror of the catalog.
	Service func(name string) (catalog.Service, bool)

	mu     sync.Mutex
	counts map[string]placement.Count
}

// Count notes a request at this node's gateway, wherever it was answered.
// anyCopy marks a read that did not need the primary. delay is how long the request took,
// less its round trip to the primary if it needed one.
func (t *Demand) Count(service string, write, anyCopy bool, delay time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]placement.Count{}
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
	count.Delay += min(max(delay, 0), maxDelay).Seconds()
	t.counts[service] = count
}

func (t *Demand) take() (counts map[string]placement.Count) {
	t.mu.Lock()
	defer t.mu.Unlock()
	counts, t.counts = t.counts, nil
	return counts
}

// Run reports until ctx ends. It sends nothing for a service without requests, and
// a report that is lost is not sent again.
func (t *Demand) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for last := time.Now(); notify.Sleep(ctx, placement.ReportInterval); {
		span := time.Since(last)
		last = last.Add(span)
		for node, counts := range t.byMember(t.take()) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, reportTimeout)
				defer cancel()
				_, _ = peer.CallJSON[struct{}](ctx, t.Peers, node, DemandMethod, DemandReport{t.Site, span, counts})
			})
		}
	}
}

func (t *Demand) byMember(counts map[string]placement.Count) map[id.Node]map[string]placement.Count {
	reports := map[id.Node]map[string]placement.Count{}
	for name, count := range counts {
		record, _ := t.Service(name)
		if record.Spec.Placement != spec.PlacementAuto {
			continue
		}
		for _, node := range record.Members {
			if reports[node] == nil {
				reports[node] = map[string]placement.Count{}
			}
			reports[node][name] = count
		}
	}
	return reports
}
