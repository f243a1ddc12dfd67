package placesim

import (
	"math"
	"slices"
)

// writeShare is the part of every service's requests that are writes.
const writeShare = 0.2

// judge prices placements. It shares no code with the planner's model.
type judge struct {
	World
	up []int
	// commit is each site's round trip to the nearest other that is up.
	commit []float64
}

func newJudge(w World, up []int) *judge {
	j := &judge{World: w, up: up}
	for site := range w.Sites {
		j.commit = append(j.commit, w.RTT[site][w.nearest(site, up)])
	}
	return j
}

// wait returns the seconds that so many requests from each site wait in all.
func (j *judge) wait(requests []float64, linearizable bool, primary int, copies []int) (total float64) {
	for site, n := range requests {
		if n == 0 {
			continue
		}
		rtt := j.RTT[site]
		read := rtt[primary]
		if !linearizable {
			for _, at := range copies {
				if rtt[at] < read {
					read = rtt[at]
				}
			}
		}
		total += n * (writeShare*(rtt[primary]+j.commit[primary]) + (1-writeShare)*read)
	}
	return total
}

// best returns the wait under the best placement that it finds: the best primary,
// and then each copy where it adds most.
func (j *judge) best(requests []float64, linearizable bool) float64 {
	least := func(wait func(site int) float64) (best int, total float64) {
		total = math.Inf(1)
		for _, site := range j.up {
			if w := wait(site); w < total {
				best, total = site, w
			}
		}
		return best, total
	}
	var readsAtHome []int
	if !linearizable {
		readsAtHome = j.up
	}
	primary, total := least(func(site int) float64 { return j.wait(requests, linearizable, site, readsAtHome) })
	copies := []int{primary}
	for !linearizable && len(copies) < maxCopies {
		more := append(slices.Clone(copies), 0)
		more[len(copies)], total = least(func(site int) float64 {
			more[len(copies)] = site
			return j.wait(requests, false, primary, more)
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
