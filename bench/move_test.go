package bench

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	moveRate    = flag.Float64("move-rate", 6000, "requests a second in the move benchmark")
	moveLevel   = flag.String("move-level", "session", "the consistency level in the move benchmark")
	moveReturns = flag.Int("move-returns", 0, "how many times the move benchmark hands over back and forth after its copy")
	moveAlone   = flag.Bool("move-alone", false, "leave out the site beside the move's target, so that its commits cross the ocean")
)

const (
	oceanRTT      = 200 * time.Millisecond
	oceanLinkMbit = 1000
	// crowdShare of the demand is across the ocean from the first primary.
	crowdShare = 0.9
	// A request that waits longer than two crossings and then some was part of a backlog.
	backlogWait = 2*oceanRTT + 150*time.Millisecond
)

// acrossAnOcean has three sites in Europe, and a crowd in Asia.
func acrossAnOcean() devcluster.Topology {
	europe, asia := []string{"paris", "amsterdam", "london"}, []string{"tokyo", "seoul"}
	if *moveAlone {
		asia = asia[:1]
	}
	topology := rig.Sites(oceanRTT, slices.Concat(europe, asia)...)
	topology.LinkMbit = oceanLinkMbit
	topology.RTTMillis["paris"]["amsterdam"] = 10
	topology.RTTMillis["paris"]["london"] = 14
	topology.RTTMillis["amsterdam"]["london"] = 12
	if !*moveAlone {
		topology.RTTMillis["tokyo"]["seoul"] = 30
	}
	// Tokyo's clients need a gateway when its first node loses power.
	topology.Sites[len(europe)].Nodes = 2
	return topology
}

// crowdInAsia shares each continent's demand among those of its sites that have a gateway.
func crowdInAsia(gateways []load.Gateway) func(site string, _ time.Duration) float64 {
	sites := map[bool]map[string]bool{false: {}, true: {}}
	for _, g := range gateways {
		sites[ContinentOf(g.Site) == 0][g.Site] = true
	}
	return func(site string, _ time.Duration) float64 {
		if sites[true][site] {
			return *moveRate * crowdShare / float64(len(sites[true]))
		}
		return *moveRate * (1 - crowdShare) / float64(len(sites[false]))
	}
}

// BenchmarkMove moves a service across an ocean under full load, and then cuts
// the power of its new primary, whose witness is near and whose standby is not.
// With -cluster the round trips are those of the reference network, which are longer.
func BenchmarkMove(b *testing.B) {
	m := moveRun{table: NewTable(b), topology: acrossAnOcean()}
	seed := Seed(b, StateBytes())
	c, stage := newStage(b, m.topology)
	if *clusterConfig != "" {
		m.topology = Reference(1)
	}
	service := Deploy(c, Quaystall().With(rig.Spec{"consistency": *moveLevel}), seed, "paris")
	clients := service.Load(Clients(load.Config{Gateways: stage.gateways(), Demand: crowdInAsia(stage.gateways())}))
	m.began = time.Now().Add(-clients.Elapsed())
	Hold(b, Length(30*time.Second))
	calm := span{from: clients.Elapsed()}
	Hold(b, Length(30*time.Second)*2/3)
	stateBytes := service.AwaitRedundant().StateBytes
	calm.to = clients.Elapsed()

	for i := range 1 + 2**moveReturns {
		site := []string{"tokyo", "paris"}[i%2]
		Progressf("moving to %s", site)
		c.Run("move", service.Name, "--primary", site)
		Hold(b, 8*time.Second)
	}
	primary, events := service.Primary(), c.Events(service.Name)

	Progressf("cutting the power of %s", primary)
	fault := span{from: clients.Elapsed()}
	stage.powerOff(primary)
	service.Await("another primary", func(s status.Service) bool { return s.Primary.Node != "" && string(s.Primary.Node) != primary })
	Hold(b, 10*time.Second)
	fault.to = clients.Elapsed()
	events = event.Merge(500, slices.DeleteFunc(events, m.before(calm.to)), slices.DeleteFunc(c.Events(service.Name), m.before(fault.from)))
	for _, e := range events {
		Progressf("%8.3f s  %-12s %s", m.at(e).Seconds(), e.Node, e.Message)
	}
	m.table.Notef("generator late, p99", "%v", clients.Check(check.Options{}).Lateness.P99)
	record := clients.Record()
	m.waits = check.Waits(record)
	if *clusterConfig != "" { // The last answer stands for the fault, which can only make the failover look longer.
		fault.from = fault.longestStop(writesAtPrimary(m.waits)).from
	}

	copied := events[slices.IndexFunc(events, func(e event.Event) bool { return e.Kind == "copied" && string(e.Node) == primary })]
	m.reportCopy(calm, span{calm.to, m.at(copied)}, stateBytes)
	m.reportHandovers(span{m.at(copied), fault.from - time.Second}, events)
	m.table.AtMost("requests failed or in doubt", "%.0f", float64(failedIn(record, span{calm.to, fault.from - time.Second})), 0)
	m.reportFault(fault, record)
}

