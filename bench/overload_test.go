package bench

import (
	"flag"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	overloadMultiples = flag.String("overload-multiples", "1.5,2,4", "of the capacity, for BenchmarkOverload to offer")
	overloadMove      = flag.Bool("overload-move", true, "BenchmarkOverload then makes a move and a stall")
	overloadFailovers = flag.Int("overload-failovers", 1, "how many failovers BenchmarkOverload then makes")
	overloadWithheld  = flag.Int("overload-withheld", 1,
		"how many times BenchmarkOverload then has a host withhold a third of the primary's processors")
	overloadCapacity = flag.Float64("overload-capacity", 0,
		"requests/s that BenchmarkOverload takes for the capacity, so that builds get one load (default: it measures)")
)

const (
	// calmLoad is the share of capacity at which waits should be normal.
	calmLoad = 0.8
	// overloadPatience is how long a client keeps trying under overload. If clients never gave up,
	// the requests of a long overload would themselves be an overload for several times as long.
	overloadPatience = 3 * time.Second
	// leadIn is left out at the start of each phase, while queues take their new length.
	leadIn = 2 * time.Second
	// stallTime is too short for a failover.
	stallTime = 400 * time.Millisecond
	// longestStall is that of a host which withholds a third. No request can avoid it.
	longestStall = 50 * time.Millisecond
)

// overloadedApps each run out of something else first.
var overloadedApps = []struct {
	name string
	spec rig.Spec
}{
	{"quaystall", Quaystall()},
	{"mapped", rig.Hostile("mmap").With(rig.Spec{"readers": "live"})},
	{"reopening", rig.Hostile("journal").With(rig.Spec{"readers": "live"}).WithEnv(apps.EnvReopens, "yes")},
	{"slow", rig.Hostile("slow").With(rig.Spec{"readers": "none"}).WithEnv(apps.EnvWorkTime, "40ms")},
}

// BenchmarkOverload finds what a service on three small machines can take, and then offers it more.
func BenchmarkOverload(b *testing.B) {
	for _, app := range overloadedApps {
		for _, level := range levels {
			b.Run(app.name+"/"+level, func(b *testing.B) {
				defer CollectRarely()()
				o := newOverload(b, app.spec.With(rig.Spec{"consistency": level}))
				o.capacity = *overloadCapacity
				if o.capacity == 0 {
					o.findCapacity("capacity")
				}
				if *overloadMultiples != "" {
					o.exceedCapacity()
				}
				if *overloadMove {
					o.moveAndStall()
				}
				if *overloadFailovers > 0 && *overloadCapacity == 0 {
					o.findLesserCapacity()
				}
				for range *overloadFailovers {
					o.failOver()
				}
				for range *overloadWithheld {
					o.withhold()
				}
			})
		}
	}
}

// BenchmarkWakingCrowd has a crowd find a service asleep. Its app is short of CPU, and takes a second to start.
func BenchmarkWakingCrowd(b *testing.B) {
	const multiple = 3
	defer CollectRarely()()
	spec := rig.Hostile("mmap").With(rig.Spec{"readers": "none", "sleep": "3s"}).WithEnv(apps.EnvStartTime, "1s")
	o := newOverload(b, spec)
	o.capacity = *overloadCapacity
	if o.capacity == 0 {
		o.findCapacity("capacity")
	}
	o.Await("sleep", func(s status.Service) bool { return s.Asleep })
	Hold(b, 3*leadIn) // until its copies are closed
	o.start(overloadPatience)
	first, later := o.offer(multiple, 3*leadIn), o.hold(Length(10*time.Second))
	o.finish()
	o.table.Notef("useful answers from 2 to 6 s, of capacity", "%.0f%%", 100*o.answerRate(first)/o.capacity)
	o.table.Notef("  attempts", "%s", o.fates(first))
	o.table.AtLeast("and from 8 s", "%.0f%%", 100*o.answerRate(later)/o.capacity, 90)
	o.table.Notef("  attempts", "%s", o.fates(later))
	o.table.Notef("the first refusal, after", "%.1f s", o.firstRefusal(first))
}

