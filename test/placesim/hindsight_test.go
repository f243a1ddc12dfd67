package placesim_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/placesim"
)

func TestHindsightWaitsForItsFirstCopyAndPaysForItsMoves(t *testing.T) {
	const tokyo, paris = 0, 2
	// Half of the requests are writes, and a copy takes 15 s.
	s := placesim.Service{StateBytes: 800e6, Linearizable: true, WriteShare: 0.5, MoveStall: time.Second, Home: tokyo}
	s.Rate = func(site int, _ time.Duration) float64 { return map[int]float64{paris: 100}[site] }
	const atTokyo, move, atParis = 0.225 + 0.030/2, 0.5, 0.010
	for length, want := range map[time.Duration]float64{
		16 * time.Second: 100 * 16 * atTokyo, // one second does not repay a move
		time.Minute:      100 * (15*atTokyo + move + 45*atParis),
	} {
		if got := placesim.Hindsight(days.Reference(), s, length, time.Second); math.Abs(got-want) > 1e-6 {
			t.Errorf("in %v the best plan waits %v s, want %v", length, got, want)
		}
	}
}

func TestGeneratedDaysComeNearTheBestPlan(t *testing.T) {
	for _, linearizable := range []bool{true, false} {
		var ratios []float64
		for seed := range uint64(40) {
			day := days.Generate(days.Invent(70, 1).Draw(seed), seed, 30*time.Minute)
			played, err := placesim.Play(day, linearizable)
			if err != nil || played.Ratio() < 1 {
				t.Fatalf("%v: %v× the best plan's wait, %v", day, played.Ratio(), err)
			}
			ratios = append(ratios, played.Ratio())
		}
		slices.Sort(ratios)
		if median, ninth := ratios[len(ratios)/2], ratios[len(ratios)*9/10]; median > 1.15 || ninth > 1.4 {
			t.Errorf("linearizable: %v; the waits against the best plan's are %.2f", linearizable, ratios)
		}
	}
}
