package bench

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var readsRate = flag.Float64("reads-rate", 6000, "the requests a second of BenchmarkReads, writes included")

// readsWarmUp is left out of the figures: readers start, and their caches fill.
const readsWarmUp = 5 * time.Second

// BenchmarkReads spreads the peak load evenly over the reference network, with
// a full copy on each continent, and measures where and how soon reads are answered.
func BenchmarkReads(b *testing.B) {
	for _, readers := range []string{"live", "snapshot"} {
		for _, level := range []string{"session", "linearizable"} {
			b.Run(readers+"-"+level, func(b *testing.B) { benchmarkReads(b, readers, level) })
		}
	}
}

func benchmarkReads(b *testing.B, readers, level string) {
	table := NewTable(b)
	c := Up(b, Reference(1), StateBytes())
	service := Deploy(c, Quaystall().With(rig.Spec{"readers": readers, "consistency": level}), Seed(b, StateBytes()), Continents[0][0])
	for _, sites := range Continents[1:] {
		c.Run("copy", "add", service.Name, "--site", sites[0])
	}

	defer CollectRarely()()
	clients := service.Load(load.Config{Rate: *readsRate})
	Hold(b, readsWarmUp)
	from, before := clients.Elapsed(), c.Sample()
	Hold(b, Length(30*time.Second))
	until, after := clients.Elapsed(), c.Sample()
	clients.Check(check.Options{})

	record, err := load.ReadFile(clients.Path)
	must(b, err)
	waits := slices.DeleteFunc(check.Waits(record), func(w check.Wait) bool { return w.Due < from || w.Due > until })
	reportReads(table, waits, level, readers == "live")
	reportHops(table, waits)
	reportReaders(table, c, before, after)
}

// reportReads holds only live readers to the targets.
func reportReads(table *Table, waits []check.Wait, level string, targets bool) {
	const wantNearPercent, wantMedianMillis = 99, 2
	var late []time.Duration
	for _, w := range waits {
		late = append(late, w.Late)
	}
	table.Notef("generator late, p50 and p99", "%.2f, %.2f ms", quantileMillis(late, 0.5), quantileMillis(late, 0.99))

	all, afterWrite := splitReads(waits)
	for _, group := range []struct {
		name  string
		reads []check.Wait
	}{{"reads", all}, {"reads straight after a write", afterWrite}} {
		near, excess := measureReads(group.reads, level)
		table.Notef(group.name, "%d", len(group.reads))
		switch name := "  on the client's continent"; {
		case level != "session":
		case targets:
			table.AtLeast(name, "%.2f%%", near, wantNearPercent)
		default:
			table.Notef(name, "%.2f%%", near)
		}
		if name, median := "  median excess", quantileMillis(excess, 0.5); targets && len(group.reads) == len(all) {
			table.AtMost(name, "%.2f ms", median, wantMedianMillis)
		} else {
			table.Notef(name, "%.2f ms", median)
		}
		table.Notef("  p90, p99 excess", "%.2f, %.2f ms", quantileMillis(excess, 0.9), quantileMillis(excess, 0.99))
	}
	_, excess := measureReads(withoutTeleports(waits), level)
	table.Notef("reads of clients no faster than the network", "%s", percentiles(excess))
	for _, site := range slices.Concat(Continents...) {
		near, excess := measureReads(slices.DeleteFunc(slices.Clone(all), func(w check.Wait) bool { return w.Site != site }), level)
		table.Notef("reads from "+site, "%.1f%% near; %.2f, %.2f ms", near, quantileMillis(excess, 0.5), quantileMillis(excess, 0.99))
	}
}

