package bench

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	apart     = flag.Bool("apart", true, "BenchmarkCost also sends the reads alone, to tell their cost from that of writes")
	homeCores = flag.Int("home-cores", 0, "confine the nodes at the primary's site in BenchmarkCost to that many cores each")
	profiles  = flag.String("profiles", "", "a directory in which BenchmarkCost keeps profiles of CPU and allocations from the primary's node, a gateway's and a backup's")
)

// costSite is the first of the reference sites. The primary's neighbour there holds no member,
// because the members of a group are at different sites.
const costSite = "tokyo"

// BenchmarkCost is the processor time that a request takes at each hop, at the main job's
// peak, with its sites, clients and copies but with no moves or faults. The cost of a read
// comes from a second run of the reads alone, and all the rest is put down to the writes.
func BenchmarkCost(b *testing.B) {
	for _, level := range levels {
		b.Run(level, func(b *testing.B) {
			table, hops := NewTable(b), deployForCost(b, level, "")
			mix := dayMix()
			peak := hops.measure(mix, 1, level)
			var reads cost
			if *apart {
				share := 1 - mix.Writes
				mix.Writes = readersMix.Writes
				reads = hops.measure(mix, share, level+"-reads")
			}
			hops.report(table, peak, reads)
		})
	}
}

// hops is a service, and the nodes that stand for each step of its requests.
type hops struct {
	*rig.Service
	b                        *testing.B
	primary, gateway, backup string
}

// deployForCost runs the program under test if binary is empty.
func deployForCost(b *testing.B, level, binary string) hops {
	topology := Reference(2)
	topology.Sites[0].Cores, topology.LinkMbit = *homeCores, 10_000 // which only shortens the copying
	c := rig.UpWith(b, devcluster.Options{Topology: withRoom(topology, StateBytes()), Binary: binary})
	h := hops{Service: Deploy(c, Quaystall().With(rig.Spec{"consistency": level}), Seed(b, StateBytes()), costSite), b: b}
	h.AwaitRedundant()
	for _, site := range []string{"seoul", "paris", "newyork"} {
		c.Run("copy", "add", h.Name, "--site", site)
	}
	for _, member := range h.AwaitRedundant().Members {
		if member.Site == "seoul" {
			h.backup = string(member.Node)
		}
	}
	h.primary, h.gateway = h.Primary(), costSite+"-1"
	if h.gateway == h.primary {
		h.gateway = costSite + "-2"
	}
	awaitIndex(c, h.primary)
	return h
}

// cost is what a steady load took.
type cost struct {
	before, after rig.Sample
	requests      requests
	// entered is how many requests came in at the gateway's node, and mountRequests how many the primary's mounts got.
	entered, mountRequests float64
}

// measure sends that share of the peak, and checks every answer.
func (h hops) measure(mix load.Mix, share float64, name string) (c cost) {
	peak := func(site string, _ time.Duration) float64 { return share * ReferenceDay(time.Hour)(site, 0) }
	restore := CollectRarely()
	clients := h.Load(Clients(load.Config{Demand: demandCurve(peak).scaled(), Mix: mix}))
	Hold(h.b, usualWarmUp)
	counts := func() (entered, mountRequests float64) {
		return h.Cluster.Metrics(h.gateway).Sum("driftwell_requests_total"), h.Cluster.Metrics(h.primary).Sum("driftwell_mount_requests_total")
	}
	entered, mountRequests := counts()
	from, length := clients.Elapsed(), Length(20*time.Second)
	c.before = h.Cluster.Sample()
	Progressf("measuring; the primary is %s", h.primary)
	if *profiles != "" {
		h.profile(name, length)
	} else {
		Hold(h.b, length)
	}
	c.after = h.Cluster.Sample()
	until := clients.Elapsed()
	c.entered, c.mountRequests = counts()
	c.entered, c.mountRequests = c.entered-entered, c.mountRequests-mountRequests
	restore()
	options := check.Options{Timeout: checkTimeout}
	switch { // A run of one kind alone has only a few of the other.
	case mix.Writes <= readersMix.Writes:
		options.MinWrites = 1
	case mix.Writes >= 0.99:
		options.MinReads = 1
	}
	clients.Check(options)
	c.requests = newSpread(h.b, clients.Path, h.Spec["consistency"].(string), from, until, func(*check.Wait) {}).steady
	return c
}

