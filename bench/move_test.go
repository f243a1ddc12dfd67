package bench

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	moveRate  = flag.Float64("move-rate", 6000, "requests a second in the move benchmark")
	moveLevel = flag.String("move-level", "session", "the consistency level in the move benchmark")
	moveAlone = flag.Bool("move-alone", false, "leave out the site beside the move's target, so that its commits cross the ocean")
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
func acrossAnOcean() (topology devcluster.Topology, demand func(site string, _ time.Duration) float64) {
	europe, asia := []string{"paris", "amsterdam", "london"}, []string{"tokyo", "seoul"}
	if *moveAlone {
		asia = asia[:1]
	}
	topology = rig.Sites(oceanRTT, slices.Concat(europe, asia)...)
	topology.LinkMbit = oceanLinkMbit
	topology.RTTMillis["paris"]["amsterdam"] = 10
	topology.RTTMillis["paris"]["london"] = 14
	topology.RTTMillis["amsterdam"]["london"] = 12
	if !*moveAlone {
		topology.RTTMillis["tokyo"]["seoul"] = 30
	}
	// Tokyo's clients need a gateway when its first node loses power.
	topology.Sites[len(europe)].Nodes = 2
	return topology, func(site string, _ time.Duration) float64 {
		if slices.Contains(asia, site) {
			return *moveRate * crowdShare / float64(len(asia))
		}
		return *moveRate * (1 - crowdShare) / float64(len(europe))
	}
}

// BenchmarkMove moves a service across an ocean under full load, and then cuts
// the power of its new primary, whose witness is near and whose standby is not.
func BenchmarkMove(b *testing.B) {
	table := NewTable(b)
	topology, demand := acrossAnOcean()
	seed := Seed(b, StateBytes())
	c := Up(b, topology, StateBytes())
	service := Deploy(c, Quaystall().With(rig.Spec{"consistency": *moveLevel}), seed, "paris")
	clients := service.Load(load.Config{Demand: demand})
	began := time.Now().Add(-clients.Elapsed())
	Hold(b, Length(30*time.Second))
	calm := span{from: clients.Elapsed()}
	Hold(b, Length(30*time.Second)*2/3)
	stateBytes := service.AwaitRedundant().StateBytes
	calm.to = clients.Elapsed()

	Progressf("moving to tokyo")
	c.Run("move", service.Name, "--primary", "tokyo")
	moved := clients.Elapsed()
	Hold(b, 8*time.Second)
	primary, events := service.Primary(), c.Events(service.Name)

	Progressf("cutting the power of %s", primary)
	fault := span{from: clients.Elapsed()}
	c.Must(c.PowerOff(b.Context(), primary))
	Hold(b, 12*time.Second)
	fault.to = clients.Elapsed()
	for _, e := range event.Merge(200, events[slices.IndexFunc(events, after(began.Add(calm.to))):],
		slices.DeleteFunc(c.Events(service.Name), func(e event.Event) bool { return e.Time.Before(began.Add(fault.from)) })) {
		Progressf("%8.3f s  %-12s %s", e.Time.Sub(began).Seconds(), e.Node, e.Message)
	}
	report := clients.Check(check.Options{})
	record, err := load.ReadFile(clients.Path)
	c.Must(err)
	waits := check.Waits(record)

	copied := events[slices.IndexFunc(events, func(e event.Event) bool { return e.Kind == "copied" && string(e.Node) == primary })]
	copying := span{calm.to, copied.Time.Sub(began)}
	handover := span{copying.to, fault.from - time.Second}
	linkSeconds := float64(stateBytes) * 8 / (oceanLinkMbit * 1e6)
	table.Notef("generator late, p99", "%v", report.Lateness.P99)
	table.Notef("copy", "%d MiB in %.1f s; primary moved after %.1f s", stateBytes/MiB, copying.length().Seconds(), (moved - calm.to).Seconds())
	table.AtMost("copy, against the link's time", "%.2f×", copying.length().Seconds()/linkSeconds, 1.3)
	table.AtMost("requests failed or in doubt", "%.0f", float64(failedIn(record, span{calm.to, handover.to})), 0)
	unanswered := fault.spread(waits, load.Write).Unanswered + fault.spread(waits, load.Read).Unanswered
	table.AtMost("requests after the power loss with no answer", "%.0f", float64(unanswered), 0)
	table.Notef("writes that it left in doubt", "%d", span{handover.to, fault.from}.spread(waits, load.Write).Unanswered)
	offered := events[slices.IndexFunc(events, func(e event.Event) bool { return e.Kind == "handover" })].Time.Sub(began)
	table.Notef("p99 excess from the handover", "%s", p99s(waits, offered-time.Second))
	table.Notef("and from the power loss", "%s", p99s(waits, fault.from))
	for _, continent := range []string{"asia", "europe"} {
		waits := slices.DeleteFunc(slices.Clone(waits), func(w check.Wait) bool { return (ContinentOf(w.Site) == 0) != (continent == "asia") })
		for _, kind := range []load.Kind{load.Read, load.Write} {
			name := strings.Join([]string{continent, kind.String(), "p99"}, " ")
			before, during := calm.spread(waits, kind), copying.spread(waits, kind)
			table.Notef(name, "%.1f ms, then %.1f ms", millis(before.P99), millis(during.P99))
			table.AtMost(name+" worse in the copy", "%.1f ms", millis(during.P99)-millis(before.P99), 10)
		}
		table.AtMost(continent+" writes stop at the handover", "%.0f ms", millis(handover.longestStop(waits).length()), 500)
		table.Notef(continent+" longest write then", "%.0f ms", millis(handover.spread(waits, load.Write).Max))
		// The target allows for the app's restart as well, which this does not.
		table.AtMost(continent+" writes resume after power loss", "%.0f ms", millis(fault.firstWrite(waits)), 2000)
		table.AtMost(continent+" backlog gone", "%.0f ms", millis(fault.lastSlowAnswer(waits)), 5000)
	}
}

// p99s lists the excess wait of writes, second by second.
func p99s(waits []check.Wait, from time.Duration) (list string) {
	topology, _ := acrossAnOcean()
	for second := range time.Duration(6) {
		var excess []time.Duration
		for _, w := range waits {
			if w.Kind == load.Write && (span{from + second*time.Second, from + (second+1)*time.Second}).holds(w.Due) {
				excess = append(excess, Excess(topology, *moveLevel, w))
			}
		}
		list += fmt.Sprintf("%.0f ", millis(check.NewSpread(excess).P99))
	}
	return list + "ms"
}

func after(t time.Time) func(event.Event) bool {
	return func(e event.Event) bool { return e.Time.After(t) }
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

func failedIn(record *load.Record, s span) (failed int) {
	for _, a := range record.Attempts {
		if s.holds(a.Due) && a.Traits.Has(load.Timed) && !a.FromApp() {
			failed++
		}
	}
	return failed
}
