package bench

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

// stageNames are the columns of [stagesOf].
var stageNames = []string{
	"floor", "far copy", "sent late", "retrying", "client", "forwarding", "queue", "app", "commit",
}

// stagesOf splits an answered request's wait, in ms. The first two are network time, and the others have none left.
func stagesOf(topology devcluster.Topology, level string, w check.Wait) []float64 {
	floor, farCopy := networkTime(topology, level, w)
	var toVoter time.Duration
	if w.Kind == load.Write {
		toVoter = min(floor, Floor(topology, level, check.Wait{Kind: load.Write, Site: w.Primary, Primary: w.Primary}))
	}
	t := w.Timing
	atGateway := float64(t.ForwardingMillis + t.QueueMillis + t.AppMillis + t.CommitMillis)
	return []float64{
		millis(floor), millis(farCopy), millis(w.Late), millis(w.Retrying), millis(w.Wait-w.Late-w.Retrying) - atGateway,
		float64(t.ForwardingMillis) - millis(floor+farCopy-toVoter), float64(t.QueueMillis), float64(t.AppMillis),
		float64(t.CommitMillis) - millis(toVoter),
	}
}

// circumstanceNames are the values of [day.circumstance].
var circumstanceNames = []string{"the day's first tenth", "a minute after a fault", "a move", "none of those"}

func (d *day) circumstance(w check.Wait, moves []mark) int {
	within := func(marks []mark, after time.Duration) bool {
		return slices.ContainsFunc(marks, func(m mark) bool { return span{m.At - inFlightFor/2, m.At + after}.holds(w.Due) })
	}
	return slices.Index([]bool{w.Due < d.length/10, within(d.faults, time.Minute), within(moves, moveGrace), true}, true)
}

// explainTail prints the stages of typical and of the slowest requests, and what the slowest had in common.
// It leaves out what the score does, and requests with no answer.
func (d *day) explainTail() {
	topology, moves := Network(1), d.marks("handover-started")
	stages := "\texcess\t" + strings.Join(stageNames, "\t") + "\t\n"
	causes := "\t" + strings.Join(slices.Concat(circumstanceNames, stageNames[1:]), "\t") + "\t\n"
	for _, kind := range []load.Kind{load.Read, load.Write} {
		all := newRequests(slices.Clone(d.waits), d.level).those(func(r request) bool {
			return r.Kind == kind && r.Wait != check.Forever && !leftToFailover(r.waited, d.faults)
		})
		slices.SortFunc(all, func(a, b request) int { return int(a.excess - b.excess) })
		band := func(fromPercent, toPercent int) requests {
			return all[len(all)*fromPercent/100 : len(all)*toPercent/100]
		}
		stages += band(45, 55).meanStages(kindNames[kind]+", typical", topology, d.level) +
			band(0, 90).meanStages("the fastest 90%", topology, d.level) +
			band(90, 99).meanStages("90 to 99%", topology, d.level) +
			band(99, 100).meanStages("the slowest 1%", topology, d.level)

		slowest, counts := band(99, 100), make([]int, len(circumstanceNames)+len(stageNames)-1)
		for _, r := range slowest {
			beyondFloor := stagesOf(topology, d.level, r.waited)[1:]
			counts[d.circumstance(r.waited, moves)]++
			counts[len(circumstanceNames)+slices.Index(beyondFloor, slices.Max(beyondFloor))]++
		}
		causes += kindNames[kind]
		for _, count := range counts {
			causes += fmt.Sprintf("\t%.0f", percent(count, len(slowest)))
		}
		causes += "\t\n"
	}
	d.printTable("The mean stages of requests, in ms, by their rank in excess.", stages)
	d.printTable("The slowest 1%, in percent: by when they were due, and by their longest stage.", causes)
}

func (all requests) meanStages(name string, topology devcluster.Topology, level string) string {
	sums := make([]float64, 1+len(stageNames))
	for _, r := range all {
		sums[0] += millis(r.excess)
		for i, stage := range stagesOf(topology, level, r.waited) {
			sums[1+i] += stage
		}
	}
	for _, sum := range sums {
		name += fmt.Sprintf("\t%.1f", sum/float64(max(len(all), 1)))
	}
	return name + "\t\n"
}

func (d *day) printTable(title, rows string) {
	fmt.Printf("\n%s\n", title)
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprint(table, rows)
	must(d.b, table.Flush())
}

func TestTheStagesOfAWaitAddUpToIt(t *testing.T) {
	const ms = time.Millisecond
	write := check.Wait{
		Kind: load.Write, Site: "newyork", Primary: "paris", ServedBy: "paris", Wait: 200 * ms, Late: ms, Retrying: 100 * ms,
		Timing: load.Timing{ForwardingMillis: 77, QueueMillis: 3, AppMillis: 4, CommitMillis: 12},
	}
	got, want := stagesOf(Network(1), "session", write), []float64{85, 0, 1, 100, 3, 2, 3, 4, 2}
	if !slices.Equal(got, want) {
		t.Errorf("%q are %v, not %v", stageNames, got, want)
	}
}
