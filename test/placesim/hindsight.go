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
// The plan starts from the service's own first copies, and pays for each move. The run is cut into
// stretches as long as a copy takes. Any copy that answers during a stretch was held or in transit
// when it began, so one set of five covers each stretch. The plan may choose each set after the first
// freely and needs no permits. So this is a lower bound: no plan that can be carried out does better.
func Hindsight(w days.World, s Service, length, tick time.Duration) float64 {
	j, mix := newJudge(w, allSites(w)), s.mix()
	choices, all := []*choice{newChoice(j, s.firstCopies(j))}, allChoices(j)
	// least is the best plan's wait before this stretch, by where its primary then is.
	least := slices.Repeat([]float64{math.Inf(1)}, len(w.Sites))
	least[s.Home] = 0
	requests, trips := make([]float64, len(w.Sites)), make([]float64, len(w.Sites))
	for from, stretch := time.Duration(0), max(s.copyTime().Truncate(tick), tick); from < length; from, choices = from+stretch, all {
		for _, c := range choices {
			c.least = append(c.least[:0], least...)
		}
		for at := from + tick; at <= min(from+stretch, length); at += tick {
			var rate float64
			for site := range requests {
				requests[site] = s.Rate(site, at) * tick.Seconds()
				rate += requests[site] / tick.Seconds()
			}
			for primary := range trips {
				trips[primary] = j.primaryWait(requests, mix, primary, j.commit[primary])
			}
			for _, c := range choices {
				c.advance(requests, trips, mix.CopyReads, s.moveWait(rate))
			}
		}
		for primary := range least {
			least[primary] = math.Inf(1)
			for _, c := range choices {
				least[primary] = min(least[primary], c.least[primary])
			}
		}
	}
	return slices.Min(least)
}

// choice is a set of copies for a stretch.
type choice struct {
	holds []bool
	// nearest is each site's round trip to the nearest of them.
	nearest []float64
	// least is the wait so far of the best plan that makes this choice, by where its primary is now.
	least []float64
}

func newChoice(j *judge, copies []int) *choice {
	c := &choice{}
	for site := range j.Sites {
		c.holds, c.nearest = append(c.holds, slices.Contains(copies, site)), append(c.nearest, j.toNearest(site, copies))
	}
	return c
}

func allChoices(j *judge) (all []*choice) {
	for set := range uint(1) << len(j.Sites) {
		if bits.OnesCount(set) == min(maxCopies, len(j.Sites)) {
			all = append(all, newChoice(j, slices.DeleteFunc(allSites(j.World), func(site int) bool { return set>>site&1 == 0 })))
		}
	}
	return all
}

// advance lives through one tick, in which the requests that need the primary wait trips, by its site.
func (c *choice) advance(requests, trips []float64, readShare, moveWait float64) {
	var reads float64
	for site, n := range requests {
		reads += readShare * n * c.nearest[site]
	}
	moved := slices.Min(c.least) + moveWait
	for primary, stayed := range c.least {
		c.least[primary] = math.Inf(1)
		if c.holds[primary] {
			c.least[primary] = min(stayed, moved) + trips[primary] + reads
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
