package placesim_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/bench"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/placesim"
)

const (
	seed                  = 1
	asia, europe, america = 0, 1, 2
)

var sites = slices.Concat(bench.Continents...)

func continent(site int) int { return bench.ContinentOf(sites[site]) }

func run(t *testing.T, config placesim.Config) placesim.Result {
	t.Helper()
	config.Seed = seed
	result, err := placesim.Run(config)
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	return result
}

// atBothLevels runs one service of 8 GiB on the reference network, from where demand begins.
func atBothLevels(t *testing.T, config placesim.Config, rate func(int, time.Duration) float64, judge func(*testing.T, bool, placesim.Outcome)) {
	home := 0
	for site := range sites {
		if rate(site, 0) > rate(home, 0) {
			home = site
		}
	}
	for level, linearizable := range map[string]bool{"linearizable": true, "session": false} {
		t.Run(level, func(t *testing.T) {
			config.World, config.Services = days.Reference(), []placesim.Service{{StateBytes: 8 << 30, Linearizable: linearizable, Home: home, Rate: rate}}
			o := run(t, config).Outcomes[0]
			for _, step := range o.Steps {
				t.Logf("%8v %-9s %-9s %s", step.At, step.Kind, sites[step.Site], step.Reason)
			}
			t.Logf("seed %d: %.3f× bare, %.3f× fixed, %.3f× ideal", seed, o.Planner/o.Bare, o.Planner/o.Fixed, o.Planner/o.Ideal)
			judge(t, linearizable, o)
		})
	}
}

// crowd puts the reference day's peak on one continent at a time.
func crowd(on func(at time.Duration) int) func(int, time.Duration) float64 {
	return func(site int, at time.Duration) float64 {
		if continent(site) == on(at) {
			return 2700
		}
		return 150
	}
}

func TestADayOfAnyLengthMeetsItsTargets(t *testing.T) {
	for day, tick := range map[time.Duration]time.Duration{30 * time.Minute: time.Second, 3 * time.Hour: time.Second, 24 * time.Hour: 5 * time.Second} {
		t.Run(day.String(), func(t *testing.T) {
			curve := bench.ReferenceDay(day)
			atBothLevels(t, placesim.Config{Length: day, Tick: tick}, func(site int, at time.Duration) float64 { return curve(sites[site], at) },
				func(t *testing.T, linearizable bool, o placesim.Outcome) {
					if target := map[bool]float64{true: 0.55, false: 0.18}[linearizable]; o.Planner > target*o.Bare {
						t.Errorf("the mean wait is %.3f× the bare app's, want at most %v×", o.Planner/o.Bare, target)
					}
					if moves, copies := len(o.Of(placement.Move)), len(o.Of(placement.AddCopy)); moves > 9 || copies > 9 {
						t.Errorf("%d moves and %d copies in one day", moves, copies)
					}
				})
		})
	}
}

func TestThePrimaryReachesAFlashCrowd(t *testing.T) {
	const comes, goes, within = 5 * time.Minute, 15 * time.Minute, 30 * time.Second
	rate := func(site int, at time.Duration) float64 {
		if continent(site) == europe && at >= comes && at < goes {
			return 2700
		}
		return map[int]float64{asia: 150}[continent(site)]
	}
	atBothLevels(t, placesim.Config{Length: 20 * time.Minute, Tick: time.Second}, rate, func(t *testing.T, _ bool, o placesim.Outcome) {
		moves := slices.DeleteFunc(o.Of(placement.Move), func(s placesim.Step) bool { return s.At < comes })
		copied := o.Of(placesim.Copied)
		if len(moves) != 2 || len(copied) == 0 || continent(moves[0].Site) != europe || continent(moves[1].Site) != asia {
			t.Fatal("the primary did not go to the crowd and come back")
		}
		if o.Of(placement.AddCopy)[0].At-comes > within || moves[0].At-copied[0].At > within || moves[1].At-goes > within {
			t.Errorf("a step came more than %v late", within)
		}
	})
}

// Tokyo is 20 ms nearer to the crowd than Seoul is, and has a copy already.
func TestACrowdGetsOneMoveAsSoonAsItsCopyEnds(t *testing.T) {
	rate := func(site int, at time.Duration) float64 {
		if continent(site) == america && at >= 5*time.Minute {
			return 2700
		}
		return map[string]float64{"seoul": 300}[sites[site]]
	}
	atBothLevels(t, placesim.Config{Length: 10 * time.Minute, Tick: time.Second}, rate, func(t *testing.T, _ bool, o placesim.Outcome) {
		moves, copied := o.Of(placement.Move), o.Of(placesim.Copied)
		if len(moves) != 1 || continent(moves[0].Site) != america || moves[0].At-copied[0].At > 2*time.Second {
			t.Errorf("the moves were %v", moves)
		}
	})
}