type overload struct {
	*rig.Service
	b        *testing.B
	table    *Table
	topology devcluster.Topology
	capacity float64       // requests a second
	normal   time.Duration // the longest p90 wait of one second that counts as normal

	// These belong to the run in progress.
	share   atomic.Uint64 // of capacity, as the bits of a float
	clients *rig.Load
	record  *load.Record
	waits   []check.Wait
	// samples ends the sampling for a trace, if there is one.
	samples func() []rig.Sample
}

func newOverload(b *testing.B, spec rig.Spec) *overload {
	o := &overload{b: b, table: NewTable(b), topology: rig.Sites(20*time.Millisecond, "london", "paris", "dublin")}
	for i := range o.topology.Sites {
		o.topology.Sites[i].Cores = 1
	}
	flags := []string{"--primary", "london"}
	if spec["name"] == "quaystall" {
		flags = append(flags, "--import", Seed(b, StateBytes()))
	}
	o.Service = Up(b, o.topology, StateBytes()).Deploy(spec, flags...)
	return o
}

// findCapacity takes the best rate that a fixed number of requests in flight achieves.
func (o *overload) findCapacity(name string) {
	o.capacity = 0
	for _, inFlight := range []int{32, 96, 256} {
		o.clients = o.Load(load.Config{Rate: floodRate, Mix: dayMix(), MaxInFlight: inFlight})
		phase := o.hold(3 * leadIn)
		o.finish()
		o.capacity = max(o.capacity, o.answerRate(phase))
	}
	o.table.Notef(name, "%.0f requests/s", o.capacity)
}

func (o *overload) exceedCapacity() {
	length := Length(10 * time.Second)
	o.start(overloadPatience)
	calm := o.offer(calmLoad, length)
	stopSampling, readersBefore := o.Cluster.SampleEvery(time.Second), o.readerStarts()
	var multiples []float64
	var over, after []span
	for text := range strings.SplitSeq(*overloadMultiples, ",") {
		multiple, err := strconv.ParseFloat(text, 64)
		o.Cluster.Must(err)
		multiples = append(multiples, multiple)
		over, after = append(over, o.offer(multiple, length)), append(after, o.offer(calmLoad, length))
	}
	samples, readers := stopSampling(), o.readerStarts()-readersBefore
	o.finish()

	usual := o.learnNormal(calm)
	o.table.Notef("at 0.8×: waits", "%s", describe(usual))
	o.table.AtMost("  unanswered", "%.0f", float64(usual.Unanswered), 0)
	for i, multiple := range multiples {
		useful := 100 * o.answerRate(over[i]) / o.capacity
		o.table.AtLeast(fmt.Sprintf("at %g×: useful answers, of capacity", multiple), "%.0f%%", useful, 90)
		o.table.AtMost("  p99 excess of admitted attempts", "%.0f ms", millis(o.admittedExcess(over[i]).P99), 1000)
		o.table.Notef("  attempts", "%s", o.fates(over[i]))
		o.table.Notef("  the first refusal, after", "%.1f s", o.firstRefusal(over[i]))
		o.table.Notef("  the generator's p99 lateness", "%.0f ms", millis(o.lateness(over[i]).P99))
		o.judgeRecovery(after[i])
	}
	o.table.Notef("the primary's node: most memory", "%d MiB, from %d",
		rig.Peak(samples, "london-1").MemoryBytes/MiB, samples[0].Nodes["london-1"].MemoryBytes/MiB)
	o.table.Notef("readers started meanwhile", "%.0f", readers)
}

// firstRefusal returns how many seconds into a phase it came.
func (o *overload) firstRefusal(phase span) float64 {
	first := math.Inf(1)
	for _, a := range o.record.Attempts {
		if a.Code == "overloaded" && phase.holds(a.Done) {
			first = min(first, (a.Done - phase.from).Seconds())
		}
	}
	return first
}