// splitReads returns the reads, and those of them that a client made as soon as its write was answered.
func splitReads(waits []check.Wait) (all, afterWrite []check.Wait) {
	slices.SortFunc(waits, func(a, b check.Wait) int { return cmp.Compare(a.Due, b.Due) })
	previous := map[uint32]check.Wait{}
	for _, w := range waits {
		if w.Kind == load.Read {
			all = append(all, w)
			if p := previous[w.Client]; p.Kind == load.Write && p.Wait != check.Forever && w.Due-p.Due-p.Wait < time.Millisecond {
				afterWrite = append(afterWrite, w)
			}
		}
		previous[w.Client] = w
	}
	return all, afterWrite
}

// withoutTeleports returns the reads, less those of a client that was answered at another
// site so lately that not even a packet could have come from there. waits are in order.
func withoutTeleports(waits []check.Wait) (reads []check.Wait) {
	topology, previous := Reference(1), map[uint32]check.Wait{}
	for _, w := range waits {
		p := previous[w.Client]
		if w.Kind == load.Read && (p.Site == "" || p.Site == w.Site || w.Due-p.Due-p.Wait >= topology.RTT(p.Site, w.Site)/2) {
			reads = append(reads, w)
		}
		previous[w.Client] = w
	}
	return reads
}

// reportHops says where the time of reads went, by their Server-Timing.
func reportHops(table *Table, waits []check.Wait) {
	duration := func(millis float32) time.Duration { return time.Duration(millis * float32(time.Millisecond)) }
	var client, forwarding, queue, app, commit []time.Duration
	topology := Reference(1)
	for _, w := range withoutTeleports(waits) {
		t := w.Timing
		if w.Wait == check.Forever {
			continue
		}
		client = append(client, w.Wait-w.Late-duration(t.ForwardingMillis+t.QueueMillis+t.AppMillis+t.CommitMillis))
		if w.Site != w.ServedBy {
			forwarding = append(forwarding, duration(t.ForwardingMillis)-topology.RTT(w.Site, w.ServedBy))
		}
		queue, app, commit = append(queue, duration(t.QueueMillis)), append(app, duration(t.AppMillis)), append(commit, duration(t.CommitMillis))
	}
	table.Notef("between client and gateway", "%s", percentiles(client))
	table.Notef("forwarding, beyond the round trip", "%s", percentiles(forwarding))
	table.Notef("waiting for a reader", "%s", percentiles(queue))
	table.Notef("in the app", "%s", percentiles(app))
	table.Notef("waiting for a lease or a commit", "%s", percentiles(commit))
}

func percentiles(times []time.Duration) string {
	return fmt.Sprintf("p50 %.2f, p90 %.2f, p99 %.2f ms", quantileMillis(times, 0.5), quantileMillis(times, 0.9), quantileMillis(times, 0.99))
}

func measureReads(reads []check.Wait, level string) (nearPercent float64, excess []time.Duration) {
	topology, near := Reference(1), 0
	for _, w := range reads {
		excess = append(excess, Excess(topology, level, w))
		if ContinentOf(w.ServedBy) == ContinentOf(w.Site) {
			near++
		}
	}
	return 100 * float64(near) / float64(len(reads)), excess
}

func quantileMillis(times []time.Duration, q float64) float64 {
	if len(times) == 0 {
		return check.Forever.Seconds() * 1000
	}
	slices.Sort(times)
	return times[int(q*float64(len(times)))].Seconds() * 1000
}

func reportReaders(table *Table, c *rig.Cluster, before, after rig.Sample) {
	seconds := after.At.Sub(before.At).Seconds()
	for _, node := range c.Nodes() {
		metrics := c.Metrics(node.Name)
		total := func(name string) float64 { return metrics.Sum("driftwell_reader_" + name + "_total") }
		if total("starts") == 0 {
			continue
		}
		was, is := before.Nodes[node.Name], after.Nodes[node.Name]
		table.Notef(fmt.Sprint("reader at ", node.Site), "%.0f starts, %.0f advances; the node took %.1f cores",
			total("starts"), total("advances"), (is.CPU-was.CPU).Seconds()/seconds)
	}
}
