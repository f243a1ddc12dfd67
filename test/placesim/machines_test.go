package placesim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/bench"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/placesim"
)

// trouble is when the faults begin. By then the primary is in Tokyo, and all five copies are whole.
const trouble = 15 * time.Minute

// writesPerSecond is the rate of an asianPeak.
const writesPerSecond = 1180

// asianPeak begins in Europe, which so keeps a second copy that is nearly idle.
func asianPeak(starved func(machine int) bool, lasts time.Duration) placesim.HostedDay {
	rate := func(site int, at time.Duration) float64 {
		if at < 5*time.Minute {
			return crowd(func(time.Duration) int { return europe })(site, at)
		}
		return map[string]float64{"tokyo": 3500, "seoul": 1500}[sites[site]] + 150
	}
	day := days.Day{
		World: days.Reference(), Seed: seed, Length: trouble + 8*time.Minute,
		Home: slices.Index(sites, "paris"), StateBytes: 8 << 30,
	}
	return placesim.HostedDay{Day: day.WithRate(rate), Withholds: func(machine int, at time.Duration) float64 {
		if at >= trouble && at < trouble+lasts && starved(machine) {
			return 0.45
		}
		return 0
	}}
}

// playTrouble leaves out the steps from before it.
func playTrouble(t *testing.T, day placesim.HostedDay) placesim.HostedOutcome {
	t.Helper()
	o, err := day.Play()
	for _, step := range o.Steps {
		t.Logf("%8v %-9s %s", step.At, step.Kind, step.Reason)
	}
	if err != nil {
		t.Fatal(err)
	}
	o.Steps = slices.DeleteFunc(o.Steps, func(s placesim.Step) bool { return s.At < trouble })
	return o
}

func TestThePrimaryStaysThoughAllOfItsNearSiteLimps(t *testing.T) {
	o := playTrouble(t, asianPeak(func(m int) bool { return sites[m/2] == "seoul" }, 5*time.Minute))
	if len(o.Steps) > 0 {
		t.Errorf("the steps were %v", o.Steps)
	}
}

func spellAtTheNearCopy() placesim.HostedDay {
	return asianPeak(func(m int) bool { return m == 2*slices.Index(sites, "seoul") }, 2*time.Minute)
}

func TestASlightSpellAtTheNearCopyMovesNothing(t *testing.T) {
	o, calm := playTrouble(t, withholding(0.3, spellAtTheNearCopy())), playTrouble(t, asianPeak(nil, 0))
	if len(o.Steps) > 0 || o.Votes != calm.Votes {
		t.Errorf("%d more votes passed, and the steps were %v", o.Votes-calm.Votes, o.Steps)
	}
}

func TestAMildSpellAtTheNearCopyStarvesFewWrites(t *testing.T) {
	if o := playTrouble(t, spellAtTheNearCopy()); len(o.Steps) > 0 || o.StarvedVoter > 3*writesPerSecond {
		t.Errorf("%.0f writes waited for a starved voter, and the steps were %v", o.StarvedVoter, o.Steps)
	}
}

// withholding turns the trouble of an asianPeak from 45% into another share.
func withholding(share float64, day placesim.HostedDay) placesim.HostedDay {
	mild := day.Withholds
	day.Withholds = func(m int, at time.Duration) float64 { return mild(m, at) * share / 0.45 }
	return day
}

func crippling(day placesim.HostedDay) placesim.HostedDay { return withholding(0.7, day) }

func TestACripplingSpellAtTheNearCopyMovesOnlyItsVote(t *testing.T) {
	o := playTrouble(t, crippling(spellAtTheNearCopy()))
	if len(o.Steps) > 0 || o.StarvedVoter == 0 || o.StarvedVoter > 4*writesPerSecond {
		t.Errorf("%.0f writes waited for a starved voter, and the steps were %v", o.StarvedVoter, o.Steps)
	}
}

