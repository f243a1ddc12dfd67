package placesim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/placesim"
)

// smallInstances runs some that begin at the first site, each with its own sample of the same demand.
func smallInstances(length time.Duration, rate func(int, time.Duration) float64) []placesim.Outcome {
	instance := placesim.Service{Instance: true, StateBytes: 1 << 20, Linearizable: true, Rate: rate}
	config := placesim.Config{World: days.Reference(), Services: []placesim.Service{instance}, Tick: time.Second}
	var outcomes []placesim.Outcome
	for config.Length = length; config.Seed < 5; config.Seed++ {
		outcomes = append(outcomes, testkit.Must(placesim.Run(config)).Outcomes...)
	}
	return outcomes
}

func timeFor(requests, perSecond float64) time.Duration {
	return time.Duration(requests / perSecond * float64(time.Second))
}

func TestASmallInstanceFollowsOneUserToAnotherContinent(t *testing.T) {
	const most = 35.0
	far := slices.Index(sites, "paris")
	for _, perSecond := range []float64{0.1, 0.5} {
		for _, journey := range []time.Duration{0, time.Hour} {
			leaves := timeFor(50, perSecond)
			arrives := leaves + journey
			end := arrives + timeFor(200, perSecond)
			var requests []float64
			for _, o := range smallInstances(end, func(site int, at time.Duration) float64 {
				if at < leaves && site == 0 || at >= arrives && site == far {
					return perSecond
				}
				return 0
			}) {
				moves := append(o.Of(placement.Move), placesim.Step{At: end, Site: far})
				move := moves[slices.IndexFunc(moves, func(s placesim.Step) bool { return continent(s.Site) == europe })]
				requests = append(requests, (move.At-arrives).Seconds()*perSecond)
			}
			slices.Sort(requests)
			median := requests[len(requests)/2]
			t.Logf("%v a second, a journey of %v: moved after %.0f requests", perSecond, journey, median)
			if median > most {
				t.Errorf("that is more than %v", most)
			}
		}
	}
}

func TestASmallInstanceWithUsersOnTwoContinentsSeldomMoves(t *testing.T) {
	const requests, mostMoves = 1000, 3.0
	far := slices.Index(sites, "paris")
	for _, perSecond := range []float64{0.05, 0.2, 1} {
		outcomes := smallInstances(timeFor(requests, perSecond), func(site int, _ time.Duration) float64 {
			return map[int]float64{0: perSecond / 2, far: perSecond / 2}[site]
		})
		var moves, copies float64
		for _, o := range outcomes {
			if most := o.MostCopies(0, 10*time.Minute); most > 2 {
				t.Errorf("%v a second: %d copies in ten minutes, which is more than one region needs", perSecond, most)
			}
			moves += float64(len(o.Of(placement.Move))) / float64(len(outcomes))
			copies += float64(len(o.Of(placement.AddCopy))) / float64(len(outcomes))
		}
		t.Logf("%v a second: %.1f moves and %.1f copies in %d requests", perSecond, moves, copies, requests)
		if moves > mostMoves {
			t.Errorf("that is more than %v", mostMoves)
		}
	}
}
