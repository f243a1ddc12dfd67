package bench

// Nodes with a core each, so that one can be full while another is empty.

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/rig"
)

var heirRate = flag.Float64("heir-rate", 20, "the writes a second of each market in BenchmarkHeirs")

func newSmallFleet(b *testing.B, topology devcluster.Topology, direct bool) *fleet {
	for i := range topology.Sites {
		topology.Sites[i].Cores = 1
	}
	c := rig.UpWith(b, devcluster.Options{Topology: topology, Direct: direct})
	return newFleet(b, c, devFaults{c})
}

func (f *fleet) nodesAt(site id.Site) []admin.NodeStatus {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(n admin.NodeStatus) bool { return n.Site != site })
}

// primaries says how many of the markets each node leads.
func (h *harbour) primaries() string {
	counts := map[id.Node]int{}
	for _, m := range h.markets {
		s, err := h.client.Status(h.b.Context(), id.InstanceOf(h.spec["name"].(string), m.key))
		must(h.b, err)
		counts[s.Primary.Node]++
	}
	var each []string
	for _, node := range slices.Sorted(maps.Keys(counts)) {
		each = append(each, fmt.Sprint(node, ":", counts[node]))
	}
	return fmt.Sprint(each)
}

// BenchmarkCrowdedMachine saturates one machine with twelve markets, and then gives its site two empty ones.
func BenchmarkCrowdedMachine(b *testing.B) {
	const markets, clients, rounds = 12, 48, 6
	// The first and the last site hold only backups and witnesses, and share a core if there are four.
	topology := rig.Sites(0, "near", "hub", "third")
	topology.Sites[1].Nodes = 3
	f := newSmallFleet(b, topology, true)
	defer CollectRarely()()
	hub := f.nodesAt("hub")
	drain := func(flags ...string) {
		for _, node := range hub[1:] {
			f.Run(append([]string{"node", "drain", string(node.Name)}, flags...)...)
		}
	}
	drain()
	h := f.newHarbour(nil, markets, hub[:1])
	h.each(h.markets, len(hub), h.book)
	for i, m := range h.markets {
		m.home = hub[i%len(hub)]
	}
	drain("--undo")
	var rates []float64
	for i := range rounds {
		length := Length(20 * time.Second)
		r := h.measure(func() []time.Duration { return h.load(clients, length) })
		f.table.Notef(fmt.Sprint("until ", time.Duration(i+1)*length), "%v; primaries %s", r, h.primaries())
		Progressf("\n%s", f.Run("nodes"))
		rates = append(rates, r.perSecond)
	}
	f.table.Notef("the last round, against the first", "%.2f×", rates[rounds-1]/rates[0])
	h.each(h.markets, len(hub), h.audit)
}

// pace books at each market at an even rate, and counts each wait from when its booking was due.
func (h *harbour) pace(markets []*market, perSecond float64, length time.Duration) (waits []time.Duration) {
	var running sync.WaitGroup
	var mu sync.Mutex
	gap, began := time.Duration(float64(time.Second)/perSecond/float64(len(markets))), time.Now()
	for i := 0; time.Duration(i)*gap < length; i++ {
		due := began.Add(time.Duration(i) * gap)
		Hold(h.b, time.Until(due))
		running.Go(func() {
			if err := h.book(markets[i%len(markets)]); err != nil {
				h.b.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(due))
		})
	}
	running.Wait()
	return waits
}

// BenchmarkHeirs loses a busy site whose nearest neighbour is busy too, while two farther sites are idle.
func BenchmarkHeirs(b *testing.B) {
	const ofLost, ofNeighbour = 8, 6
	topology := rig.Sites(8*time.Millisecond, "lost", "neighbour", "spare1", "spare2")
	topology.RTTMillis["lost"]["neighbour"] = 4
	f := newSmallFleet(b, topology, false)
	defer CollectRarely()()
	h := f.newHarbour(nil, ofLost+ofNeighbour, f.nodesAt("lost"))
	lost, kept := h.markets[:ofLost], h.markets[ofLost:]
	for _, m := range kept {
		m.home = f.nodesAt("neighbour")[0]
	}
	h.each(h.markets, 2, h.book)
	phase := func(name string, length time.Duration) check.Spread {
		var both sync.WaitGroup
		var others check.Spread
		both.Go(func() { others = check.NewSpread(h.pace(lost, *heirRate, length)) })
		own := check.NewSpread(h.pace(kept, *heirRate, length))
		both.Wait()
		f.table.Notef(name, "median and p99: the neighbour's %.0f and %.0f ms, the lost site's %.0f and %.0f ms",
			finiteMillis(own.P50), finiteMillis(own.P99), finiteMillis(others.P50), finiteMillis(others.P99))
		return own
	}
	phase("settling", Length(100*time.Second))
	before := phase("before the loss", lossWindow)
	Progressf("primaries %s\n%s", h.primaries(), f.Run("nodes"))

	f.nodes = slices.DeleteFunc(f.nodes, func(n admin.NodeStatus) bool { return n.Site == "lost" })
	for i, m := range lost {
		m.home = f.nodes[i%len(f.nodes)]
	}
	f.faults.loseSite("lost")
	var first round
	var writing sync.WaitGroup
	writing.Go(func() {
		first.Spread = check.NewSpread(h.pace(lost, 1e3, time.Millisecond))
	})
	after := phase("after the loss", lossWindow)
	writing.Wait()
	f.table.AtMost("all the lost site's markets take writes", "%.0f ms", finiteMillis(first.Max), 5000)
	f.table.AtMost("the neighbour's p99, against before", "%.1f×", float64(after.P99)/float64(before.P99), 2)
	phase("later", lossWindow)
	h.each(h.markets, len(f.nodes), h.audit)
}