func TestACripplingSpellAtTheNearCopyStarvesThreeSecondsOfWritesAtMost(t *testing.T) {
	o := playTrouble(t, crippling(spellAtTheNearCopy()))
	if o.StarvedVoter > 3*writesPerSecond {
		t.Errorf("%.0f writes waited for a starved voter", o.StarvedVoter)
	}
}

func TestAPrimarySitsOutABurstUnlessItIsCrippled(t *testing.T) {
	burst := asianPeak(func(m int) bool { return m == 2*slices.Index(sites, "tokyo") }, 20*time.Second)
	if o := playTrouble(t, burst); len(o.Steps) > 0 {
		t.Errorf("the steps were %v", o.Steps)
	}
	moves := playTrouble(t, crippling(burst)).Of(placement.Move)
	if len(moves) == 0 || moves[0].At > trouble+5*time.Second {
		t.Errorf("a crippled primary's moves were %v", moves)
	}
}

func TestACopyThatLimpsForLongGoesOnceItsReplacementIsWhole(t *testing.T) {
	seoul := slices.Index(sites, "seoul")
	o := playTrouble(t, asianPeak(func(m int) bool { return m == 2*seoul }, time.Hour))
	added, dropped := o.Of(placement.AddCopy), o.Of(placement.DropCopy)
	if len(added) != 1 || len(dropped) != 2 || len(o.Steps) != 3 {
		t.Fatalf("the steps were %v", o.Steps)
	}
	if continent(dropped[0].Site) != europe || added[0].Site != seoul || dropped[1].At-added[0].At < 100*time.Second {
		t.Errorf("the steps were %v", o.Steps)
	}
}

func TestABusyRegionsLostCopyIsReplacedWithinSeconds(t *testing.T) {
	for name, away := range map[string]time.Duration{"for good": time.Hour, "for a while": 40 * time.Second} {
		t.Run(name, func(t *testing.T) {
			day := asianPeak(nil, 0)
			day.Outages = []placesim.Outage{{At: trouble, For: away}}
			o := playTrouble(t, day)
			added, dropped := o.Of(placement.AddCopy), o.Of(placement.DropCopy)
			if len(added) != 1 || continent(added[0].Site) != asia || added[0].At > trouble+10*time.Second {
				t.Fatalf("the copies were %v", added)
			}
			// The copy that returns is kept, and its replacement is called off.
			if returned := away < time.Hour; continent(dropped[0].Site) != europe || returned != (len(dropped) == 2) {
				t.Errorf("it dropped %v", dropped)
			}
		})
	}
}

// playNoisyDays returns sums for nodes that are blind to their hosts, and for those that are not.
func playNoisyDays(t *testing.T) (waits, starved, tails, moves, copies [2]float64) {
	for seed := range uint64(4) {
		day := placesim.Noisy(days.Generate(days.Reference(), seed, 30*time.Minute))
		day.Peak, day.WriteShare, day.StateBytes, day.Linearizable = 6000, 0.2, 8<<30, seed%2 == 0
		for i, blind := range []bool{true, false} {
			day.Blind = blind
			o, err := day.Play()
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			waits[i] += o.Planner
			starved[i] += o.StarvedPrimary + o.StarvedVoter
			tails[i] += o.WritesP99.Seconds()
			moves[i] += float64(len(o.Of(placement.Move)))
			copies[i] += float64(len(o.Of(placement.AddCopy)))
		}
	}
	return waits, starved, tails, moves, copies
}

func TestMeasuringNoisyHostsHalvesTheStarvedWrites(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "starved writes add up to") {
		return
	}
	if _, starved, _, _, _ := playNoisyDays(t); starved[1] > starved[0]/2 {
		t.Errorf("blind and not, starved writes add up to %.0f", starved)
	}
}

