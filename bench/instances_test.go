package bench

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	instancesPerNode = flag.Int("instances-per-node", 1430, "that is 100,000 on 70 nodes, and 4,300 members on each")
	instancesAtOnce  = flag.Int("instances-at-once", 8, "how many keys are made or woken at once, for each node")
	instancesPhases  = flag.String("instances-phases", "idle,wake,release,restart,loss,audit",
		"what to measure once the instances are made; `census` restarts every node")
)

const (
	// instanceSleep is far below the default, or the containers of a burst of new keys would have to fit in memory.
	instanceSleep = 5 * time.Second
	// instancesPatience is twice the target for a release.
	instancesPatience = 20 * time.Minute
	// instanceTrials are timed one by one.
	instanceTrials = 40
)

// BenchmarkInstances makes many instances of Quaystall, and puts them through sleep, a release and faults.
func BenchmarkInstances(b *testing.B) {
	f := newMarketFleet(b)
	nodes := len(f.nodes)
	h := f.newHarbour(rig.Spec{"sleep": instanceSleep.String()}, *instancesPerNode*nodes, f.nodes)
	f.table.Notef("instances", "%d on %d nodes", len(h.markets), nodes)

	downs := total(f.scrape(), "driftwell_peer_downs_total")
	burst := h.each(h.markets[instanceTrials:], *instancesAtOnce*nodes, h.book)
	f.table.Notef("a burst of new keys", "%v", burst)
	f.table.AtLeast("a burst of new keys, at each node", "%.1f a second", burst.perSecond/float64(nodes), 1000.0/70)
	f.table.AtMost("nodes taken for down", "%.0f", total(f.scrape(), "driftwell_peer_downs_total")-downs, 0)
	h.awaitSleep("the burst")
	one := h.each(h.markets[:instanceTrials], 1, h.book)
	f.table.Notef("one new key at a time", "%v", one)
	f.table.AtMost("a new key's median", "%.0f ms", finiteMillis(one.P50), 300+2*finiteMillis(*marketRTT))
	h.awaitSleep("those")

	phases := map[string]func(){
		"idle": h.measureSleepers, "wake": h.measureWakes, "release": h.measureRelease,
		"restart": h.measureRestart, "census": h.measureCensus, "loss": h.measureLoss,
		"audit": func() {
			f.table.Notef("waking and auditing all", "%v", h.each(h.markets, *instancesAtOnce*nodes, h.audit))
		},
	}
	for name := range strings.SplitSeq(*instancesPhases, ",") {
		if phases[name] == nil {
			b.Fatalf("-instances-phases: there is no phase %q", name)
		}
		Progressf("phase: %s", name)
		phases[name]()
	}
}

// await returns how long it has waited.
func (h *harbour) await(what string, wanted func(status.Instances) bool) time.Duration {
	for began, looks := time.Now(), 1; ; looks++ {
		service, err := h.client.Status(h.b.Context(), h.spec["name"].(string))
		if err == nil && service.Instances != nil && service.Instances.Count > 0 && wanted(*service.Instances) {
			return time.Since(began)
		} else if time.Since(began) > instancesPatience {
			h.b.Fatalf("gave up waiting for %s: %+v, %v", what, service.Instances, err)
		} else if looks%15 == 0 {
			Progressf("waiting for %s: %.130s, %v", what, fmt.Sprintf("%+v", service.Instances), err)
		}
		Hold(h.b, time.Second)
	}
}

func allRedundant(s status.Instances) bool { return s.Redundant == s.Count && s.Problem == "" }

func (h *harbour) awaitSleep(after string) {
	took := h.await("sleep", func(s status.Instances) bool { return s.Awake == 0 && allRedundant(s) })
	h.table.Notef("all are asleep after "+after, "in %.0f s", took.Seconds())
}

