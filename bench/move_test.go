package bench

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	moveRate    = flag.Float64("move-rate", 6000, "requests a second in the move benchmark")
	moveLevel   = flag.String("move-level", "session", "the consistency level in the move benchmark")
	moveReturns = flag.Int("move-returns", 0, "how many times the move benchmark hands over back and forth after its copy")
	moveRounds  = flag.Int("move-rounds", 1, "how many times the move benchmark moves the primary and cuts its power")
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
	restore := sync.OnceFunc(CollectRarely())
	defer restore()
	clients := service.Load(Clients(load.Config{Gateways: stage.gateways(), Demand: crowdInAsia(stage.gateways()), Mix: dayMix()}))
	m.began = time.Now().Add(-clients.Elapsed())
	Hold(b, Length(30*time.Second))
	calm := span{from: clients.Elapsed()}
	Hold(b, Length(30*time.Second)*2/3)
	stateBytes := service.AwaitRedundant().StateBytes
	calm.to = clients.Elapsed()

	rounds := make([]moveRound, *moveRounds)
	for i := range rounds {
		if i > 0 {
			stage.powerOn(rounds[i-1].lost)
			service.AwaitRedundant()
		}
		rounds[i] = m.play(b, service, stage, clients)
	}
	restore()
	for _, e := range m.events {
		Progressf("%8.3f s  %-12s %s", m.at(e).Seconds(), e.Node, e.Message)
	}
	m.table.Notef("generator late, p99", "%v", clients.Check(check.Options{}).Lateness.P99)
	record := clients.Record()
	m.waits = check.Waits(record)
	m.requests = newRequests(m.waits, *moveLevel)
	for _, w := range m.waits {
		if ContinentOf(w.Site) == 0 {
			m.inAsia = append(m.inAsia, w)
		} else {
			m.elsewhere = append(m.elsewhere, w)
		}
	}

	copied := slices.IndexFunc(m.events, func(e event.Event) bool { return e.Kind == "copied" && string(e.Node) == rounds[0].lost })
	m.reportCopy(calm, span{calm.to, m.at(m.events[copied])}, stateBytes)
	for i, round := range rounds {
		if *clusterConfig != "" { // The last answer stands for the fault, which can only make the failover look longer.
			round.fault.from = round.fault.longestStop(writesAtPrimary(m.waits)).from
		}
		m.table.Notef("round", "%d", i+1)
		moves := span{round.began, round.fault.from - time.Second}
		m.reportHandovers(moves)
		m.table.AtMost("requests failed or in doubt", "%.0f", float64(failedIn(record, moves)), 0)
		m.reportFault(round.fault, record)
	}
}

// moveRound is a move to Tokyo, and the loss of the primary there.
type moveRound struct {
	began time.Duration
	fault span
	lost  string
}

func (m *moveRun) play(b *testing.B, service *rig.Service, stage stage, clients *rig.Load) moveRound {
	c, round := service.Cluster, moveRound{began: clients.Elapsed()}
	for i := range 1 + 2**moveReturns {
		site := []string{"tokyo", "paris"}[i%2]
		Progressf("moving to %s", site)
		c.Run("move", service.Name, "--primary", site)
		Hold(b, 8*time.Second)
	}
	round.lost = service.Primary()
	m.events = event.Merge(math.MaxInt, m.events, m.newEvents(service))

	Progressf("cutting the power of %s", round.lost)
	round.fault.from = clients.Elapsed()
	stage.powerOff(round.lost)
	service.Await("another primary", func(s status.Service) bool { return s.Primary.Node != "" && string(s.Primary.Node) != round.lost })
	Hold(b, 10*time.Second)
	round.fault.to = clients.Elapsed()
	m.events = event.Merge(math.MaxInt, m.events, m.newEvents(service))
	return round
}

func (m moveRun) newEvents(service *rig.Service) []event.Event {
	return slices.DeleteFunc(service.Cluster.Events(service.Name), func(e event.Event) bool { return m.at(e) < 0 || slices.Contains(m.events, e) })
}

// moveRun is what the clients of [BenchmarkMove] saw.
type moveRun struct {
	table             *Table
	topology          devcluster.Topology
	began             time.Time
	events            []event.Event
	waits             []check.Wait
	requests          requests
	inAsia, elsewhere []check.Wait
}

func (m moveRun) at(e event.Event) time.Duration { return e.Time.Sub(m.began) }

