package placesim

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/days"
)

// Hindsight returns the seconds that a service's requests would wait in all under the
// best plan that knows the whole run in advance. It needs a world of a dozen sites at most.
//
// The plan starts from the service's own first copies, has no others until a copy's
// time has passed, and pays for each move. From then on it may exchange copies at
// once, needing neither a permit nor room for those in transit. So this is a lower
// bound: no plan that can be carried out does better.
func Hindsight(w days.World, s Service, length, tick time.Duration) float64 {
	j := newJudge(w, allSites(w))
	first := s.firstCopies(j)
	early, later := []placing{newPlacing(j, first)}, allPlacings(j)
	// least is the best plan's wait so far, by where its primary is now.
	least := slices.Repeat([]float64{math.Inf(1)}, len(w.Sites))
	least[s.Home] = 0
	requests, reads := make([]float64, len(w.Sites)), make([]float64, len(w.Sites))
	for at := tick; at <= length; at += tick {
		var total float64
		for site := range requests {
			requests[site] = s.Rate(site, at) * tick.Seconds()
			total += requests[site]
		}
		choices := later
		if at <= s.copyTime() {
			choices = early
		}
		leastReads(reads, choices, requests)
		moved := slices.Min(least) + s.moveWait(total/tick.Seconds())
		for primary := range least {
			least[primary] = min(least[primary], moved) + j.primaryWait(requests, s.mix(), primary)
			if math.IsInf(reads[primary], 1) {
				least[primary] = reads[primary]
			} else {
				least[primary] += s.mix().CopyReads * reads[primary]
			}
		}
	}
	return slices.Min(least)
}

// placing is a set of copies, and each site's round trip to the nearest of them.
type placing struct {
	copies  []int
	nearest []float64
}

func newPlacing(j *judge, copies []int) placing {
	p := placing{copies: copies}
	for site := range j.Sites {
		p.nearest = append(p.nearest, j.toNearest(site, copies))
	}
	return p
}

func allPlacings(j *judge) (all []placing) {
	for set := range uint(1) << len(j.Sites) {
		if bits.OnesCount(set) == min(maxCopies, len(j.Sites)) {
			all = append(all, newPlacing(j, slices.DeleteFunc(allSites(j.World), func(site int) bool { return set>>site&1 == 0 })))
		}
	}
	return all
}

// leastReads finds, for each site, the least that requests would wait at their nearest
// copies under any choice that has a copy at that site. It is infinite if none has.
func leastReads(least []float64, choices []placing, requests []float64) {
	for site := range least {
		least[site] = math.Inf(1)
	}
	for _, choice := range choices {
		var wait float64
		for site, n := range requests {
			wait += n * choice.nearest[site]
		}
		for _, site := range choice.copies {
			least[site] = min(least[site], wait)
		}
	}
}

// Played is how the planner fared on one day at one level.
type Played struct {
	Outcome
	Hindsight float64
}

// Ratio is the planner's wait against the best plan's.
func (p Played) Ratio() float64 { return p.Planner / p.Hindsight }

// Play runs a day's one service.
func Play(day days.Day, linearizable bool) (Played, error) {
	// Long days are played coarsely, which can only make the planner later.
	tick := min(max(day.Length/7200, time.Second), 5*time.Second).Round(time.Second)
	s := Service{
		StateBytes: day.StateBytes, Linearizable: linearizable, WriteShare: day.WriteShare, MoveStall: day.MoveStall, Home: day.Home, Rate: day.Rate,
	}
	result, err := Run(Config{World: day.World, Services: []Service{s}, Length: day.Length, Tick: tick, Seed: day.Seed})
	if err != nil {
		return Played{}, err
	}
	return Played{result.Outcomes[0], Hindsight(day.World, s, day.Length, tick)}, nil
}
