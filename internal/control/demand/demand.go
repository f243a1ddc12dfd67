// Package demand counts a gateway's requests, and reports them to every member of
// each service, for its planner.
//
// No request waits for a report, and no promise rests on one. [Tally.Run] owns the
// goroutines, and has ended them when it returns.
package demand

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

// Method gives a node a [Report], and has no reply.
const Method = "replica.demand"

// reportTimeout is how long a report may take to arrive.
const reportTimeout = 3 * time.Second

// Report is one gateway's counts, for the services that one node is a member of.
type Report struct {
	Site   id.Site
	Span   time.Duration
	Counts map[string]placement.Demand
}

// Tally is the requests that a node's gateway has taken since its last report. It is
// safe for concurrent use.
type Tally struct {
	Site  id.Site
	Peers *peer.Mesh
	// Service looks in the node's mirror of the catalog.
	Service func(name string) (catalog.Service, bool)

	mu     sync.Mutex
	counts map[string]placement.Demand
}

// Count notes a request at this node's gateway, wherever it was answered.
// anyCopy marks a read that did not need the primary.
func (t *Tally) Count(service string, write, anyCopy bool) {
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

func (t *Tally) take() (counts map[string]placement.Demand) {
	t.mu.Lock()
	defer t.mu.Unlock()
	counts, t.counts = t.counts, nil
	return counts
}

// Run reports until ctx ends. It sends nothing for a service without requests, and
// a report that is lost is not sent again.
func (t *Tally) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for last := time.Now(); notify.Sleep(ctx, placement.ReportInterval); {
		span := time.Since(last)
		last = last.Add(span)
		for node, counts := range t.byMember(t.take()) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, reportTimeout)
				defer cancel()
				_, _ = peer.CallJSON[struct{}](ctx, t.Peers, node, Method, Report{t.Site, span, counts})
			})
		}
	}
}

func (t *Tally) byMember(counts map[string]placement.Demand) map[id.Node]map[string]placement.Demand {
	reports := map[id.Node]map[string]placement.Demand{}
	for name, count := range counts {
		record, _ := t.Service(name)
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