// With one machine at each site, Europe's second cannot vote while its own copy is in transit.
func TestThePrimaryGoesNowhereWithoutANearVoter(t *testing.T) {
	config := placesim.Config{Length: 10 * time.Minute, Tick: time.Second, OneMachine: true}
	config.World = days.Reference()
	rate := crowd(func(time.Duration) int { return europe })
	config.Services = []placesim.Service{{StateBytes: 8 << 30, Linearizable: true, Rate: rate}}
	o, inTransit := run(t, config).Outcomes[0], 0
	for _, step := range o.Steps {
		if continent(step.Site) != europe {
			continue
		}
		inTransit += map[placement.Kind]int{placement.AddCopy: 1, placesim.Copied: -1}[step.Kind]
		if step.Kind == placement.Move && inTransit > 0 {
			t.Errorf("the steps were %v", o.Steps)
		}
	}
	if moves := o.Of(placement.Move); len(moves) == 0 || continent(moves[len(moves)-1].Site) != europe {
		t.Errorf("the moves were %v", moves)
	}
}

func TestASteadyRiseAfterASwingGetsItsCopy(t *testing.T) {
	const rises = 6 * time.Minute
	rate := func(site int, at time.Duration) float64 {
		if continent(site) == america {
			return 10 * max(0, at-rises).Seconds()
		}
		return crowd(func(at time.Duration) int { return int(min(at, rises)/(2*time.Minute)) % 2 })(site, at)
	}
	atBothLevels(t, placesim.Config{Length: 12 * time.Minute, Tick: time.Second}, rate, func(t *testing.T, _ bool, o placesim.Outcome) {
		if !slices.ContainsFunc(o.Of(placement.AddCopy), func(s placesim.Step) bool { return continent(s.Site) == america && s.At < rises+3*time.Minute }) {
			t.Error("America had no copy begun within three minutes")
		}
	})
}

func TestAShortDayAtLightLoadComesNearTheBestPlan(t *testing.T) {
	const day = 7*time.Minute + 30*time.Second
	rate := func(site int, at time.Duration) float64 { return bench.ReferenceDay(day)(sites[site], at) / 30 }
	atBothLevels(t, placesim.Config{Length: day, Tick: time.Second}, rate, func(t *testing.T, linearizable bool, o placesim.Outcome) {
		best := placesim.Hindsight(days.Reference(), placesim.Service{StateBytes: 8 << 30, Linearizable: linearizable, Rate: rate}, day, time.Second)
		if o.Planner > 1.25*best {
			t.Errorf("the mean wait is %.3f× the best plan's", o.Planner/best)
		}
	})
}

func TestSwingsCauseNoThrash(t *testing.T) {
	for _, every := range []time.Duration{5 * time.Second, 12 * time.Second, 30 * time.Second, time.Minute, 2 * time.Minute, 5 * time.Minute, 10 * time.Minute} {
		for _, ends := range [][]int{{asia, europe}, {europe, america}, {asia, europe, america}} {
			t.Run(fmt.Sprint(every, ends), func(t *testing.T) {
				rate := crowd(func(at time.Duration) int { return ends[int(at/every)%len(ends)] })
				config := placesim.Config{Length: time.Hour, Tick: time.Second}
				if every < time.Minute {
					// No move can follow these, so the gain is all in copies, and those come 10 minutes apart.
					config.WarmUp = config.Length * 2 / 3
				}
				atBothLevels(t, config, rate, func(t *testing.T, _ bool, o placesim.Outcome) {
					if o.Planner > 1.1*o.Fixed {
						t.Errorf("the mean wait is %.2f× the best fixed placement's", o.Planner/o.Fixed)
					}
					// Until the first swing, and the time to see it, demand looks steady.
					if most := o.MostCopies(max(every, time.Minute), 10*time.Minute); every <= 2*time.Minute && most > 1 {
						t.Errorf("%d copies were begun within 10 minutes", most)
					}
					if moves := len(o.Of(placement.Move)); moves > int(time.Hour/max(every, 20*time.Second))+5 {
						t.Errorf("%d moves in an hour", moves)
					}
				})
			})
		}
	}
}

