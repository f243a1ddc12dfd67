package bench

import (
	"flag"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// The default leaves the copy's one core some room while it is calm. At 4,500 it has none.
var slowCopyRate = flag.Float64("slow-copy-rate", 1000, "the requests a second of BenchmarkSlowCopy, writes included")

// hindrance stops a copy for a part of each period. The copy's node has one core.
type hindrance struct {
	name            string
	stopped, period time.Duration
	// wholeNode stops the node's process too. Its gateway stops with it, so its site is given no clients meanwhile.
	wholeNode bool
}

var hindrances = []hindrance{
	{name: "calm", period: time.Second},
	{"a reader with 0.1 cores", 90 * time.Millisecond, 100 * time.Millisecond, false},
	{"a reader stopped 200 ms/s", 200 * time.Millisecond, time.Second, false},
	{"a node stopped 200 ms/s", 200 * time.Millisecond, time.Second, true},
	{"a node with 0.1 cores", 90 * time.Millisecond, 100 * time.Millisecond, true},
}

// BenchmarkSlowCopy hinders the copy at Seoul, which is also the nearest to Busan, and measures what that costs reads.
func BenchmarkSlowCopy(b *testing.B) {
	for _, level := range levels {
		b.Run(level, func(b *testing.B) { runSlowCopy(b, level) })
	}
}

func runSlowCopy(b *testing.B, level string) {
	const toNextCopy, margin = 30 * time.Millisecond, 50 * time.Millisecond
	topology := rig.Sites(toNextCopy, "tokyo", "osaka", "busan", "seoul")
	topology.RTTMillis["tokyo"]["osaka"], topology.RTTMillis["busan"]["seoul"], topology.Sites[3].Cores = 10, 10, 1
	c := Up(b, topology, StateBytes())
	service := Deploy(c, Quaystall().With(rig.Spec{"consistency": level}), Seed(b, StateBytes()), "tokyo")
	c.Run("copy", "add", service.Name, "--site", "seoul")

	defer CollectRarely()()
	var seoulIsClosed atomic.Bool
	shares := map[string]float64{"tokyo": 0.6, "busan": 0.2, "seoul": 0.2}
	clients := service.Load(Clients(load.Config{Demand: func(site string, _ time.Duration) float64 {
		if site == "seoul" && seoulIsClosed.Load() {
			return 0
		}
		return *slowCopyRate * shares[site]
	}}))
	Hold(b, readsWarmUp)
	var spans []span
	for _, h := range hindrances {
		seoulIsClosed.Store(h.wholeNode)
		Hold(b, time.Second)
		from := clients.Elapsed()
		h.apply(b, c, "seoul-1", Length(20*time.Second))
		spans = append(spans, span{from, clients.Elapsed()})
	}
	clients.Check(check.Options{Timeout: checkTimeout})

	table, record := NewTable(b), clients.Record()
	all := newRequests(check.Waits(record), level)
	for i, h := range hindrances {
		reads := func(s span, sites ...string) requests {
			return all.those(func(w request) bool {
				return w.possibleRead() && s.holds(w.Due) && slices.Contains(sites, w.Site)
			})
		}
		p99 := func(s span, site string) float64 {
			return quantileMillis(reads(s, site).times(func(w request) time.Duration { return w.Wait }), 0.99)
		}
		sites := []string{"busan", "seoul"}
		if h.wholeNode {
			sites = sites[:1]
		}
		near := reads(spans[i], sites...)
		atCopy := near.those(func(w request) bool { return w.ServedBy == "seoul" })
		table.Notef(h.name, "it served %.1f%%", percent(len(atCopy), len(near)))
		if i == 0 {
			table.Notef("  p99", "%.1f ms at Busan, %.1f at Seoul", p99(spans[0], "busan"), p99(spans[0], "seoul"))
			if level == "session" {
				table.AtLeast("  near reads", "%.1f%%", percent(len(atCopy), len(near)), 99.5)
			}
			continue
		}
		var growth float64
		for _, site := range append(sites, "tokyo") {
			growth = max(growth, p99(spans[i], site)-p99(spans[0], site))
		}
		table.AtMost("  worst growth of a p99", "%.0f ms", growth, millis(toNextCopy+margin))
		table.AtMost("  refused attempts", "%.0f", overloadedIn(record, spans[i]), overloadedIn(record, spans[0]))
	}
}

func (h hindrance) apply(b *testing.B, c *rig.Cluster, name string, length time.Duration) {
	status, err := c.Status(b.Context())
	must(b, err)
	node := status.Node(name)
	pids := node.ContainerPids
	if h.wholeNode {
		pids = append(pids, node.Pid)
	}
	signal := func(signal unix.Signal) {
		for _, pid := range pids {
			_ = unix.Kill(pid, signal) // A reader may have ended.
		}
	}
	defer signal(unix.SIGCONT)
	for range length / h.period {
		if h.stopped > 0 {
			signal(unix.SIGSTOP)
			Hold(b, h.stopped)
			signal(unix.SIGCONT)
		}
		Hold(b, h.period-h.stopped)
	}
}

// overloadedIn counts the attempts, at reads and writes, that were refused as overloaded.
func overloadedIn(record *load.Record, s span) (count float64) {
	for _, a := range record.Attempts {
		if s.holds(a.Sent) && a.Code == "overloaded" {
			count++
		}
	}
	return count
}
