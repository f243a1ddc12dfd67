package bench

import (
	"cmp"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	starvedRates = flag.String("starved-rates", "3000", "the requests a second of each phase of BenchmarkStarved")
	starvedNodes = flag.Int("starved-nodes", 2, "the nodes at each site that has clients in BenchmarkStarved")
	nearCopy     = flag.Bool("near-copy", false, "BenchmarkStarved's near voter is a full copy, and not a witness")
)

// The sites of BenchmarkStarved, from the reference network.
const starvedHome, starvedNear, starvedFar = "paris", "amsterdam", "newyork"

// BenchmarkStarved sends one continent's requests to a primary whose machine cannot serve them all, while a copy
// across an ocean is idle. Use -home-cores, -cores and -noise-percent to set what the machines have.
func BenchmarkStarved(b *testing.B) {
	for _, level := range levels {
		b.Run(level, func(b *testing.B) { runStarved(b, level) })
	}
}

func starvedSites() devcluster.Topology {
	topology, reference := rig.Sites(0, starvedHome, starvedNear, starvedFar), Reference(1)
	for from, row := range topology.RTTMillis {
		for to := range row {
			row[to] = millis(reference.RTT(from, to))
		}
	}
	topology = withRoom(topology, StateBytes())
	topology.Sites[0].Nodes, topology.Sites[1].Nodes = *starvedNodes, *starvedNodes
	topology.Sites[0].Cores, topology.LinkMbit = cmp.Or(*homeCores, 2), 10_000
	return topology
}

func runStarved(b *testing.B, level string) {
	table, c := NewTable(b), rig.Up(b, starvedSites())
	spec := Quaystall().With(rig.Spec{"consistency": level, "placement": "manual"})
	service := Deploy(c, spec, Seed(b, StateBytes()), starvedHome)
	service.AwaitRedundant()
	c.Run("copy", "add", service.Name, "--site", starvedFar)
	if !*nearCopy {
		c.Run("copy", "remove", service.Name, "--site", starvedNear)
	}
	primary := string(service.AwaitRedundant().Primary.Node)

	restore := CollectRarely()
	var rate atomic.Int64
	rate.Store(500)
	clients := service.Load(Clients(load.Config{Mix: dayMix(), Demand: func(site string, _ time.Duration) float64 {
		if site == starvedFar {
			return 0
		}
		return float64(rate.Load()) / 2
	}}))
	Hold(b, usualWarmUp)
	var spans []span
	var costs []cost
	for text := range strings.SplitSeq(*starvedRates, ",") {
		perSecond, err := strconv.ParseInt(text, 10, 64)
		must(b, err)
		rate.Store(perSecond)
		from, before := clients.Elapsed(), c.Sample()
		Progressf("%d requests/s; the primary is %s", perSecond, primary)
		Hold(b, Length(30*time.Second))
		spans, costs = append(spans, span{from, clients.Elapsed()}), append(costs, cost{before: before, after: c.Sample()})
	}
	restore()
	clients.Check(check.Options{Timeout: checkTimeout})

	record := clients.Record()
	all := newRequests(check.Waits(record), level)
	for i, phase := range costs {
		phase.requests = all.those(func(r request) bool { return spans[i].holds(r.Due) })
		table.Notef("load", "%.0f reads/s, %.0f writes/s", phase.rate(load.Read), phase.rate(load.Write))
		table.Notef("  cores", "%.2f for the primary's node, %.2f for its containers",
			phase.cores(primary, nodeCPU), phase.cores(primary, appCPU))
		reportStarved(table, phase)
		table.AtMost("  refused attempts", "%.0f", overloadedIn(record, spans[i]), 0)
		table.AtMost("  never answered", "%.0f", float64(phase.unanswered()), 0)
	}
	table.Target("the primary", service.Primary(), "still "+primary, service.Primary() == primary)
}

func reportStarved(table *Table, phase cost) {
	reads, writes := phase.of(load.Read).those(request.possibleRead), phase.of(load.Write)
	var shares []string
	for _, site := range []string{starvedHome, starvedNear, starvedFar} {
		there := reads.those(func(r request) bool { return r.ServedBy == site })
		shares = append(shares, fmt.Sprintf("%s %.1f%%", site, percent(len(there), len(reads))))
	}
	table.Notef("  reads served by", "%s", strings.Join(shares, ", "))
	table.Notef("  reads' excess", "%s", percentiles(reads.excesses()))
	table.Notef("  writes' excess", "%s", percentiles(writes.excesses()))
	var sum load.Timing
	for _, w := range writes {
		sum.QueueMillis += w.Timing.QueueMillis
		sum.AppMillis += w.Timing.AppMillis
		sum.CommitMillis += w.Timing.CommitMillis
	}
	count := float32(len(writes))
	table.Notef("  writes' means", "queue %.0f, app %.0f, commit %.0f ms",
		sum.QueueMillis/count, sum.AppMillis/count, sum.CommitMillis/count)
}
