package bench

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	lossyRate = flag.Float64("lossy-rate", requestsPerSecond, "requests a second in the benchmarks of packet loss")
	lossyRTT  = flag.Duration("lossy-rtt", 80*time.Millisecond, "the round trip between sites in those benchmarks")
)

// lossySites has five sites that are all equally far apart, on a network that can lose packets.
func lossySites() devcluster.Topology {
	topology := rig.Sites(*lossyRTT, homeSite, nearSite, farSite, "madrid", "milan")
	topology.LossPercent = new(0.0)
	return topology
}

// BenchmarkPacketLoss compares writes' waits without loss, and with loss on every link.
func BenchmarkPacketLoss(b *testing.B) {
	const settling = 2 * time.Second
	table, c := NewTable(b), Up(b, lossySites(), StateBytes())
	spec := Quaystall().With(rig.Spec{"placement": "manual", "consistency": "linearizable"})
	service := Deploy(c, spec, Seed(b, StateBytes()), homeSite)
	primary := service.AwaitRedundant().Primary.Node
	defer CollectRarely()()
	clients := service.Load(load.Config{Rate: *lossyRate})
	percents, phases := []float64{0, 1}, []span{}
	for _, percent := range percents {
		c.Must(c.Lose(b.Context(), devcluster.Everywhere, percent))
		Hold(b, settling)
		from := clients.Elapsed()
		Hold(b, Length(30*time.Second))
		phases = append(phases, span{from, clients.Elapsed()})
	}
	c.Must(c.Heal(b.Context()))
	clients.Check(check.Options{Timeout: checkTimeout})
	waits := check.Waits(clients.Record())
	var medians []float64
	for i, phase := range phases {
		writes := phase.spread(waits, load.Write)
		medians = append(medians, finiteMillis(writes.P50))
		table.Notef(fmt.Sprintf("writes at %g%% loss", percents[i]), "p50 %.0f ms, p99 %.0f ms",
			finiteMillis(writes.P50), finiteMillis(writes.P99))
		var commits []time.Duration
		for _, w := range waits {
			if w.Kind == load.Write && phase.holds(w.Due) {
				commits = append(commits, time.Duration(w.Timing.CommitMillis*float32(time.Millisecond)))
			}
		}
		table.Notef("  their commits", "%s", percentiles(commits))
		reads := phase.spread(waits, load.Read)
		table.Notef("  reads", "p50 %.0f ms, p99 %.0f ms", finiteMillis(reads.P50), finiteMillis(reads.P99))
	}
	table.AtMost("growth of the median", "%.0f%%", 100*(medians[1]/medians[0]-1), 20)
	table.Target("the primary", service.Primary(), "still "+string(primary), service.Primary() == string(primary))
}

// BenchmarkLimpingPrimary shows how soon a primary is replaced once its links lose packets, or its host stalls it.
func BenchmarkLimpingPrimary(b *testing.B) {
	const calm, target = 3 * time.Second, 10 * time.Second
	for _, fault := range faults.Limps {
		b.Run(fault.Name, func(b *testing.B) {
			table, c := NewTable(b), Up(b, lossySites(), StateBytes())
			service := Deploy(c, Quaystall(), Seed(b, StateBytes()), homeSite)
			primary := service.AwaitRedundant().Primary
			defer CollectRarely()()
			clients := service.Load(load.Config{Rate: *lossyRate})
			Hold(b, calm)
			struck := clients.Elapsed()
			blow := faults.New(service, clients, 1).Strike(fault, string(primary.Node))
			Hold(b, Length(15*time.Second))
			after := span{struck + target, clients.Elapsed()}
			blow.Mend()
			clients.Check(check.Options{Timeout: checkTimeout})
			waits, replaced := check.Waits(clients.Record()), check.Forever
			for _, w := range waits {
				if answered := w.Kind == load.Write && w.Wait != check.Forever; answered && w.Primary != string(primary.Site) {
					replaced = min(replaced, w.Due+w.Wait-struck)
				}
			}
			table.AtMost("another primary answers after", "%.1f s", replaced.Seconds(), target.Seconds())
			table.Notef("writes' median", "%.0f ms before, and %.0f ms from 10 s on",
				finiteMillis(span{0, struck}.spread(waits, load.Write).P50), finiteMillis(after.spread(waits, load.Write).P50))
		})
	}
}
