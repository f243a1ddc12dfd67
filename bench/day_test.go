package bench

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var loadShare = flag.Float64("load", 1, "the share of the full load that a day, swing or flash crowd sends")

const (
	// statusEvery is how often a day asks where the members are.
	statusEvery = 2 * time.Second
	// faultGrace is the time after a fault that is left to the failover target.
	faultGrace = 5 * time.Second
	// givenUpWait is what a request without an answer counts for in a mean.
	givenUpWait = 30 * time.Second
)

var levels = []string{"linearizable", "session"}

// dayMix is the usual clients, less those that repeat a read at once on another
// continent. They are there to catch stale reads, and no user travels so fast.
func dayMix() load.Mix {
	mix := load.DefaultMix
	mix.Rereads = 0
	return mix
}

// demandCurve gives a site's requests a second, at a time into a run.
type demandCurve func(site string, at time.Duration) float64

func (curve demandCurve) scaled() demandCurve {
	return func(site string, at time.Duration) float64 { return *loadShare * curve(site, at) }
}

// day is a service with automatic placement on the [Network], and what
// has happened to it. Its times are on the load's clock.
type day struct {
	*rig.Service
	b     *testing.B
	stage stage
	level string

	clients *rig.Load
	began   time.Time
	stop    func()

	length      time.Duration
	record      *load.Record
	report      *check.Report
	waits       []check.Wait
	memberships []membership
	faults      []mark
	events      []event.Event
}

// mark is a moment worth drawing.
type mark struct {
	At   time.Duration
	Text string
}

// membership is the members at one moment.
type membership struct {
	At      time.Duration
	Members []status.MemberStatus
}

// newDay deploys Quaystall at home, and tells it nothing more.
func newDay(b *testing.B, level, home string) *day {
	seed := Seed(b, StateBytes())
	c, stage := newStage(b, Network(2))
	spec := Quaystall().With(rig.Spec{"consistency": level, "placement": "auto"})
	return &day{Service: Deploy(c, spec, seed, home), b: b, stage: stage, level: level}
}

func (d *day) begin(curve demandCurve) {
	restore := CollectRarely()
	d.clients = d.Load(Clients(load.Config{Gateways: d.stage.gateways(), Demand: curve.scaled(), Mix: dayMix()}))
	d.began = time.Now().Add(-d.clients.Elapsed())
	Progressf("the load began at %s", d.began.Format(time.RFC3339Nano))
	done := make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() { d.watch(done) })
	d.stop = sync.OnceFunc(func() { close(done); watching.Wait(); restore() })
	d.b.Cleanup(d.stop)
}

// watch notes the members now and then, and reports each change as it happens.
func (d *day) watch(done <-chan struct{}) {
	var last string
	for tick := time.Tick(statusEvery); ; {
		var status status.Service
		if d.Cluster.TryJSON(&status, "status", d.Name) == nil && status.Primary.Node != "" {
			d.memberships = append(d.memberships, membership{d.clients.Elapsed(), status.Members})
			var shape string
			for _, m := range status.Members {
				shape += fmt.Sprintf(" %s:%s", m.Node, m.Role)
			}
			if shape != last {
				Progressf("%s at %v:%s", d.level, d.clients.Elapsed().Round(time.Second), shape)
			}
			last = shape
		}
		select {
		case <-tick:
		case <-done:
			return
		}
	}
}

func (d *day) until(at time.Duration) { Hold(d.b, at-d.clients.Elapsed()) }

// gather adds the events that it has not seen.
func (d *day) gather() {
	var events []event.Event
	if err := d.Cluster.TryJSON(&events, "events", d.Name, "--limit", "5000"); err != nil {
		d.b.Error(err) // and go on, since the clients' record is still worth judging
	}
	for _, e := range events {
		if !e.Time.Before(d.began) && !slices.Contains(d.events, e) {
			d.events = append(d.events, e)
		}
	}
	slices.SortStableFunc(d.events, func(a, b event.Event) int { return a.Time.Compare(b.Time) })
}

// strike does something to the primary's node at a time. The questions that come first take round trips.
func (d *day) strike(at time.Duration, what string, fault func(node string)) {
	const gatherAhead, askAhead = 3 * time.Second, 600 * time.Millisecond
	d.until(at - gatherAhead)
	d.gather()
	d.until(at - askAhead)
	node := d.Primary()
	d.until(at)
	d.faults = append(d.faults, mark{d.clients.Elapsed(), node + " " + what})
	d.clients.Notef("%s %s", node, what)
	Progressf("%s %s", node, what)
	fault(node)
}

// end stops the clients and checks all that they saw. A broken promise fails the
// benchmark, though its figures are still worked out.
func (d *day) end() {
	d.length = d.clients.Elapsed()
	d.stop()
	if err := d.clients.Finish(); err != nil {
		d.b.Error(err)
	}
	d.gather()
	for _, e := range d.events {
		fmt.Printf("%8.1f s  %-12s %-18s %s\n", e.Time.Sub(d.began).Seconds(), e.Node, e.Kind, e.Message)
	}
	d.record, d.report, d.waits = judge(d.b, d.clients.Path, d.length)
	for i, fault := range d.faults {
		d.faults[i].At = d.stage.struck(fault.At, d.waits)
	}
}

// judge checks a record, and returns the waits of the requests due before end.
func judge(b *testing.B, path string, end time.Duration) (*load.Record, *check.Report, []check.Wait) {
	Progressf("checking every answer")
	record, err := load.ReadFile(path)
	must(b, err)
	report, err := check.Record(b.Context(), record, check.Options{Timeout: checkTimeout})
	must(b, err)
	if err := report.Err(); err != nil {
		b.Error(err)
	}
	return record, report, slices.DeleteFunc(check.Waits(record), func(w check.Wait) bool { return w.Due >= end })
}

// marks returns the events of one kind.
func (d *day) marks(kind string) (marks []mark) {
	for _, e := range d.events {
		if at := e.Time.Sub(d.began); e.Kind == kind && at < d.length {
			marks = append(marks, mark{at, e.Message})
		}
	}
	return marks
}

// mostCopies counts those in transit, and those on a dead machine that the group still lists.
func (d *day) mostCopies() (most int) {
	for _, c := range d.memberships {
		most = max(most, len(slices.DeleteFunc(slices.Clone(c.Members), func(m status.MemberStatus) bool { return m.Role == status.RoleWitness })))
	}
	return most
}

func meanWaitMillis(waits []check.Wait) float64 {
	var total time.Duration
	for _, w := range waits {
		total += min(w.Wait, givenUpWait)
	}
	return millis(total) / float64(max(len(waits), 1))
}

// finiteMillis keeps an infinite time within what JSON can hold.
func finiteMillis(d time.Duration) float64 { return math.Min(millis(d), infiniteMillis) }

const infiniteMillis = 999_999
