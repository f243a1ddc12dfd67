package bench

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	fleetNodes    = flag.String("fleet-nodes", "10,70", "the sizes of cluster to run the fleet on, unless there is a -cluster")
	fleetServices = flag.String("fleet-services", "500,5000", "the numbers of services at which to measure the idle fleet")
	fleetRate     = flag.Float64("fleet-rate", 1000, "the tenants' requests a second, all together")
	// tenantSleep is far below the default, so that the benchmark need not wait for that.
	tenantSleep = flag.Duration("fleet-sleep", 15*time.Second, "the services' sleep; below 10s no app dozes")
	fleetPhases = flag.String("fleet-phases", "wake,day,hostile,loss,restart", "what to measure besides the idle fleet")
	fleetAgain  = flag.Bool("fleet-again", false, "use the tenants that an earlier run left on the -cluster")
)

const (
	// settleTime lets sleeping members suspend their copies, and quiet nodes give back memory.
	settleTime = 30 * time.Second
	idleWindow = 20 * time.Second
	wakeTrials = 100
)

// fleet is a cluster with many tenants, each of which has one service.
type fleet struct {
	*rig.Cluster
	b      *testing.B
	table  *Table
	client *admin.Client
	faults fleetFaults
	nodes  []admin.NodeStatus
	// tenants are in order of popularity.
	tenants []fleetTenant
	// operatorOwnsAll deploys their services with no tenant.
	operatorOwnsAll bool
}

// BenchmarkFleet runs a hosting company: see README.md.
func BenchmarkFleet(b *testing.B) {
	if *clusterConfig != "" {
		runFleet(b, rig.Attach(b, *clusterConfig), faultsByHand{})
		return
	}
	for _, nodes := range numbers(b, *fleetNodes) {
		b.Run(fmt.Sprint(nodes, "-nodes"), func(b *testing.B) {
			c := rig.Up(b, fleetTopology(nodes))
			runFleet(b, c, devFaults{c})
		})
	}
}

func numbers(b *testing.B, list string) (all []int) {
	for text := range strings.SplitSeq(list, ",") {
		n, err := strconv.Atoi(text)
		must(b, err)
		all = append(all, n)
	}
	return all
}

func phase(name string) bool { return slices.Contains(strings.Split(*fleetPhases, ","), name) }

// fleetTopology has one node at each site: the reference network's, and invented ones.
func fleetTopology(nodes int) devcluster.Topology {
	positions := [][2]float64{{35.7, 139.7}, {37.6, 127}, {48.9, 2.4}, {52.4, 4.9}, {40.7, -74}, {43.7, -79.4}}
	topology := Reference(1)
	for i, at := range positions {
		topology.Sites[i].Lat, topology.Sites[i].Lon = at[0], at[1]
	}
	for _, site := range days.Invent(nodes-len(positions), 1).Sites {
		topology.Sites = append(topology.Sites, devcluster.Site{Name: string(site.Name), Lat: site.Lat, Lon: site.Lon})
	}
	return topology
}

func newFleet(b *testing.B, c *rig.Cluster, faults fleetFaults) *fleet {
	f := &fleet{Cluster: c, b: b, table: NewTable(b), client: admin.NewClient(c.ClientConfig()), faults: faults}
	b.Cleanup(f.client.Close)
	f.table.AsTheyCome = true
	var err error
	f.nodes, err = f.client.Nodes(b.Context())
	must(b, err)
	f.table.Notef("nodes", "%d, at %d sites", len(f.nodes), len(f.sites()))
	return f
}

func runFleet(b *testing.B, c *rig.Cluster, faults fleetFaults) {
	f := newFleet(b, c, faults)
	var empty idleCost
	if !*fleetAgain {
		empty = f.measureIdle("no services", idleCost{})
	}
	var alone map[string]float64
	if phase("day") {
		alone = f.playDay("alone")
	}
	var fewer idleCost
	for _, services := range numbers(b, *fleetServices) {
		if *fleetAgain {
			f.adoptUpTo(services)
		} else {
			f.deployUpTo(services)
		}
		name := fmt.Sprint(services, " services")
		cost := f.measureIdle(name, empty)
		if fewer.members > 0 {
			// This leaves out what a node pays once, at its first use.
			f.table.AtMost(name+": each further idle member", "%.0f KB", (cost.memoryBytes-fewer.memoryBytes)/(cost.members-fewer.members)/1e3, 100)
		}
		fewer = cost
	}
	if phase("wake") {
		f.measureWakes()
	}
	if phase("day") {
		f.compareDay("beside the tenants", alone)
		if phase("hostile") {
			stop := f.harass()
			f.compareDay("beside a hostile tenant too", alone)
			stop()
		}
		f.measureIdle("after the load", empty)
	}
	if phase("restart") {
		f.measureRestart()
	}
	if phase("loss") {
		f.loseSites()
	}
}