// moveRun is what the clients of [BenchmarkMove] saw.
type moveRun struct {
	table    *Table
	topology devcluster.Topology
	began    time.Time
	waits    []check.Wait
}

func (m moveRun) at(e event.Event) time.Duration { return e.Time.Sub(m.began) }

func (m moveRun) before(at time.Duration) func(event.Event) bool {
	return func(e event.Event) bool { return m.at(e) < at }
}

// byContinent yields the waits of the clients on each side of the ocean.
func (m moveRun) byContinent(yield func(string, []check.Wait) bool) {
	of := func(asia bool) []check.Wait {
		return slices.DeleteFunc(slices.Clone(m.waits), func(w check.Wait) bool { return (ContinentOf(w.Site) == 0) != asia })
	}
	_ = yield("asia", of(true)) && yield("europe", of(false))
}

func (m moveRun) reportCopy(calm, copying span, stateBytes int64) {
	linkSeconds := float64(stateBytes) * 8 / (oceanLinkMbit * 1e6)
	m.table.Notef("copy", "%d MiB in %.1f s", stateBytes/MiB, copying.length().Seconds())
	m.table.AtMost("copy, against the link's time", "%.2f×", copying.length().Seconds()/linkSeconds, 1.3)
	for continent, waits := range m.byContinent {
		for _, kind := range []load.Kind{load.Read, load.Write} {
			name := strings.Join([]string{continent, kind.String(), "p99"}, " ")
			before, during := calm.spread(waits, kind), copying.spread(waits, kind)
			m.table.Notef(name, "%.1f ms, then %.1f ms", millis(before.P99), millis(during.P99))
			m.table.AtMost(name+" worse in the copy", "%.1f ms", millis(during.P99)-millis(before.P99), 10)
		}
	}
}

func (m moveRun) reportHandovers(all span, events []event.Event) {
	for _, e := range events {
		if e.Kind == "handover" && all.holds(m.at(e)) {
			m.printTimeline(e.Message, m.at(e))
		}
	}
	for continent, waits := range m.byContinent {
		m.table.AtMost(continent+" writes stop at the handover", "%.0f ms", millis(all.longestStop(waits).length()), 500)
		m.table.Notef(continent+" longest write then", "%.0f ms", finiteMillis(all.spread(waits, load.Write).Max))
	}
}

func (m moveRun) reportFault(fault span, record *load.Record) {
	m.printTimeline("the power loss", fault.from)
	around, unanswered := span{fault.from - time.Second, fault.to}, unansweredIn(record)
	maps.DeleteFunc(unanswered, func(_ uint32, last load.Attempt) bool { return !around.holds(last.Due) })
	// Only a write that reached the lost machine may be in doubt. Cutting the power takes a moment.
	running := span{around.from, fault.from + oceanRTT}
	unnoticed := span{around.from, fault.from + unnoticedFor}
	inDoubt, keyless := 0, 0
	for _, last := range unanswered {
		if running.holds(last.Due) && last.Code == string(exchange.InDoubt) {
			inDoubt++
		} else if unnoticed.holds(last.Due) && last.Kind == load.Write && last.Fate == load.Lost && !last.Traits.Has(load.Keyed) &&
			record.Header.Gateways[last.Gateway].Site == "tokyo" {
			keyless++
		}
	}
	m.table.Notef("writes that the power loss left in doubt", "%d, and %d with no key whose gateway it took", inDoubt, keyless)
	m.table.AtMost("other requests then with no answer", "%.0f", float64(len(unanswered)-inDoubt-keyless), 0)
	// Those two rows only tell the causes apart. What was due after the fault has no excuse.
	after := fault.spread(m.waits, load.Write).Unanswered + fault.spread(m.waits, load.Read).Unanswered
	m.table.AtMost("requests after the power loss with no answer", "%.0f", float64(after), 0)
	for continent, waits := range m.byContinent {
		// The target allows for the app's restart as well, which this does not.
		m.table.AtMost(continent+" writes resume after power loss", "%.0f ms", millis(fault.firstWrite(waits)), 1500)
		m.table.AtMost(continent+" backlog gone", "%.0f ms", millis(fault.lastSlowAnswer(waits)), 4000)
	}
}

