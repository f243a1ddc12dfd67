package bench

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var overloadTrace = flag.Bool("overload-trace", false, "BenchmarkOverload lists the attempts and each node's CPU, twice a second")

const (
	traceInterval = 500 * time.Millisecond
	// heldMillis tells a read that waited for a cut, as those in the primary's own container do, from one that only waited to be confirmed.
	heldMillis = 1
)

// trace prints what became of the attempts that ended between each two samples.
func (o *overload) trace(samples []rig.Sample) {
	for i := 1; i < len(samples); i++ {
		before, after := samples[i-1], samples[i]
		interval := span{before.At.Sub(o.record.Header.Started), after.At.Sub(o.record.Header.Started)}
		var line strings.Builder
		fmt.Fprintf(&line, "%5.1f s, p90 %4.0f ms; %% of a core for node+apps:", interval.from.Seconds(), millis(min(o.waitsIn(interval).P90, givenUpWait)))
		for _, node := range slices.Sorted(maps.Keys(after.Nodes)) {
			was, is := before.Nodes[node], after.Nodes[node]
			fmt.Fprintf(&line, " %d+%d", max(100*(is.CPU-was.CPU)/interval.length(), 0), max(100*(is.AppCPU-was.AppCPU)/interval.length(), 0))
		}
		fates := o.fatesIn(interval)
		for _, name := range slices.Sorted(maps.Keys(fates)) {
			fmt.Fprintf(&line, "; %s %s", name, fates[name])
		}
		fmt.Println(line.String())
	}
}

func (o *overload) fatesIn(interval span) map[string]fate {
	fates := map[string]fate{}
	for i := range o.record.Attempts {
		a := &o.record.Attempts[i]
		if !a.Traits.Has(load.Timed) || !interval.holds(a.Done) {
			continue
		}
		name := "lost"
		switch {
		case a.FromApp() && a.Kind == load.Read && a.Timing.CommitMillis >= heldMillis:
			name = fmt.Sprintf("held read at %s", a.ServedBy)
		case a.FromApp():
			name = fmt.Sprintf("%v at %s", a.Kind, a.ServedBy)
		case a.Fate == load.Answered:
			name = fmt.Sprintf("%v %s (%.16s)", a.Kind, a.Code, a.Detail)
		case a.Fate == load.NotSent:
			name = "not sent"
		}
		fates[name] = fates[name].with(a)
	}
	return fates
}

// fate adds up the attempts that ended alike. Its times are in milliseconds.
type fate struct{ attempts, total, queue, app, commit float64 }

func (f fate) with(a *load.Attempt) fate {
	return fate{
		f.attempts + 1, f.total + millis(a.Done-a.Sent),
		f.queue + float64(a.Timing.QueueMillis), f.app + float64(a.Timing.AppMillis), f.commit + float64(a.Timing.CommitMillis),
	}
}

func (f fate) String() string {
	n := f.attempts
	if f.app == 0 {
		return fmt.Sprintf("%.0f in %.0f ms", n, f.total/n)
	}
	return fmt.Sprintf("%.0f in %.0f ms (queue %.0f, app %.0f, commit %.0f)", n, f.total/n, f.queue/n, f.app/n, f.commit/n)
}
