package days

import (
	"math"
	"time"
)

// Withheld draws the share of its processors that a machine's host withholds in each second of the day.
// A host is calm for minutes, and then withholds up to 55% for seconds or minutes, whatever the others do.
func (d Day) Withheld(machine int) []float64 {
	random := newSource(d.Seed, firstHostStream+uint64(machine))
	var shares []float64
	spell := func(seconds, level float64) {
		for range int(seconds) {
			shares = append(shares, min(level*random.between(0.7, 1.3), 0.55))
		}
	}
	for len(shares) <= int(d.Length/time.Second) {
		spell(random.scale(30, 900), random.scale(0.003, 0.06))
		spell(random.scale(3, 300), random.between(0.08, 0.55))
	}
	return shares
}

// Stolen draws the share of its processors that a machine would lose in each second of the day, if it were busy.
// It is fitted to real days, on which hosts differed, drifted over minutes, and had bursts. See journal/stolen-time.md.
func (d Day) Stolen(machine int) []float64 {
	const median, most = 0.05, 0.55
	random := newSource(d.Seed, firstHostStream+uint64(machine))
	// wander keeps a standard normal variable so, while it forgets its past in about so many seconds.
	wander := func(x, seconds float64) float64 {
		kept := math.Exp(-1 / seconds)
		return kept*x + math.Sqrt(1-kept*kept)*random.NormFloat64()
	}
	host, drift, burst := random.NormFloat64(), random.NormFloat64(), random.NormFloat64()
	shares := make([]float64, d.Length/time.Second+1)
	for i := range shares {
		drift, burst = wander(drift, 240), wander(burst, 30)
		shares[i] = min(median*math.Exp(0.4*host+0.8*drift+0.7*burst), most)
	}
	return shares
}
