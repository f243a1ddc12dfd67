package days

import "time"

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
