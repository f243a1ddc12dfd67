package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

// waited is check.Wait under a name that leaves its field Wait within reach when it is embedded.
type waited = check.Wait

// request is a wait on the reference network, with what its client had just done.
type request struct {
	waited
	excess     time.Duration
	afterWrite bool // its client's write had only just been answered
	// teleported marks a client that was answered at another site so lately that not even a
	// packet could have come from there. What its token stands for is still on its way too.
	teleported bool
}

func (r request) possibleRead() bool { return r.Kind == load.Read && !r.teleported }

type requests []request

func newRequests(waits []check.Wait, level string) (all requests) {
	slices.SortFunc(waits, func(a, b check.Wait) int { return cmp.Compare(a.Due, b.Due) })
	topology, previous := Network(1), map[uint32]check.Wait{}
	for _, w := range waits {
		r := request{waited: w, excess: Excess(topology, level, w)}
		if p, ok := previous[w.Client]; ok && p.Wait != check.Forever {
			pause := w.Due - p.Due - p.Wait
			r.afterWrite = p.Kind == load.Write && pause < time.Millisecond
			r.teleported = w.Kind == load.Read && p.Site != w.Site && pause < topology.RTT(p.Site, w.Site)/2
		}
		all, previous[w.Client] = append(all, r), w
	}
	return all
}

func (all requests) those(keep func(request) bool) (kept requests) {
	for _, r := range all {
		if keep(r) {
			kept = append(kept, r)
		}
	}
	return kept
}

func (all requests) times(of func(request) time.Duration) []time.Duration {
	times := make([]time.Duration, len(all))
	for i, r := range all {
		times[i] = of(r)
	}
	return times
}

func (all requests) excesses() []time.Duration {
	return all.times(func(r request) time.Duration { return r.excess })
}

// worstP99Millis is the p99 excess on the continent where that is highest.
func (all requests) worstP99Millis() (worst float64) {
	for continent := range Continents {
		if there := all.those(func(r request) bool { return ContinentOf(r.Site) == continent }); len(there) > 0 {
			worst = max(worst, quantileMillis(there.excesses(), 0.99))
		}
	}
	return worst
}
