package bench

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var failovers = flag.Int("failovers", 3, "how many failovers BenchmarkFailover and BenchmarkDoubts make")

// BenchmarkFailover shows how long writes stop when the primary changes at the main job's peak, and
// how soon the new one is rid of its backlog. It tells little with a state of much less than 8 GiB.
func BenchmarkFailover(b *testing.B) {
	const calm = 5 * time.Second
	// So many bookings touch nearly every page of the indexes, as a few minutes of the day do.
	history := 100_000 * min(StateBytes(), 8*GiB) / (8 * GiB)
	table, seed, watched := NewTable(b), Seed(b, StateBytes()), Length(12*time.Second)
	topology := rig.Sites(writeFloor, homeSite, nearSite, farSite)
	topology.LinkMbit = 10_000
	for i := range 2 {
		topology.Sites[i].Disk, topology.Sites[i].Cores = sizeName(2*StateBytes()+8*GiB), cmp.Or(*cores, 8)
	}
	topology.Sites[2].Nodes, topology.Sites[2].Disk = 2, sizeName(min(StateBytes(), 3*GiB)) // too small for a copy
	c := rig.Up(b, topology)
	service := Deploy(c, Quaystall().With(rig.Spec{"consistency": *moveLevel}), seed, homeSite)
	defer CollectRarely()()
	flood := service.Load(load.Config{Rate: floodRate, Mix: load.Mix{Writes: 0.99}, MaxInFlight: floodInFlight})
	flood.Writes(history)
	c.Must(flood.Finish())

	change := func(kind changeKind, strike func(primary string) (mend func())) {
		service.AwaitRedundant()
		clients := service.Load(Clients(load.Config{Rate: *moveRate}))
		began, primary := time.Now().Add(-clients.Elapsed()), service.Primary()
		Hold(b, calm)
		from := clients.Elapsed()
		mend := strike(primary)
		Hold(b, watched)
		after := span{from, clients.Elapsed()}
		mend()
		service.Await("another primary", func(s status.Service) bool { return s.Primary.Node != "" && string(s.Primary.Node) != primary })
		clients.Check(check.Options{Timeout: checkTimeout})
		for _, e := range c.Events(service.Name) {
			if at := e.Time.Sub(began); after.holds(at) {
				Progressf("%8.3f s  %-12s %s", (at - from).Seconds(), e.Node, e.Message)
			}
		}
		kind.report(table, after, clients.Record())
	}
	for range *failovers {
		change(failoverChange, func(primary string) func() {
			c.Must(c.Pause(b.Context(), primary))
			return func() { c.Must(c.Resume(b.Context(), primary)) }
		})
		change(handoverChange, func(string) func() {
			c.Run("move", service.Name, "--primary", homeSite)
			return func() {}
		})
	}
	service.Verify()
}

// changeKind is a way for the primary to leave the home site, with its targets.
type changeKind struct {
	name string
	// Writes may stop for stop, and waits must be normal within settling after that.
	stop, settling time.Duration
	// lostSite's clients are reported apart, since they wait at a frozen gateway for as long as they choose to.
	lostSite string
}

var (
	failoverChange = changeKind{"failover", 700 * time.Millisecond, 2300 * time.Millisecond, homeSite}
	handoverChange = changeKind{"handover", 2*writeFloor + 50*time.Millisecond, time.Second, ""}
)

// report describes the longest stop of writes in a span, and the backlog after it. Waits are normal in
// a step whose p99 is at most 100 ms above that of the two seconds before the span.
func (k changeKind) report(table *Table, after span, record *load.Record) {
	const step, shown, margin = 250 * time.Millisecond, 10, 100 * time.Millisecond
	waits := slices.DeleteFunc(check.Waits(record), func(w check.Wait) bool { return w.Site == k.lostSite })
	before := span{after.from - 3*time.Second, after.from - time.Second}
	around := span{before.to, after.to} // with the requests that were in flight at the change
	stop := around.longestStop(waits)
	normalAt, unanswered, refused := stop.to, 0, 0
	for _, kind := range []load.Kind{load.Write, load.Read} {
		usual := before.spread(waits, kind)
		fmt.Printf("%s, %vs' median/p99: %.0f/%.0f, then each %v:", k.name, kind, millis(usual.P50), millis(usual.P99), step)
		for at := stop.from; at+step <= after.to; at += step {
			spread := span{at, at + step}.spread(waits, kind)
			if at < stop.from+shown*step {
				fmt.Printf(" %.0f/%.0f", finiteMillis(spread.P50), finiteMillis(spread.P99))
			}
			if spread.P99 > min(usual.P99, margin)+margin { // A span that began in an overload sets no standard.
				normalAt = max(normalAt, at+step)
			}
		}
		fmt.Println()
		unanswered += around.spread(waits, kind).Unanswered
	}
	for _, a := range record.Attempts {
		if around.holds(a.Sent) && a.Done >= after.from && a.Traits.Has(load.Timed) && a.Code != "" {
			refused++
		}
	}
	table.AtMost(k.name+": writes stop", "%.0f ms", millis(stop.length()), millis(k.stop))
	table.AtMost(k.name+": waits are normal after that", "%.0f ms", millis(normalAt-stop.to), millis(k.settling))
	if k.lostSite == "" {
		table.AtMost(k.name+": refused or unanswered", "%.0f", float64(refused+unanswered), 0)
	} else {
		table.Notef(k.name+": refused, unanswered", "%d, %d", refused, unanswered)
		k.reportLostSite(table, around, record)
	}
}

func (k changeKind) reportLostSite(table *Table, around span, record *load.Record) {
	waits := slices.DeleteFunc(check.Waits(record), func(w check.Wait) bool { return w.Site != k.lostSite })
	if len(waits) == 0 {
		return
	}
	for _, kind := range []load.Kind{load.Write, load.Read} {
		spread := around.spread(waits, kind)
		table.Notef(fmt.Sprintf("%s: %vs from the lost site", k.name, kind), "median %.0f ms, p99 %.0f ms; %d get no answer",
			finiteMillis(spread.P50), finiteMillis(spread.P99), spread.Unanswered)
	}
}
