package placesim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/driftwell/driftwell/test/days"
)

// Curve draws one service's demand: each site's share of its peak rate, over time.
type Curve func(w days.World, random *rand.Rand) func(site int, at time.Duration) float64

// Fleet draws services, of which most are idle. Rates and sizes are heavy-tailed,
// half are linearizable, and each is deployed at a random site.
func Fleet(w days.World, services int, curve Curve, seed uint64) []Service {
	const activeShare, minRate, maxRate, medianBytes, maxBytes = 0.3, 5, 6000, 200 << 20, 64 << 30
	random := rand.New(rand.NewPCG(seed, 2))
	fleet := make([]Service, services)
	for i := range fleet {
		fleet[i] = Service{
			StateBytes:   int64(min(medianBytes*math.Exp(1.5*random.NormFloat64()), maxBytes)),
			Linearizable: i%2 == 0, Home: random.IntN(len(w.Sites)),
		}
		if random.Float64() < activeShare {
			peak, share := min(minRate/math.Pow(random.Float64(), 1.2), maxRate), curve(w, random)
			fleet[i].Rate = func(site int, at time.Duration) float64 { return peak * share(site, at) }
		}
	}
	return fleet
}

// audience gives each site a share, falling off with the round trip from centre.
func audience(w days.World, random *rand.Rand, centre int, reach time.Duration) []float64 {
	shares, total := make([]float64, len(w.Sites)), 0.0
	for site := range shares {
		shares[site] = random.ExpFloat64() * math.Exp(-w.RTT[centre][site]/reach.Seconds())
		total += shares[site]
	}
	for site := range shares {
		shares[site] /= total
	}
	return shares
}

func worldwide(w days.World, random *rand.Rand) []float64 { return audience(w, random, 0, time.Hour) }

func regional(w days.World, random *rand.Rand, centre int) []float64 {
	return audience(w, random, centre, 15*time.Millisecond)
}

// farFrom picks a site that is at least an ocean away, if there is one.
func farFrom(w days.World, random *rand.Rand, site int) (far int) {
	for _, far = range random.Perm(len(w.Sites)) {
		if w.RTT[site][far] > 0.075 {
			break
		}
	}
	return far
}

// Daylight is a worldwide audience that is busiest at its local noon.
func Daylight(day time.Duration) Curve {
	const night = 0.05
	return func(w days.World, random *rand.Rand) func(int, time.Duration) float64 {
		shares := worldwide(w, random)
		return func(site int, at time.Duration) float64 {
			sun := max(0, math.Cos(2*math.Pi*(at.Seconds()/day.Seconds()+w.Sites[site].Lon/360)))
			return shares[site] * (night + (1-night)*sun*sun)
		}
	}
}

// FlashCrowd is a home region, and a crowd ten times its size that appears far
// away for a third of the length that follows start.
func FlashCrowd(start, length time.Duration) Curve {
	return func(w days.World, random *rand.Rand) func(int, time.Duration) float64 {
		centre := random.IntN(len(w.Sites))
		home, crowd := regional(w, random, centre), regional(w, random, farFrom(w, random, centre))
		from := start + time.Duration(0.6*random.Float64()*float64(length))
		return func(site int, at time.Duration) float64 {
			if at >= from && at < from+length/3 {
				return home[site]/10 + crowd[site]
			}
			return home[site] / 10
		}
	}
}

// Swing puts most demand in each of two distant regions by turns.
func Swing(every time.Duration) Curve {
	const background = 0.1
	return func(w days.World, random *rand.Rand) func(int, time.Duration) float64 {
		centre := random.IntN(len(w.Sites))
		ends := [2][]float64{regional(w, random, centre), regional(w, random, farFrom(w, random, centre))}
		return func(site int, at time.Duration) float64 {
			busy := int(at/every) % 2
			return (1-background)*ends[busy][site] + background*ends[1-busy][site]
		}
	}
}
