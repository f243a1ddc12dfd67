package bench

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

// BenchmarkDoubts counts the writes that each kill of a busy primary's node leaves in doubt.
func BenchmarkDoubts(b *testing.B) {
	const calm = 6 * time.Second // in which a new primary opens its write log
	table, service := NewTable(b), deployAtHome(b, Quaystall(), Seed(b, StateBytes()))
	c, config := service.Cluster, load.Config{Rate: *peakWrites + *peakReads, Mix: load.DefaultMix}
	config.Mix.Writes = *peakWrites / config.Rate
	clients := service.Load(config)
	var faults []time.Duration
	for range *failovers {
		Hold(b, calm)
		old := service.Primary()
		metrics := c.Metrics(old)
		Progressf("%s has taken %.0f cuts, %.0f of them unquiet", old,
			metrics.Sum("driftwell_cuts_total"), metrics.Sum("driftwell_unquiet_cuts_total"))
		faults = append(faults, clients.Elapsed())
		c.Must(c.Kill(b.Context(), old))
		clients.Writes(200)
		c.Must(c.Start(b.Context(), old))
		service.Await("another primary", func(s status.Service) bool { return s.Redundant && string(s.Primary.Node) != old })
	}
	clients.Check(check.Options{Timeout: checkTimeout})
	doubts := make([]int, len(faults))
	for _, last := range unansweredIn(clients.Record()) {
		for i, at := range faults {
			if last.Code == string(exchange.InDoubt) && (span{at - calm/2, at + calm/2}).holds(last.Due) {
				doubts[i]++
			}
		}
	}
	table.Notef("writes in doubt, by failover", "%d", doubts)
	service.Verify()
}