// byContinent yields the waits of the clients on each side of the ocean.
func (m moveRun) byContinent(yield func(string, []check.Wait) bool) {
	_ = yield("asia", m.inAsia) && yield("europe", m.elsewhere)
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

func (m moveRun) reportHandovers(all span) {
	var changes span
	for _, e := range m.events {
		if at := m.at(e); e.Kind == "handover" && all.holds(at) {
			m.printTimeline(e.Message, at)
			m.reportReads("the handover", span{at - oceanRTT, at + 2*time.Second})
			m.table.AtMost("waits normal after the handover", "%.0f ms", millis(span{at, min(at+faultGrace, all.to)}.backlogEnd(m.waits)), 2000)
			later := m.requests.those(func(r request) bool {
				return !r.teleported && span{at + 2*time.Second, at + 4*time.Second}.holds(r.Due)
			})
			m.table.Notef("p99 excess from 2 to 4 s after it", "%.0f ms", later.worstP99Millis())
			changes = span{cmp.Or(changes.from, at-time.Second), all.to}
		}
	}
	for continent, waits := range m.byContinent {
		m.table.AtMost(continent+" writes stop at the handover", "%.0f ms", millis(changes.longestStop(waits).length()), 500)
		m.table.Notef(continent+" longest write then", "%.0f ms", finiteMillis(changes.spread(waits, load.Write).Max))
	}
}

// reportReads judges, through a change of primary, the reads of each site that answers its own before or after it.
// It leaves out those of clients that have changed site faster than the data which they had seen could follow.
func (m moveRun) reportReads(change string, during span) {
	if *moveLevel != "session" {
		return
	}
	for _, site := range m.topology.Sites {
		there := func(s span) requests {
			return m.requests.those(func(r request) bool { return s.holds(r.Due) && r.Site == site.Name && r.possibleRead() })
		}
		mostlyHere := func(reads requests, of func(request) string) bool {
			return len(reads.those(func(r request) bool { return of(r) == site.Name })) > len(reads)/2
		}
		server, primary := func(r request) string { return r.ServedBy }, func(r request) string { return r.Primary }
		before, after := there(span{during.from - 2*time.Second, during.from - time.Second}), there(span{during.to, during.to + time.Second})
		switch name, p99 := fmt.Sprintf("%s: p99 excess of reads through %s", site.Name, change), there(during).worstP99Millis(); {
		case !mostlyHere(before, server) && !mostlyHere(after, server):
		case mostlyHere(after, primary):
			m.table.Notef(name, "%.0f ms, beside the new primary", p99)
		case mostlyHere(before, primary) && !mostlyHere(after, server):
			m.table.Notef(name, "%.0f ms, where the old primary was", p99)
		default:
			m.table.AtMost(name, "%.0f ms", p99, 50)
		}
	}
}

func (m moveRun) reportFault(fault span, record *load.Record) {
	m.printTimeline("the power loss", fault.from)
	m.reportReads("the power loss", span{fault.from, fault.from + 4*time.Second})
	printFailedAttempts(record, fault)
	reportUnanswered(m.table, countUnanswered(record, span{fault.from - time.Second, fault.to}, []mark{{At: fault.from}}))
	// Those rows only tell the causes apart. What was due after the fault has no excuse.
	after := fault.spread(m.waits, load.Write).Unanswered + fault.spread(m.waits, load.Read).Unanswered
	m.table.AtMost("requests after the power loss with no answer", "%.0f", float64(after), 0)
	keyless := 0
	for _, last := range unansweredIn(record) {
		if whyUnanswered(last, []mark{{At: fault.from}}) == lostUnkeyed && record.Header.Gateways[last.Gateway].Site != "tokyo" {
			keyless++
		}
	}
	m.table.AtMost("writes lost at a gateway far from the power loss", "%.0f", float64(keyless), 0)
	for continent, waits := range m.byContinent {
		// The target allows for the app's restart as well, which this does not.
		m.table.AtMost(continent+" writes resume after power loss", "%.0f ms", millis(fault.firstWrite(waits)), 1500)
		m.table.AtMost(continent+" backlog gone", "%.0f ms", millis(fault.backlogEnd(waits)), 4000)
		m.table.Notef(continent+" longest read then", "%.0f ms", finiteMillis(fault.spread(waits, load.Read).Max))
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

// backlogEnd is how long it took for the last request of a backlog to be answered. On a long route a few impatient
// clients abandon an attempt and wait twice at any time, so requests join a backlog only until the last half second whose p99 is slow.
func (s span) backlogEnd(waits []check.Wait) (end time.Duration) {
	const step = 500 * time.Millisecond
	steps, latest := make([][]time.Duration, s.length()/step+1), make([]time.Duration, s.length()/step+1)
	for _, w := range waits {
		if i := (w.Due - s.from) / step; s.holds(w.Due) && w.Wait != check.Forever {
			steps[i], latest[i] = append(steps[i], w.Wait), max(latest[i], w.Due+w.Wait-s.from)
		}
	}
	for i, durations := range steps {
		if len(durations) > 0 && check.NewSpread(durations).P99 > backlogWait {
			end = slices.Max(latest[:i+1])
		}
	}
	return end
}

func TestABacklogLastsUntilItsSlowestAnswer(t *testing.T) {
	var waits []check.Wait
	for due := time.Duration(0); due < 10*time.Second; due += time.Millisecond {
		w := check.Wait{Due: due, Wait: oceanRTT}
		switch {
		case due == time.Second: // one straggler, which no p99 shows
			w.Wait = 4 * time.Second
		case due < 2*time.Second, due == 8*time.Second: // the backlog, and a lone retry long after it
			w.Wait = time.Second
		}
		waits = append(waits, w)
	}
	if end := (span{0, 10 * time.Second}).backlogEnd(waits); end != 5*time.Second {
		t.Errorf("it ended after %v", end)
	}
}

// printFailedAttempts counts the attempts of a span that did not get the app's answer, by how they ended.
func printFailedAttempts(record *load.Record, s span) {
	counts := map[string]int{}
	for _, a := range record.Attempts {
		if s.holds(a.Sent) && a.Traits.Has(load.Timed) && !a.FromApp() {
			counts[fmt.Sprintf("%ds %v %s", (a.Sent-s.from)/time.Second, a.Kind, cmp.Or(a.Code, "unanswered"))]++
		}
	}
	fmt.Println("failed attempts, by the second in which they were sent:", counts)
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
