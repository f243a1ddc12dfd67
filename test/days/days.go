// Package days generates days of demand from a seed, for the placement simulator
// and for the benchmarks, so that nothing is judged on one day alone.
//
// A day has one of three shapes, may begin at any hour, and may have crowds on
// top. As in the main job, no continent ever falls silent. The same world, seed
// and length always give the same day. The package starts no goroutines.
package days

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"strings"
	"time"
)

// Each part of a day is drawn from a random stream of its own, so that a day keeps
// its character when it is played on other sites or at another length.
const (
	sitesStream = 100 + iota
	serviceStream
	shapeStream
	crowdStream
	audienceStream
	firstHostStream
)

// Day is one service, and the demand that it meets.
type Day struct {
	World  World
	Seed   uint64
	Length time.Duration
	// Shape is "daylight", "plateaus" or "swings", and Crowds counts the crowds on top of it.
	Shape  string
	Crowds int

	// Home is the site at which the service is deployed.
	Home       int
	StateBytes int64
	WriteShare float64
	// Peak is the most requests a second that all sites together send. It may be changed.
	Peak float64
	// MoveStall is how long a move holds up the requests that need the primary.
	MoveStall time.Duration

	// relative is a site's demand as a share of Peak.
	relative func(site int, seconds float64) float64
}

// Rate returns a site's requests a second.
func (d Day) Rate(site int, at time.Duration) float64 { return d.Peak * d.relative(site, at.Seconds()) }

func (d Day) String() string {
	var sites []string
	for _, site := range d.World.Sites {
		sites = append(sites, string(site.Name))
	}
	return fmt.Sprintf("day %d: %v of %s with %d crowds, up to %.0f requests/s, %.0f%% writes, %d MiB, moves stall %v; deployed at %s, among %s",
		d.Seed, d.Length, d.Shape, d.Crowds, d.Peak, 100*d.WriteShare, d.StateBytes>>20, d.MoveStall, sites[d.Home], strings.Join(sites, " "))
}

// Generate draws a day on all the sites of w. If length is zero, that is drawn too.
func Generate(w World, seed uint64, length time.Duration) Day {
	random := newSource(seed, serviceStream)
	d := Day{
		World: w, Seed: seed, Length: seconds(random.scale(7*60, 24*3600)).Round(time.Minute),
		StateBytes: int64(random.scale(256, 16<<10)) << 20, WriteShare: random.scale(0.03, 0.8), Peak: random.scale(100, 6000),
		MoveStall: seconds(random.scale(0.15, 1.5)).Round(10 * time.Millisecond), Home: random.IntN(len(w.Sites)),
	}
	if length > 0 {
		d.Length = length
	}
	usual := d.drawUsual(newSource(seed, shapeStream), newSource(seed, audienceStream))
	crowds := d.drawCrowds(newSource(seed, crowdStream))
	var most float64
	for at := 0.0; at < d.Length.Seconds(); at += max(1, d.Length.Seconds()/10_000) {
		var total float64
		for site := range w.Sites {
			total += usual(site, at) + crowds(site, at)
		}
		most = max(most, total)
	}
	d.relative = func(site int, at float64) float64 { return (usual(site, at) + crowds(site, at)) / most }
	return d
}

// activity says how busy a continent is, from 0 to 1, at a number of seconds into the day.
type activity func(continent int, at float64) float64

// drawUsual gives each continent its activity, a peak and a night of its own, and shares those unevenly among its sites.
func (d *Day) drawUsual(random, audience source) func(site int, at float64) float64 {
	var busy activity
	switch lot := random.Float64(); {
	case lot < 0.45:
		d.Shape, busy = "daylight", daylight(random, d.Length.Seconds())
	case lot < 0.8:
		d.Shape, busy = "plateaus", plateaus(random, d.Length.Seconds())
	default:
		d.Shape, busy = "swings", swings(random, d.Length.Seconds())
	}
	type part struct {
		continent   int
		night, peak float64
	}
	parts := make([]part, len(d.World.Sites))
	for continent, name := range Continents {
		night, peak := audience.between(0.03, 0.12), audience.between(0.4, 1)
		for site, share := range audience.shares(d.World.On(name), 4) {
			parts[site] = part{continent, night * share, peak * share}
		}
	}
	return func(site int, at float64) float64 {
		p := parts[site]
		return p.night + p.peak*busy(p.continent, at)
	}
}