func (h hops) profile(name string, length time.Duration) {
	var taking sync.WaitGroup
	for hop, node := range map[string]string{"primary": h.primary, "gateway": h.gateway, "backup": h.backup} {
		for _, kind := range []string{"profile", "allocs"} {
			taking.Go(func() {
				data := h.Cluster.Admin(node, fmt.Sprintf("/debug/pprof/%s?seconds=%.0f", kind, length.Seconds()))
				must(h.b, os.WriteFile(filepath.Join(*profiles, name+"-"+hop+"."+kind), data, 0o644))
			})
		}
	}
	taking.Wait()
}

func (c cost) seconds() float64 { return c.after.At.Sub(c.before.At).Seconds() }

func (c cost) of(kind load.Kind) requests {
	return c.requests.those(func(r request) bool { return r.Kind == kind })
}

// rate is the requests of a kind in each second, over all sites.
func (c cost) rate(kind load.Kind) float64 { return float64(len(c.of(kind))) / c.seconds() }

func (c cost) cores(node string, cpu func(rig.Usage) time.Duration) float64 {
	return (cpu(c.after.Nodes[node]) - cpu(c.before.Nodes[node])).Seconds() / c.seconds()
}

func nodeCPU(u rig.Usage) time.Duration    { return u.CPU }
func appCPU(u rig.Usage) time.Duration     { return u.AppCPU }
func machineCPU(u rig.Usage) time.Duration { return u.CPU + u.FlusherCPU + u.AppCPU }

func (c cost) unanswered() int {
	return len(c.requests.those(func(r request) bool { return r.Wait == check.Forever }))
}

func (c cost) lateness() []time.Duration {
	return c.requests.times(func(r request) time.Duration { return r.Late })
}

// split divides what the peak takes in each second between its reads and its writes.
func split(peak, reads cost, perSecond func(cost) float64) (read, write float64) {
	read = perSecond(reads) / reads.rate(load.Read)
	return read, (perSecond(peak) - read*peak.rate(load.Read)) / peak.rate(load.Write)
}

func (h hops) report(table *Table, peak, reads cost) {
	// A hop's cost is divided by all the service's requests, or at a gateway by those that it took in.
	row := func(name, node string, share float64, cpu func(rig.Usage) time.Duration) {
		text := fmt.Sprintf("%.2f cores", peak.cores(node, cpu))
		if *apart {
			read, write := split(peak, reads, func(c cost) float64 { return 1e6 * c.cores(node, cpu) / share })
			text += fmt.Sprintf(": %4.0f µs a read, %4.0f a write", read, write)
		}
		table.Notef(name, "%s", text)
	}
	table.Notef("load", "%.0f reads/s, %.0f writes/s", peak.rate(load.Read), peak.rate(load.Write))
	row("a gateway's node", h.gateway, peak.entered/float64(len(peak.requests)), nodeCPU)
	row("the primary's machine", h.primary, 1, machineCPU)
	row("  its node", h.primary, 1, nodeCPU)
	row("  its flusher", h.primary, 1, func(u rig.Usage) time.Duration { return u.FlusherCPU })
	row("  its containers", h.primary, 1, appCPU)
	row("a backup's node", h.backup, 1, nodeCPU)
	row("  its reader", h.backup, 1, appCPU)
	if *apart && peak.mountRequests > 0 {
		read, write := split(peak, reads, func(c cost) float64 { return c.mountRequests / c.seconds() })
		table.Notef("round trips to the mount", "%.2f a read, %.2f a write", read, write)
	}
	table.Notef("never answered", "%d", peak.unanswered())
	table.Notef("reads' excess", "%s", percentiles(peak.of(load.Read).those(request.possibleRead).excesses()))
	table.Notef("writes' excess", "%s", percentiles(peak.of(load.Write).excesses()))
	table.Notef("the generator's lateness", "%s", percentiles(peak.lateness()))
}
