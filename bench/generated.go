package bench

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/days"
)

var (
	daySeed  = flag.Uint64("day", 0, "the main job plays the demand that this seed generates (default: the reference day)")
	daySites = flag.String("day-sites", "", "with -day, draw the sites too: from a directory with sites.csv and rtt-ms.csv, or 'invented' (default: the reference network)")
)

// peakRate is the most requests a second that the main job sends.
const peakRate = 6000

// dayWorld is the sites on which days are played.
var dayWorld = days.Reference()

// Network returns the network on which days are played, with that many nodes at each site.
// It is the [Reference] unless [ChooseDay] has drawn another.
func Network(nodes int) devcluster.Topology { return topologyOf(dayWorld, nodes) }

// ChooseDay returns the demand that -day asks for, and the site at which the service begins.
// With -day-sites it also replaces [Continents] and the [Network], until the benchmark ends.
// A generated day keeps the main job's peak, share of writes and state.
func ChooseDay(b testing.TB, length time.Duration) (demand func(site string, at time.Duration) float64, home string) {
	if *daySeed == 0 {
		return ReferenceDay(length), Continents[0][0]
	}
	if *daySites != "" {
		const inventedSites = 70
		all := days.Invent(inventedSites, *daySeed)
		if *daySites != "invented" {
			var err error
			all, err = days.Load(*daySites)
			must(b, err)
		}
		playOn(all.Draw(*daySeed))
		b.Cleanup(func() { playOn(days.Reference()) })
	}
	day := days.Generate(dayWorld, *daySeed, length)
	day.Peak = peakRate
	home = string(day.World.Sites[day.Home].Name)
	Progressf("day %d has %s and %d crowds, on %v, and the service begins at %s", day.Seed, day.Shape, day.Crowds, Continents, home)
	return func(name string, at time.Duration) float64 {
		return day.Rate(slices.IndexFunc(day.World.Sites, func(site days.Site) bool { return site.Name == id.Site(name) }), at)
	}, home
}

func playOn(w days.World) { dayWorld, Continents = w, continentsOf(w) }

func continentsOf(w days.World) [][]string {
	names := make([][]string, len(days.Continents))
	for i, continent := range days.Continents {
		for _, site := range w.On(continent) {
			names[i] = append(names[i], string(w.Sites[site].Name))
		}
	}
	return names
}

func topologyOf(w days.World, nodes int) devcluster.Topology {
	topology := devcluster.Topology{RTTMillis: map[string]map[string]float64{}}
	for i, site := range w.Sites {
		topology.Sites = append(topology.Sites, devcluster.Site{Name: string(site.Name), Nodes: nodes})
		row := map[string]float64{}
		for j := i + 1; j < len(w.Sites); j++ {
			row[string(w.Sites[j].Name)] = 1000 * w.RTT[i][j]
		}
		topology.RTTMillis[string(site.Name)] = row
	}
	return topology
}