func (f *fleet) sites() (sites []id.Site) {
	for _, node := range f.nodes {
		sites = append(sites, node.Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// scrape returns each node's metrics, in the order of the nodes.
func (f *fleet) scrape() []rig.Metrics {
	all := make([]rig.Metrics, len(f.nodes))
	var scraping sync.WaitGroup
	for i, node := range f.nodes {
		scraping.Go(func() { all[i] = f.Metrics(string(node.Name)) })
	}
	scraping.Wait()
	return all
}

func total(scraped []rig.Metrics, name string) (sum float64) {
	for _, metrics := range scraped {
		sum += metrics.Sum(name)
	}
	return sum
}

// idleCost is summed over all nodes.
type idleCost struct{ members, memoryBytes, goroutines, descriptors float64 }

// measureIdle charges members with all that nodes hold beyond what they did when
// empty, so each also bears its share of the node's mirror of the catalog.
func (f *fleet) measureIdle(name string, empty idleCost) idleCost {
	for deadline := time.Now().Add(rig.Patience); ; Hold(f.b, *tenantSleep/3) {
		scraped := f.scrape()
		awake := total(scraped, "driftwell_member_role") - total(scraped, "driftwell_member_asleep")
		if awake == 0 || time.Now().After(deadline) {
			f.table.AtMost(name+": members that stay awake", "%.0f", awake, 0)
			break
		}
	}
	Hold(f.b, settleTime)
	began, before := time.Now(), f.scrape()
	Hold(f.b, idleWindow)
	window, after := time.Since(began), f.scrape()
	var cpu []float64
	for i := range after {
		cpu = append(cpu, 100*(after[i].Sum("process_cpu_seconds_total")-before[i].Sum("process_cpu_seconds_total"))/window.Seconds())
	}
	slices.Sort(cpu)
	cost, nodes := idleCost{
		total(before, "driftwell_member_role"), total(before, "driftwell_memory_bytes"), total(before, "go_goroutines"), total(before, "process_open_fds"),
	}, float64(len(f.nodes))
	f.table.Notef(name+": a node", "%.0f members, %.1f MB, %.0f goroutines, %.0f descriptors, %.1f%% of a core",
		cost.members/nodes, cost.memoryBytes/nodes/1e6, cost.goroutines/nodes, cost.descriptors/nodes, cpu[len(cpu)/2])
	f.table.AtMost(name+": the busiest idle node", "%.1f%% of a core", cpu[len(cpu)-1], 5)
	if cost.members > 0 && !*fleetAgain {
		f.table.AtMost(name+": an idle member", "%.0f KB", (cost.memoryBytes-empty.memoryBytes)/cost.members/1e3, 100)
	}
	Progressf("%s: %+v, %.1f%% of a core", name, cost, cpu[len(cpu)/2])
	return cost
}

// measureWakes asks at the primary's own gateway, and allows nothing for the app's start or the network.
func (f *fleet) measureWakes() {
	waits := map[bool][]time.Duration{}
	for i := range min(wakeTrials, len(f.tenants)) {
		tenant, write := f.tenants[len(f.tenants)-1-i], i%2 == 0
		waits[write] = append(waits[write], tenant.ask(f.b.Context(), tenant.home, write))
	}
	for write, name := range map[bool]string{false: "a read", true: "a write"} {
		spread := check.NewSpread(waits[write])
		f.table.Notef("a sleeping service answers "+name, "median %.0f ms, the app's start included", finiteMillis(spread.P50))
		f.table.AtMost("a sleeping service answers "+name+", at worst", "%.0f ms", finiteMillis(spread.Max), 300)
	}
}

// referenceSites is a stage of the fleet's nodes at the reference sites, on which nothing is struck.
type referenceSites struct {
	stage
	nodes []admin.NodeStatus
}

func (r referenceSites) gateways() (gateways []load.Gateway) {
	for _, node := range r.nodes {
		if ContinentOf(string(node.Site)) >= 0 {
			gateways = append(gateways, load.Gateway{Site: string(node.Site), URL: "http://" + node.Gateway})
		}
	}
	return gateways
}

// playDay plays a short day of the main job at each level, with its copies made beforehand and no faults.
func (f *fleet) playDay(name string) map[string]float64 {
	length, figures := Length(2*time.Minute), map[string]float64{}
	for _, level := range levels {
		spec := Quaystall().With(rig.Spec{"consistency": level, "placement": "auto", "sites": slices.Concat(Continents...)})
		d := &day{Service: Deploy(f.Cluster, spec, Seed(f.b, StateBytes()), Continents[0][0]), b: f.b, stage: referenceSites{nodes: f.nodes}, level: level}
		d.settle()
		d.begin(ReferenceDay(length))
		d.until(length)
		d.end()
		f.Run("delete", d.Name, "--yes")
		got := waitFigures(d.report, d.waits, level, nil)
		figures[level+" mean wait"], figures[level+" p99 excess"] = got["mean"], got["score"]
		f.table.Notef(fmt.Sprintf("the main job %s, %s", name, level), "%.0f requests, mean %.1f ms, p99 excess %.1f ms", got["requests"], got["mean"], got["score"])
		f.table.AtMost(fmt.Sprintf("the main job %s, %s: unanswered", name, level), "%.0f", got["unanswered"], 0)
		f.table.AtMost(fmt.Sprintf("the main job %s, %s: generator's p99 lateness", name, level), "%.2f ms", got["lateness"], maxLateMillis)
	}
	return figures
}

func (f *fleet) compareDay(name string, alone map[string]float64) {
	stopCrowd := f.crowd()
	beside := f.playDay(name)
	f.noteCrowd("the tenants meanwhile", stopCrowd())
	for _, level := range levels {
		for _, figure := range []string{level + " mean wait", level + " p99 excess"} {
			f.table.AtMost(name+", against alone: "+figure, "%.2f×", beside[figure]/alone[figure], 1.1)
		}
	}
}