// A service's first copy begins only once demand has shifted, and the new region's first is then exempt.
func TestAFleetBeginsOneCopyEachAsItsDemandFirstSwings(t *testing.T) {
	if testkit.KnownBug(t, "2 copies were begun") {
		return
	}
	const every = 2 * time.Minute
	config := placesim.Config{World: days.Invent(16, seed), Length: 3 * every, Tick: 2 * time.Second}
	config.Services = placesim.Fleet(config.World, 400, placesim.Swing(every), seed)
	for _, o := range run(t, config).Outcomes {
		if most := o.MostCopies(every, 10*time.Minute); most > 1 {
			t.Errorf("%d copies were begun within 10 minutes", most)
		}
	}
}

func TestABusyRegionKeepsThePrimaryWhenItsSiteIsLost(t *testing.T) {
	for _, lost := range []int{slices.Index(sites, "paris"), slices.Index(sites, "amsterdam")} {
		config := placesim.Config{Length: 12 * time.Minute, Tick: time.Second, Losses: []placesim.Loss{{At: 10 * time.Minute, Site: lost}}}
		atBothLevels(t, config, crowd(func(at time.Duration) int { return min(int(at/(3*time.Minute)), europe) }), func(t *testing.T, _ bool, o placesim.Outcome) {
			if !slices.ContainsFunc(o.Of(placesim.Copied), func(s placesim.Step) bool { return continent(s.Site) == europe && s.Site != lost }) {
				t.Error("the region had no second copy")
			}
			if slices.ContainsFunc(o.Of(placesim.Failover), func(s placesim.Step) bool { return continent(s.Site) != europe }) {
				t.Error("the failover went overseas")
			}
		})
	}
}

func TestCopiesThatNoLongerPayAreGivenBack(t *testing.T) {
	rate := func(site int, at time.Duration) float64 {
		if at > 10*time.Minute {
			return 0
		}
		return crowd(func(at time.Duration) int { return min(int(at/(3*time.Minute)), europe) })(site, at)
	}
	atBothLevels(t, placesim.Config{Length: 2 * time.Hour, Tick: time.Second}, rate, func(t *testing.T, _ bool, o placesim.Outcome) {
		if len(o.Of(placement.AddCopy)) == 0 || o.Copies != 2 {
			t.Errorf("%d copies are left of the %d that were added", o.Copies, len(o.Of(placement.AddCopy)))
		}
	})
}

func TestAFleetKeepsToItsPermitsAndRepairsALostSite(t *testing.T) {
	const day = 20 * time.Minute
	world := days.Invent(16, seed)
	config := placesim.Config{World: world, Services: placesim.Fleet(world, 200, placesim.Daylight(day), seed), Length: day, Tick: 4 * time.Second}
	calm := run(t, config)
	// A region's first copy may be one more than the usual limit.
	if calm.MostPerSite != placement.PermitsPerSite+1 || calm.MostPerLink != placement.PermitsPerLink {
		t.Errorf("at most %d copies used a site and %d a link, which should just reach the limits", calm.MostPerSite, calm.MostPerLink)
	}

	config.Losses = []placesim.Loss{{At: day / 4, Site: 0}}
	struck := run(t, config)
	if struck.MostPerSite > placement.UrgentPermitsPerSite || struck.MostPerLink > placement.UrgentPermitsPerLink {
		t.Errorf("%d copies used a site and %d a link", struck.MostPerSite, struck.MostPerLink)
	}
	repairs := 0
	for _, o := range struck.Outcomes {
		repairs += len(o.Of(placesim.Repair))
	}
	if repairs == 0 {
		t.Error("nothing was repaired")
	}
	if !reflect.DeepEqual(struck, run(t, config)) {
		t.Error("the same configuration gave another result")
	}
}

// Each spell is long enough to escape the pacing of copies, and is over by the time that one arrives.
func TestNoCopyIsExchangedForASpellThatItWouldMiss(t *testing.T) {
	const spell, length = 200 * time.Second, 3 * time.Hour
	rate := crowd(func(at time.Duration) int { return int(at/spell) % len(bench.Continents) })
	service := placesim.Service{StateBytes: 16 << 30, WriteShare: 0.04, Rate: rate}
	o := run(t, placesim.Config{World: days.Reference(), Services: []placesim.Service{service}, Length: length, Tick: 2 * time.Second}).Outcomes[0]
	if copies := o.MostCopies(length/3, length); copies > 2 {
		t.Errorf("%d copies were begun after the first hour", copies)
	}
}
