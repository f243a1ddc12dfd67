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

// maxReportedKeys bounds one service's keys in one report. Further attempts are reported as if they had none.
const maxReportedKeys = 1 << 14

// DemandReport is one gateway's counts, for the services that one node is a member of.
type DemandReport struct {
	Site id.Site
	Span time.Duration
	// Counts has the attempts that were answered, and Attempts what a [Tally] needs in order to turn those into requests.
	Counts   map[string]placement.Count
	Attempts map[string]Attempts `json:",omitempty"`
}

// Attempt is one of a client's tries at a request, once it has ended.
type Attempt struct {
	Service string
	Write   bool
	// AnyCopy marks a read that does not need the primary.
	AnyCopy bool
	// Key is the client's own ID for a write, if it gave one.
	Key string
	// Answered is unset if the attempt was refused or abandoned, so that its client may try again.
	Answered bool
	// Took is how long it took, and Trip is the round trip to the primary within that.
	Took, Trip time.Duration
}

// kind returns a count of one.
func (a Attempt) kind() placement.Demand {
	switch {
	case a.Write:
		return placement.Demand{Writes: 1}
	case a.AnyCopy:
		return placement.Demand{CopyReads: 1}
	}
	return placement.Demand{PrimaryReads: 1}
}

// Demand is the attempts that a node's gateway has taken since its last report. It is
// safe for concurrent use.
type Demand struct {
	Site  id.Site
	Peers *peer.Mesh
	// Service looks in the node's mirror of the catalog.
	Service func(name string) (catalog.Service, bool)

	mu       sync.Mutex
	services map[string]*serviceDemand
	// streams counts those that are open, and outlasts a report.
	streams map[string]int
}

type serviceDemand struct {
	answered placement.Count
	// unanswered leaves out those that are in keyed.
	unanswered placement.Demand
	keyed      []keyedAttempt
}

// Count notes an attempt at this node's gateway, wherever it was answered.
func (t *Demand) Count(a Attempt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.toReport(a.Service)
	if a.Answered {
		s.answered.Demand = s.answered.Plus(a.kind())
		s.answered.Delay += min(max(a.Took-a.Trip, 0), maxDelay).Seconds()
	}
	if a.Key != "" && len(s.keyed) < maxReportedKeys {
		s.keyed = append(s.keyed, keyedAttempt{hashKey(a.Service, a.Key), time.Now().Add(-a.Took), a.Answered})
	} else if !a.Answered {
		s.unanswered = s.unanswered.Plus(a.kind())
	}
}

// toReport has the next report cover a service. The caller holds t.mu.
func (t *Demand) toReport(service string) *serviceDemand {
	s := t.services[service]
	if s == nil {
		if t.services == nil {
			t.services = map[string]*serviceDemand{}
		}
		s = new(serviceDemand)
		t.services[service] = s
	}
	s.answered.Streams = t.streams[service]
	return s
}

// CountStream notes a stream at this node's gateway, until ended is called.
// Its end is reported too, or the planner would take somebody else's stream for it.
func (t *Demand) CountStream(service string) (ended func()) {
	t.addStreams(service, 1)
	return func() { t.addStreams(service, -1) }
}

func (t *Demand) addStreams(service string, change int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.streams == nil {
		t.streams = map[string]int{}
	}
	t.streams[service] += change
	if t.toReport(service).answered.Streams == 0 {
		delete(t.streams, service)
	}
}

// Run reports until ctx ends. It sends nothing for a service that has had no request, nor a stream's end.
// A report that is lost is not sent again.
func (t *Demand) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for last := time.Now(); notify.Sleep(ctx, placement.ReportInterval); {
		span := time.Since(last)
		last = last.Add(span)
		for node, report := range t.takeReports(span) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, reportTimeout)
				defer cancel()
				_, _ = peer.CallJSON[struct{}](ctx, t.Peers, node, DemandMethod, report)
			})
		}
	}
}

// takeReports returns a report for each member of the services that have had attempts, and forgets those.
func (t *Demand) takeReports(span time.Duration) map[id.Node]DemandReport {
	t.mu.Lock()
	services, now := t.services, time.Now()
	t.services = nil
	t.mu.Unlock()

	reports := map[id.Node]DemandReport{}
	for name, s := range services {
		record, _ := t.Service(name)
		if record.Spec.Placement != spec.PlacementAuto {
			continue
		}
		attempts := Attempts{Keyed: packKeyed(s.keyed, now), Unanswered: s.unanswered}
		for _, node := range record.Members {
			if _, ok := reports[node]; !ok {
				reports[node] = DemandReport{t.Site, span, map[string]placement.Count{}, map[string]Attempts{}}
			}
			reports[node].Counts[name] = s.answered
			if len(s.keyed) > 0 || s.unanswered.Total() > 0 {
				reports[node].Attempts[name] = attempts
			}
		}
	}
	return reports
}
