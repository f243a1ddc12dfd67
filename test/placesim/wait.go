package placesim

import (
	"math"
	"slices"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/test/days"
)

// judge prices placements. It shares no code with the planner's model.
type judge struct {
	days.World
	up []int
	// commit is each site's round trip to the nearest other that is up.
	commit []float64
}

func newJudge(w days.World, up []int) *judge {
	j := &judge{World: w, up: up}
	for site := range w.Sites {
		j.commit = append(j.commit, w.RTT[site][w.Nearest(site, up)])
	}
	return j
}

// wait returns the seconds that so many requests from each site wait in all. The parts of mix add up to one.
func (j *judge) wait(requests []float64, mix placement.Demand, primary int, copies []int) float64 {
	return j.primaryWait(requests, mix, primary, j.commit[primary]) + j.copyWait(requests, mix, copies)
}

// copyWait is the part of the wait that falls on the requests that any copy may answer.
func (j *judge) copyWait(requests []float64, mix placement.Demand, copies []int) (total float64) {
	for site, n := range requests {
		if n*mix.CopyReads > 0 {
			total += n * mix.CopyReads * j.toNearest(site, copies)
		}
	}
	return total
}

// primaryWait is the part of the wait that falls on the requests that need the primary.
// commit is its round trip to the nearest voter, which a write waits for afterwards, and a read meanwhile.
func (j *judge) primaryWait(requests []float64, mix placement.Demand, primary int, commit float64) (total float64) {
	for site, n := range requests {
		trip := j.RTT[site][primary]
		total += n * (mix.Writes*(trip+commit) + mix.PrimaryReads*max(trip, commit))
	}
	return total
}

func (j *judge) toNearest(site int, copies []int) float64 {
	nearest := math.Inf(1)
	for _, at := range copies {
		nearest = min(nearest, j.RTT[site][at])
	}
	return nearest
}

// best returns the wait under the best placement that it finds: the best primary,
// and then each copy where it adds most.
func (j *judge) best(requests []float64, mix placement.Demand) float64 {
	least := func(wait func(site int) float64) (best int, total float64) {
		total = math.Inf(1)
		for _, site := range j.up {
			if w := wait(site); w < total {
				best, total = site, w
			}
		}
		return best, total
	}
	primary, total := least(func(site int) float64 { return j.primaryWait(requests, mix, site, j.commit[site]) })
	copies := []int{primary}
	for mix.CopyReads > 0 && len(copies) < maxCopies {
		more := append(slices.Clone(copies), 0)
		more[len(copies)], total = least(func(site int) float64 {
			more[len(copies)] = site
			return j.wait(requests, mix, primary, more)
		})
		copies = more
	}
	return total
}

// bare returns the wait of an unreplicated app at its best site.
func (j *judge) bare(requests []float64) float64 {
	least := math.Inf(1)
	for _, home := range j.up {
		total := 0.0
		for site, n := range requests {
			total += n * j.RTT[site][home]
		}
		least = min(least, total)
	}
	return least
}