// printTimeline shows the excess waits of the requests that were due around a moment.
func (m moveRun) printTimeline(what string, at time.Duration) {
	const step, lead, length = 200 * time.Millisecond, 600 * time.Millisecond, 4 * time.Second
	fmt.Printf("%s: median/p99 excess in ms, in steps of %v from %v before\n", what, step, lead)
	for continent, waits := range m.byContinent {
		for _, kind := range []load.Kind{load.Read, load.Write} {
			steps := make([][]time.Duration, length/step)
			for _, w := range waits {
				if w.Kind == kind && (span{at - lead, at - lead + length}).holds(w.Due) {
					i := (w.Due - at + lead) / step
					steps[i] = append(steps[i], Excess(m.topology, *moveLevel, w))
				}
			}
			fmt.Printf("  %-6s %-5s", continent, kind)
			for _, excess := range steps {
				spread := check.NewSpread(excess)
				fmt.Printf(" %.0f/%.0f", finiteMillis(spread.P50), finiteMillis(spread.P99))
			}
			fmt.Println()
		}
	}
}

func millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// span is a part of a load run, on its clock.
type span struct{ from, to time.Duration }

func (s span) length() time.Duration       { return s.to - s.from }
func (s span) holds(at time.Duration) bool { return s.from <= at && at < s.to }

func (s span) spread(waits []check.Wait, kind load.Kind) check.Spread {
	var durations []time.Duration
	for _, w := range waits {
		if w.Kind == kind && s.holds(w.Due) {
			durations = append(durations, w.Wait)
		}
	}
	return check.NewSpread(durations)
}

// longestStop is the longest time in which no write was answered.
func (s span) longestStop(waits []check.Wait) (longest span) {
	answers := []time.Duration{s.from, s.to}
	for _, w := range waits {
		if w.Kind == load.Write && w.Wait != check.Forever && s.holds(w.Due+w.Wait) {
			answers = append(answers, w.Due+w.Wait)
		}
	}
	slices.Sort(answers)
	for i := 1; i < len(answers); i++ {
		if stop := (span{answers[i-1], answers[i]}); stop.length() > longest.length() {
			longest = stop
		}
	}
	return longest
}

// firstWrite is how long it took for a write to be answered by a primary in Europe.
func (s span) firstWrite(waits []check.Wait) time.Duration {
	first := check.Forever
	for _, w := range waits {
		if w.Kind == load.Write && w.Wait != check.Forever && s.holds(w.Due) && ContinentOf(w.Primary) != 0 {
			first = min(first, w.Due+w.Wait-s.from)
		}
	}
	return first
}

// lastSlowAnswer is how long it took for the last request of a backlog to be answered.
func (s span) lastSlowAnswer(waits []check.Wait) (last time.Duration) {
	for _, w := range waits {
		if s.holds(w.Due) && w.Wait > backlogWait && w.Wait != check.Forever {
			last = max(last, w.Due+w.Wait-s.from)
		}
	}
	return last
}

// unansweredIn returns the last attempt of each ordinary request that never succeeded.
func unansweredIn(record *load.Record) map[uint32]load.Attempt {
	last := map[uint32]load.Attempt{}
	for _, a := range record.Attempts {
		if known := last[a.Request]; a.Traits.Has(load.Timed) && !known.Succeeded() && (a.Succeeded() || a.Done >= known.Done) {
			last[a.Request] = a
		}
	}
	maps.DeleteFunc(last, func(_ uint32, a load.Attempt) bool { return a.Succeeded() })
	return last
}

// failedIn counts the attempts that did not get the app's answer, less those that
// an impatient client abandoned for one that did.
func failedIn(record *load.Record, s span) (failed int) {
	answered := map[uint32]bool{}
	for _, a := range record.Attempts {
		if s.holds(a.Due) && a.Traits.Has(load.Timed) && a.FromApp() {
			answered[a.Request] = true
		}
	}
	for _, a := range record.Attempts {
		retried := a.Traits.Has(load.Abandoned) && answered[a.Request]
		if s.holds(a.Due) && a.Traits.Has(load.Timed) && !a.FromApp() && !retried {
			failed++
		}
	}
	return failed
}