// daylight rises and falls smoothly. The continents' noons are not evenly spaced, so two may be busy at once.
func daylight(random source, length float64) activity {
	start, sharpness := random.Float64(), random.between(1, 3)
	var noons []float64
	for _, turn := range random.Perm(len(Continents)) {
		noons = append(noons, start+float64(turn)/float64(len(Continents))+random.between(-0.12, 0.12))
	}
	return func(continent int, at float64) float64 {
		return math.Pow(max(0, math.Cos(2*math.Pi*(at/length-noons[continent]))), sharpness)
	}
}

// plateaus ramps each continent up, holds it there and ramps it down. They may overlap, or leave a lull.
func plateaus(random source, length float64) activity {
	start := random.Float64()
	var pulses []pulse
	for _, turn := range random.Perm(len(Continents)) {
		from := start + float64(turn)/float64(len(Continents)) + random.between(-0.1, 0.1)
		pulses = append(pulses, pulse{from, random.scale(0.01, 0.15), random.between(0.15, 0.4), random.scale(0.01, 0.15)})
	}
	return func(continent int, at float64) float64 {
		p := pulses[continent]
		return p.at(p.from + math.Mod(at/length-p.from+2, 1))
	}
}

// swings hands the demand from one continent to another, after 45 seconds to 8 minutes.
func swings(random source, length float64) activity {
	ends := random.Perm(len(Continents))[:2+random.IntN(2)]
	starts, fades, busy := []float64{0}, []float64{0}, []int{0}
	for at := 0.0; at < length; {
		at += random.scale(45, 480)
		starts, fades = append(starts, at), append(fades, random.scale(2, 40))
		busy = append(busy, (busy[len(busy)-1]+1+random.IntN(len(ends)-1))%len(ends))
	}
	return func(continent int, at float64) float64 {
		spell, arrived := max(0, sort.SearchFloat64s(starts, at)-1), 1.0
		if spell > 0 {
			arrived = min(1, (at-starts[spell])/fades[spell])
		}
		switch {
		case ends[busy[spell]] == continent:
			return arrived
		case spell > 0 && ends[busy[spell-1]] == continent:
			return 1 - arrived
		}
		return 0
	}
}

// drawCrowds gives a third of all days a crowd or two, which come to one continent within seconds.
func (d *Day) drawCrowds(random source) func(site int, at float64) float64 {
	type crowd struct {
		pulse
		size   float64
		shares map[int]float64
	}
	var crowds []crowd
	d.Crowds = max(0, random.IntN(6)-3)
	for length := d.Length.Seconds(); len(crowds) < d.Crowds; {
		p := pulse{random.between(0.1, 0.85) * length, random.scale(2, 30), min(random.scale(120, 1200), length/3), random.scale(10, 120)}
		size, continent := random.between(1, 3), Continents[random.IntN(len(Continents))]
		crowds = append(crowds, crowd{p, size, newSource(random.Uint64(), crowdStream).shares(d.World.On(continent), 20)})
	}
	return func(site int, at float64) (total float64) {
		for _, c := range crowds {
			if height := c.at(at); height > 0 {
				total += c.size * height * c.shares[site]
			}
		}
		return total
	}
}

// pulse rises from 0 to 1, stays there and falls again.
type pulse struct{ from, rise, stay, fall float64 }

func (p pulse) at(t float64) float64 {
	return max(0, min((t-p.from)/p.rise, 1, (p.from+p.rise+p.stay+p.fall-t)/p.fall))
}

type source struct{ *rand.Rand }

func newSource(seed, stream uint64) source { return source{rand.New(rand.NewPCG(seed, stream))} }

func (s source) between(least, most float64) float64 { return least + (most-least)*s.Float64() }

// scale makes each order of magnitude in a range as likely as any other.
func (s source) scale(least, most float64) float64 {
	return math.Exp(s.between(math.Log(least), math.Log(most)))
}

// shares divides one among some sites, so that none has over ratio times another's.
func (s source) shares(sites []int, ratio float64) map[int]float64 {
	shares, total := map[int]float64{}, 0.0
	for _, site := range sites {
		shares[site] = s.scale(1, ratio)
		total += shares[site]
	}
	for site := range shares {
		shares[site] /= total
	}
	return shares
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// WithRate returns the day with a demand of the caller's own.
func (d Day) WithRate(rate func(site int, at time.Duration) float64) Day {
	d.Peak, d.relative = 1, func(site int, at float64) float64 { return rate(site, seconds(at)) }
	return d
}
