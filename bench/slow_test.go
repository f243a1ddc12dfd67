package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

// slowExcess is the excess at which a request starts to count against the score.
const slowExcess = 10 * time.Millisecond

// printSlowSpells says, for each of the six p99s, when its slow requests were due.
// A p99 is within slowExcess if they are under 1% of the day's, so this shows
// whether to look at the steady state, or at a move, copy or fault.
func (d *day) printSlowSpells() {
	const spell, shown = 5 * time.Second, 8
	topology := Network(1)
	for continent, name := range continentNames {
		for _, kind := range []load.Kind{load.Read, load.Write} {
			var excesses []time.Duration
			slow, spells := 0, make([]slowSpell, d.length/spell+1)
			for _, w := range d.waits {
				if w.Kind != kind || ContinentOf(w.Site) != continent || leftToFailover(w, d.faults) {
					continue
				}
				excess, s := Excess(topology, d.level, w), &spells[w.Due/spell]
				excesses, s.from, s.all = append(excesses, excess), w.Due.Truncate(spell), s.all+1
				if excess > slowExcess {
					slow, s.slow = slow+1, s.slow+1
				}
			}
			spread := check.NewSpread(excesses)
			fmt.Printf("%s in %s: median excess %.1f ms, p99 %.1f ms; %.2f%% are over %v, most of them due at",
				kindNames[kind], name, finiteMillis(spread.P50), finiteMillis(spread.P99), percent(slow, len(excesses)), slowExcess)
			slices.SortFunc(spells, func(a, b slowSpell) int { return cmp.Compare(b.slow, a.slow) })
			for _, s := range spells[:min(shown, len(spells))] {
				fmt.Printf(" %.0f s (%d of %d)", s.from.Seconds(), s.slow, s.all)
			}
			fmt.Println()
		}
	}
}

type slowSpell struct {
	from      time.Duration
	slow, all int
}

func percent(part, whole int) float64 { return 100 * float64(part) / float64(max(whole, 1)) }

// leftToFailover reports whether a request was answered, and was due just after a fault.
func leftToFailover(w check.Wait, faults []mark) bool {
	return w.Wait != check.Forever && slices.ContainsFunc(faults, func(f mark) bool { return span{f.At, f.At + faultGrace}.holds(w.Due) })
}