func (o *overload) moveAndStall() {
	length := Length(10 * time.Second)
	o.start(overloadPatience)
	calm := o.offer(calmLoad, 3*leadIn)
	o.offer(2, 2*leadIn)
	asked := time.Now()
	_, errMove := o.Cluster.Try("move", o.Name, "--primary", "paris")
	took, attempts := time.Since(asked), 0
	afterMove := o.offer(calmLoad, length)
	for _, e := range o.Cluster.Events(o.Name) {
		if e.Kind == "handover-started" && e.Time.After(asked) {
			attempts++
		}
	}

	primary := o.Primary()
	o.Cluster.Must(o.Cluster.Pause(o.b.Context(), primary))
	Hold(o.b, stallTime)
	o.Cluster.Must(o.Cluster.Resume(o.b.Context(), primary))
	afterStall := o.hold(length)
	o.finish()

	o.learnNormal(calm)
	o.table.Target("a move at 2×", fmt.Sprintf("%d attempts in %.1f s", attempts, took.Seconds()),
		"one attempt", errMove == nil && attempts == 1)
	o.judgeRecovery(afterMove)
	o.table.Notef("a stall at 0.8×", "%v", stallTime)
	o.judgeRecovery(afterStall)
}

func (o *overload) learnNormal(calm span) (usual check.Spread) {
	usual = o.waitsIn(span{calm.from + leadIn, calm.to})
	o.normal = 2*min(usual.P90, time.Second) + 50*time.Millisecond
	return usual
}

func (o *overload) readerStarts() (starts float64) {
	for _, site := range o.topology.Sites {
		starts += o.Cluster.Metrics(site.Name + "-1").Sum("driftwell_reader_starts_total")
	}
	return starts
}

// findLesserCapacity finds the capacity of two nodes. The lost node's gateway and reader
// are a third of all, so a load that suits three would be an overload afterwards.
func (o *overload) findLesserCapacity() {
	lost := o.Primary()
	o.Cluster.Must(o.Cluster.PowerOff(o.b.Context(), lost))
	o.Await("a new primary", func(s status.Service) bool { return s.Primary.Node != "" && string(s.Primary.Node) != lost })
	whole := o.capacity
	o.findCapacity("capacity without one node")
	o.capacity = min(o.capacity, whole)
	o.Cluster.Must(o.Cluster.Start(o.b.Context(), lost))
	o.AwaitRedundant()
}

func (o *overload) failOver() {
	o.start(givenUpWait)
	calm := o.offer(calmLoad, 3*leadIn)
	primary, struck := o.Primary(), o.clients.Elapsed()
	o.Cluster.Must(o.Cluster.PowerOff(o.b.Context(), primary))
	after := span{struck, o.hold(Length(10*time.Second) + faultGrace).to}
	o.finish()
	o.Cluster.Must(o.Cluster.Start(o.b.Context(), primary))
	o.AwaitRedundant()

	o.learnNormal(calm)
	refused, inDoubt := 0, map[uint32]bool{}
	for _, a := range o.record.Attempts {
		switch {
		case !a.Traits.Has(load.Timed):
		case a.Code != "" && a.Status == http.StatusServiceUnavailable:
			refused++
		case a.Code == "in-doubt", a.Kind == load.Write && !a.Traits.Has(load.Keyed) && a.Fate == load.Lost:
			inDoubt[a.Request] = true
		}
	}
	o.table.Notef("a failover at 0.8×", "%d attempts refused; %s", refused, describe(o.waitsIn(after)))
	o.table.AtMost("  unanswered, and not in doubt", "%.0f", float64(o.waitsIn(span{0, after.to}).Unanswered-len(inDoubt)), 0)
	o.judgeRecovery(after)
}

// withhold has the primary's host keep a third of its processors from it, at half of the capacity.
func (o *overload) withhold() {
	const share, percent = 0.5, 33
	o.start(givenUpWait)
	calm, primary := o.offer(share, 3*leadIn), o.Primary()
	o.Cluster.Must(o.Cluster.Noise(o.b.Context(), primary, percent))
	during := o.hold(Length(10 * time.Second))
	o.Cluster.Must(o.Cluster.Noise(o.b.Context(), primary, 0))
	o.finish()

	o.learnNormal(calm)
	o.normal += longestStall
	o.table.Notef("a third withheld at 0.5×", "%s; %s", o.fates(during), describe(o.waitsIn(during)))
	o.judgeRecovery(during)
}

