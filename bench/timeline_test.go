package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

// timelineStep sums up the requests that were due in one stretch of a day.
type timelineStep struct {
	primary  string
	excesses [load.Write + 1][]time.Duration
	lateness []time.Duration
	// writes sums the Server-Timing of the writes.
	writes load.Timing
}

func (s *timelineStep) add(w check.Wait, excess time.Duration) {
	s.excesses[w.Kind] = append(s.excesses[w.Kind], excess)
	s.lateness = append(s.lateness, w.Late)
	if w.Kind == load.Write && w.Wait != check.Forever {
		s.primary = w.Primary
		s.writes.QueueMillis += w.Timing.QueueMillis
		s.writes.AppMillis += w.Timing.AppMillis
		s.writes.CommitMillis += w.Timing.CommitMillis
	}
}

func (s *timelineStep) row(from, length time.Duration) string {
	reads, writes := check.NewSpread(s.excesses[load.Read]), check.NewSpread(s.excesses[load.Write])
	count := float32(max(len(s.excesses[load.Write]), 1))
	return fmt.Sprintf("%.0f\t%s\t%.0f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t\n",
		from.Seconds(), s.primary, float64(len(s.lateness))/length.Seconds(),
		finiteMillis(reads.P50), finiteMillis(reads.P99), finiteMillis(writes.P50), finiteMillis(writes.P99),
		s.writes.QueueMillis/count, s.writes.AppMillis/count, s.writes.CommitMillis/count,
		finiteMillis(check.NewSpread(s.lateness).P99))
}

// printTimeline shows the day in short steps, to be read beside its events and the machines' own records.
func (d *day) printTimeline() {
	const length = 10 * time.Second
	topology, steps := Network(1), make([]timelineStep, d.length/length)
	for _, w := range d.waits {
		if i := int(w.Due / length); i < len(steps) {
			steps[i].add(w, Excess(topology, d.level, w))
		}
	}
	var rows strings.Builder
	rows.WriteString("s\tprimary\trate\tread p50\tp99\twrite p50\tp99\tqueue\tapp\tcommit\tsent late, p99\t\n")
	for i := range steps {
		rows.WriteString(steps[i].row(time.Duration(i)*length, length))
	}
	d.printTable("The excess through the day, in ms. Queue, app and commit are the writes' means.", rows.String())
}

// lessTheVotersTrip takes the trip to the nearest other site out of each read at the primary's own site.
// Without a lease, no linearizable read there can avoid that trip.
func lessTheVotersTrip(waits []check.Wait) []check.Wait {
	topology, shortened := Network(1), slices.Clone(waits)
	for i, w := range shortened {
		if w.Kind == load.Read && w.Wait != check.Forever && w.Site == w.Primary {
			w.Kind = load.Write // whose floor at that site is just this trip
			shortened[i].Wait = max(0, w.Wait-Floor(topology, "linearizable", w))
		}
	}
	return shortened
}
