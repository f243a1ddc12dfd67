package placesim_test

import (
	"math"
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
	const atTokyo, move, atParis = 0.225 + 0.030/2, 0.5, 0.010 / 2
	for length, want := range map[time.Duration]float64{
		16 * time.Second: 100 * 16 * atTokyo, // one second does not repay a move
		time.Minute:      100 * (15*atTokyo + move + 45*atParis),
	} {
		if got := placesim.Hindsight(days.Reference(), s, length, time.Second); math.Abs(got-want) > 1e-6 {
			t.Errorf("in %v the best plan waits %v s, want %v", length, got, want)
		}
	}
}
