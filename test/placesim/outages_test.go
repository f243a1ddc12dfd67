package placesim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/bench"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/placesim"
)

const europesPeak, americasPeak, forGood = 10 * time.Minute, 20 * time.Minute, time.Hour

// referenceDay has calm hosts and the main job's faults, and ends early.
func referenceDay(until time.Duration, linearizable bool) placesim.HostedDay {
	day := days.Day{World: days.Reference(), Seed: seed, Length: 30 * time.Minute, StateBytes: 8 << 30}
	curve := bench.ReferenceDay(day.Length)
	hosted := placesim.Calm(day.WithRate(func(site int, at time.Duration) float64 { return curve(sites[site], at) }))
	hosted.Length, hosted.Linearizable = until, linearizable
	return hosted
}

// stepsAfter leaves out the failovers.
func stepsAfter(t *testing.T, from time.Duration, day placesim.HostedDay) placesim.Outcome {
	t.Helper()
	o, err := day.Play()
	if err != nil {
		t.Fatal(err)
	}
	o.Steps = slices.DeleteFunc(o.Steps, func(s placesim.Step) bool { return s.At < from || s.Kind == placesim.Failover })
	return o.Outcome
}

// The second outage takes the heir, and so the region's last copy.
func TestABusyRegionsLastCopyIsReplacedWithinSeconds(t *testing.T) {
	const second = trouble + 20*time.Second
	day := asianPeak(nil, 0)
	day.Outages = []placesim.Outage{{At: trouble, For: forGood}, {At: second, For: forGood}}
	added := stepsAfter(t, trouble, day).Of(placement.AddCopy)
	if len(added) == 0 || continent(added[0].Site) != asia || added[0].At > second+10*time.Second {
		t.Errorf("the copies were %v", added)
	}
}

func TestAReplacementIsCalledOffWhenItsRegionsCopiesReturn(t *testing.T) {
	day := asianPeak(nil, 0)
	const away, later = 40 * time.Second, 5 * time.Second
	day.Outages = []placesim.Outage{{At: trouble, For: away}, {At: trouble + later, For: away - later}}
	o := stepsAfter(t, trouble, day)
	added, dropped := o.Of(placement.AddCopy), o.Of(placement.DropCopy)
	if len(added) != 1 || len(dropped) != 2 || continent(dropped[0].Site) != europe || dropped[1].Site != added[0].Site {
		t.Errorf("the steps were %v", o.Steps)
	}
}

func TestAStrainedHeirHandsBackToACalmCopyThatReturns(t *testing.T) {
	heirs, formers := slices.Index(sites, "toronto"), slices.Index(sites, "newyork")
	for _, test := range []struct {
		heir, former float64
		away         time.Duration
		// by is how long after the fault the primary is back, or zero if it stays.
		by time.Duration
	}{
		{0.25, 0, 5 * time.Second, 30 * time.Second},
		{0.25, 0, 20 * time.Second, 30 * time.Second},
		{0.25, 0, 45 * time.Second, 47 * time.Second},
		{0.2, 0, 20 * time.Second, 40 * time.Second},
		{0.05, 0, 20 * time.Second, 0},
		{0.25, 0.2, 20 * time.Second, 0},
	} {
		for _, linearizable := range []bool{false, true} {
			t.Run(fmt.Sprint(test, linearizable), func(t *testing.T) {
				day := referenceDay(americasPeak+2*time.Minute, linearizable)
				day.Outages[1].For = test.away
				day.Withholds = func(m int, at time.Duration) float64 {
					if at < americasPeak || m%2 > 0 {
						return 0
					}
					return map[int]float64{heirs: test.heir, formers: test.former}[m/2]
				}
				moves := stepsAfter(t, americasPeak, day).Of(placement.Move)
				isBack := len(moves) == 1 && moves[0].Site == formers && moves[0].At <= americasPeak+test.by
				if stays := test.by == 0; stays && len(moves) > 0 || !stays && !isBack {
					t.Errorf("the moves were %v", moves)
				}
			})
		}
	}
}

// Europe's noisy hosts keep New York ahead for over half a minute, while demand passes from Asia to Europe.
func TestThePrimaryMakesNoStopOnItsWayToTheNextBusyRegion(t *testing.T) {
	for _, linearizable := range []bool{false, true} {
		day := referenceDay(europesPeak-time.Minute, linearizable)
		day.Withholds = func(m int, _ time.Duration) float64 { return map[int]float64{europe: 0.09}[continent(m/2)] }
		moves := stepsAfter(t, 0, day).Of(placement.Move)
		if len(moves) != 1 || continent(moves[0].Site) != europe || moves[0].At > europesPeak*11/20 {
			t.Errorf("with linearizable = %t, the moves were %v", linearizable, moves)
		}
	}
}