func (o *overload) start(patience time.Duration) {
	if *overloadTrace {
		o.samples = o.Cluster.SampleEvery(traceInterval)
	}
	o.share.Store(math.Float64bits(calmLoad))
	o.clients = o.Load(Clients(load.Config{Mix: dayMix(), Patience: patience, Demand: func(string, time.Duration) float64 {
		return math.Float64frombits(o.share.Load()) * o.capacity / float64(len(o.topology.Sites))
	}}))
}

// offer sends that share of capacity from now on, and waits for a while.
func (o *overload) offer(share float64, length time.Duration) span {
	o.share.Store(math.Float64bits(share))
	return o.hold(length)
}

func (o *overload) hold(length time.Duration) span {
	from := o.clients.Elapsed()
	Hold(o.b, length)
	return span{from, o.clients.Elapsed()}
}

// finish ends the run in progress, and checks every answer.
func (o *overload) finish() {
	end := o.clients.Elapsed()
	if o.samples != nil {
		defer o.trace(o.samples())
		o.samples = nil
	}
	if err := o.clients.Finish(); err != nil {
		o.b.Error(err)
	}
	o.record, _, o.waits = judge(o.b, o.clients.Path, end)
}

// attemptsIn visits the clients' own attempts that ended in a phase, once it had settled.
func (o *overload) attemptsIn(phase span, visit func(*load.Attempt)) (length time.Duration) {
	phase.from += leadIn
	for i := range o.record.Attempts {
		if a := &o.record.Attempts[i]; a.Traits.Has(load.InSession) && phase.holds(a.Done) {
			visit(a)
		}
	}
	return phase.length()
}

func (o *overload) answerRate(phase span) float64 {
	answers := 0.0
	length := o.attemptsIn(phase, func(a *load.Attempt) {
		if a.Succeeded() {
			answers++
		}
	})
	return answers / length.Seconds()
}

// admittedExcess covers the attempts that were not refused. One that was abandoned counts for as long as it had waited.
func (o *overload) admittedExcess(phase span) check.Spread {
	var excess []time.Duration
	o.attemptsIn(phase, func(a *load.Attempt) {
		if a.Code == "" && a.Fate != load.NotSent {
			site := o.record.Header.Gateways[a.Gateway].Site
			w := check.Wait{Site: site, Kind: a.Kind, Wait: a.Done - a.Sent, Primary: "london", ServedBy: a.ServedBy}
			excess = append(excess, Excess(o.topology, o.record.Header.Level, w))
		}
	})
	return check.NewSpread(excess)
}

func (o *overload) fates(phase span) string {
	var answered, refused, abandoned float64
	seconds := o.attemptsIn(phase, func(a *load.Attempt) {
		switch {
		case a.FromApp():
			answered++
		case a.Fate == load.Answered:
			refused++
		default:
			abandoned++
		}
	}).Seconds()
	return fmt.Sprintf("%.0f/s answered, %.0f/s refused, %.0f/s abandoned", answered/seconds, refused/seconds, abandoned/seconds)
}

// lateness shows whether the clients kept up. If they did not, the load was lower than it was meant to be.
func (o *overload) lateness(phase span) check.Spread {
	var late []time.Duration
	for _, w := range o.waits {
		if phase.holds(w.Due) {
			late = append(late, w.Late)
		}
	}
	return check.NewSpread(late)
}

func (o *overload) waitsIn(phase span) check.Spread {
	var waits []time.Duration
	for _, w := range o.waits {
		if phase.holds(w.Due) {
			waits = append(waits, w.Wait)
		}
	}
	return check.NewSpread(waits)
}

// judgeRecovery finds when three seconds in a row first had normal waits, and every request answered.
func (o *overload) judgeRecovery(phase span) {
	const steady = 3 * time.Second
	recovered, since := math.Inf(1), phase.from
	for at := phase.from; at+time.Second <= phase.to && math.IsInf(recovered, 1); at += time.Second {
		if waits := o.waitsIn(span{at, at + time.Second}); waits.P90 > o.normal || waits.Unanswered > 0 {
			since = at + time.Second
		} else if at+time.Second-since >= steady {
			recovered = (since - phase.from).Seconds()
		}
	}
	o.table.AtMost("  waits are normal after", "%.0f s", recovered, 5)
}
