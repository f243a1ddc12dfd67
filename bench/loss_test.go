package bench

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	lossyRate = flag.Float64("lossy-rate", 1000, "requests a second in the benchmarks of packet loss")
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
	}
	table.AtMost("growth of the median", "%.0f%%", 100*(medians[1]/medians[0]-1), 20)
	table.Target("the primary", service.Primary(), "still "+string(primary), service.Primary() == string(primary))
}