func TestMeasuringNoisyHostsShortensWaitsWithoutThrash(t *testing.T) {
	t.Parallel()
	waits, starved, tails, moves, copies := playNoisyDays(t)
	if tails[1] > 0.9*tails[0] || starved[1] > 0.75*starved[0] {
		t.Errorf("blind and not, the days' p99s add up to %.3f s, and starved writes to %.0f", tails, starved)
	}
	if waits[1] > waits[0] || moves[1] > 1.25*moves[0] || copies[1] > 1.25*copies[0] {
		t.Errorf("blind and not, waits were %.0f s, moves %v, and copies %v", waits, moves, copies)
	}
}

func TestSwingsOnNoisyHostsBeginOneCopyInTenMinutes(t *testing.T) {
	expectFewCopiesInSwings(t, placesim.Noisy)
}

func expectFewCopiesInSwings(t *testing.T, onHosts func(days.Day) placesim.HostedDay) {
	const every = 2 * time.Minute
	for seed := range uint64(3) {
		day := days.Day{World: days.Reference(), Seed: seed, Length: 30 * time.Minute, StateBytes: 8 << 30 >> (3 * seed)}
		o, err := onHosts(day.WithRate(crowd(func(at time.Duration) int { return int(at/every) % 2 }))).Play()
		if most := o.MostCopies(every, 10*time.Minute); err != nil || most > 1 {
			t.Errorf("seed %d: the copies were %v (%v)", seed, o.Of(placement.AddCopy), err)
		}
	}
}

// Europe's sites are so close that, in network time, its second copy is worth less than Asia's.
func TestABusyPrimaryIsNotLeftAloneWithItsRegionsReads(t *testing.T) {
	const length, peak = 30 * time.Minute, 10 * time.Minute
	curve := bench.ReferenceDay(length)
	day := days.Day{World: days.Reference(), Seed: seed, Length: peak + 10*time.Second, StateBytes: 8 << 30}
	for _, linearizable := range []bool{true, false} {
		o, err := placesim.HostedDay{
			Day:          day.WithRate(func(site int, at time.Duration) float64 { return curve(sites[site], at) }),
			Linearizable: linearizable, Outages: []placesim.Outage{{At: peak, For: length}},
			Withholds: func(int, time.Duration) float64 { return 0 },
		}.Play()
		if err != nil || o.MostCopies(peak, length) != 1 {
			t.Errorf("with linearizable = %t, the steps were %v (%v)", linearizable, o.Steps, err)
		}
	}
}

func TestSwingsOnSharedHostsBeginOneCopyInTenMinutes(t *testing.T) {
	expectFewCopiesInSwings(t, placesim.Shared)
}

// Each Asian site's first machine loses 4.5% while it is idle, and would lose 30% with work.
func TestCopiesGoToTheMachinesThatWillBearThePeak(t *testing.T) {
	day := asianPeak(nil, 0)
	day.ByLoad, day.Withholds = true, func(m int, _ time.Duration) float64 {
		if continent(m/2) == asia && m%2 == 0 {
			return 0.3
		}
		return 0
	}
	o, err := day.Play()
	if moves := o.Of(placement.Move); err != nil || len(moves) != 1 || o.StarvedPrimary > 0 {
		t.Errorf("%.0f writes met a starved primary, and the steps were %v (%v)", o.StarvedPrimary, o.Steps, err)
	}
}

// With five copies, the busy continent must have two of them by its peak, though one was lost at the last peak.
func TestUnderOneReadInAHundredIsFarOnTheReferenceDayWithItsFaults(t *testing.T) {
	day := days.Day{World: days.Reference(), Seed: seed, Length: 30 * time.Minute, StateBytes: 8 << 30}
	curve := bench.ReferenceDay(day.Length)
	day = day.WithRate(func(site int, at time.Duration) float64 { return curve(sites[site], at) })
	o, err := placesim.Calm(day).Play()
	if far, later := o.Reads.WorstShares(); err != nil || far == 0 || far > 0.005 || later > 0 {
		t.Errorf("the reads were %+v, and the steps %v (%v)", o.Reads, o.Steps, err)
	}
}