func (h *harbour) measureSleepers() {
	Hold(h.b, settleTime)
	before, began := h.scrape(), time.Now()
	Hold(h.b, idleWindow)
	after, window := h.scrape(), time.Since(began)
	var members, megabytes, cpu []float64
	for i, node := range after {
		const seconds = "process_cpu_seconds_total"
		members = append(members, node.Sum("driftwell_instances"))
		megabytes = append(megabytes, node.Sum("driftwell_memory_bytes")/1e6)
		cpu = append(cpu, 100*(node.Sum(seconds)-before[i].Sum(seconds))/window.Seconds())
	}
	h.table.Notef("an idle node", "%.0f to %.0f members, at least %.0f MB",
		slices.Min(members), slices.Max(members), slices.Min(megabytes))
	h.table.AtMost("the largest idle node", "%.0f MB", slices.Max(megabytes), 300)
	h.table.AtMost("the busiest idle node", "%.1f%% of a core", slices.Max(cpu), 5)
}

func (h *harbour) measureWakes() {
	sleepers := h.markets[len(h.markets)-2*instanceTrials:]
	read, write := h.each(sleepers[:instanceTrials], 1, h.audit), h.each(sleepers[instanceTrials:], 1, h.book)
	h.table.Notef("a read wakes one", "%v", read)
	h.table.Notef("a write wakes one", "%v", write)
	h.table.AtMost("a wake's median", "%.0f ms", finiteMillis(max(read.P50, write.P50)), 60)
	h.awaitSleep("the wakes")
}

func (h *harbour) measureRelease() {
	var took time.Duration
	sweep := h.measure(func() []time.Duration {
		began := time.Now()
		// A command that is run the usual way has less time than the target.
		deploy := h.Command(h.b.Context(), "deploy", h.WriteSpec(h.spec.WithEnv("RELEASE", "2")))
		if printed, err := deploy.CombinedOutput(); err != nil {
			h.b.Fatalf("deploy: %v\n%s", err, printed)
		}
		h.await("the release", func(s status.Instances) bool { return s.Current == len(h.markets) })
		took = time.Since(began)
		return make([]time.Duration, len(h.markets))
	})
	h.table.AtMost("a release on all", "%.0f s", took.Seconds(), 600)
	h.table.Notef("a release on one", "%.1f ms of nodes' CPU", sweep.cpuMillis)
	h.awaitSleep("the release")
}

// strike returns the time of the last node's last answer before a fault.
func (h *harbour) strike(fault func(admin.NodeStatus)) time.Time {
	victim := h.nodes[len(h.nodes)-1]
	var striking sync.WaitGroup
	defer striking.Wait()
	striking.Go(func() { fault(victim) })
	return h.awaitSilence(victim)
}

func (h *harbour) measureRestart() {
	died := h.strike(func(victim admin.NodeStatus) { h.faults.restart(victim.Name) })
	h.awaitReturn("a node is killed and started", died)
}

func (h *harbour) measureCensus() {
	died := h.strike(func(admin.NodeStatus) {
		var restarting sync.WaitGroup
		for _, node := range h.nodes {
			restarting.Go(func() { h.faults.restart(node.Name) })
		}
		restarting.Wait()
	})
	h.awaitReturn("all nodes are killed and started", died)
}

func (h *harbour) awaitReturn(name string, died time.Time) {
	h.awaitHealthy(h.nodes[len(h.nodes)-1])
	healthy := time.Since(died)
	h.await("redundancy", allRedundant)
	h.table.Notef(name, "healthy after %.1f s, all redundant after %.0f s", healthy.Seconds(), time.Since(died).Seconds())
	h.awaitSleep("that")
}

func (h *harbour) measureLoss() {
	lost := h.strike(func(victim admin.NodeStatus) { h.faults.loseSite(victim.Site) })
	victim := h.nodes[len(h.nodes)-1]
	h.nodes = h.nodes[:len(h.nodes)-1]
	for i, m := range h.markets {
		if m.home.Name == victim.Name {
			m.home = h.nodes[i%len(h.nodes)]
		}
	}
	h.await("the loss to be noticed", func(s status.Instances) bool { return !allRedundant(s) })
	h.await("the repairs", allRedundant)
	late := time.Since(lost) - mover.ReplaceCopyAfter
	h.table.AtMost("a lost node's members are replaced", "%.0f s after the timer", late.Seconds(), 60)
}
