// Package balancesim simulates how a fleet's load spreads over its machines, to compare ways of balancing it.
//
// A run depends only on its [Scenario] and [Policy]. Packages capacity and mover are the real ones. Machines,
// services, copies and the network are models: no request is served, and a service is its two full copies.
package balancesim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/id"
)

// Scenario describes a fleet and what happens to it.
type Scenario struct {
	Seed                                  uint64
	Continents, Sites, Machines, Services int
	// Awake services share the load by Zipf's law: the one of rank r has a weight of 1/(r+ZipfOffset).
	Awake      int
	ZipfOffset float64
	// Busy and Filled are the shares of the whole fleet's CPU and disk in use at the start.
	Busy, Filled float64
	// Swing is the share by which demand is above or below its mean. Every two minutes, the halves of the sites swap.
	Swing float64
	// LostMessages is the share of asks, answers and published accounts that never arrive.
	LostMessages float64
	// LosesSite loses the site with the most load for good, a third of the way in. Added machines join half way.
	LosesSite bool
	Added     int
	Length    time.Duration
}

// Markets is 256 busy instances on 32 machines in one region.
func Markets(seed uint64) Scenario {
	return Scenario{
		Seed: seed, Continents: 1, Sites: 4, Machines: 32, Services: 256, Awake: 256, ZipfOffset: 12,
		Busy: 0.6, Filled: 0.1, LostMessages: 0.05, Length: time.Hour,
	}
}

// Edges is 5,000 services, most of them asleep, on 70 sites of one small machine each, with every fault.
func Edges(seed uint64) Scenario {
	return Scenario{
		Seed: seed, Continents: 3, Sites: 70, Machines: 70, Services: 5000, Awake: 1000, ZipfOffset: 10,
		Busy: 0.35, Filled: 0.5, Swing: 0.3, LostMessages: 0.05, LosesSite: true, Added: 4, Length: time.Hour,
	}
}

// Large is like Edges, with 50,000 services on 1,000 machines.
func Large(seed uint64) Scenario {
	s := Edges(seed)
	s.Machines, s.Services, s.Awake, s.ZipfOffset, s.Added = 1000, 50000, 10000, 150, 50
	return s
}

const (
	mib, gib = 1 << 20, 1 << 30
	cores    = 2
	// backupShare is a backup's use of CPU, as a share of its primary's.
	backupShare = 0.15
	// growth is the share by which an awake service's state grows in a run.
	growth = 0.3
	// nearSites is how many sites, its own included, a node or a service considers.
	nearSites = 12
)

type site struct {
	name     id.Site
	x, y     float64
	machines []*machine
	near     []*site
	swings   float64
}

func rtt(a, b *site) time.Duration {
	if a == b {
		return 0
	}
	return time.Duration((2 + math.Hypot(a.x-b.x, a.y-b.y)) * float64(time.Millisecond))
}

// build draws the sites, machines and services. It uses its own random numbers, so every policy gets the same fleet.
func (f *fleet) build() {
	random := rand.New(rand.NewPCG(f.Seed, 1))
	side := 8 * math.Sqrt(float64(f.Sites/f.Continents))
	for i := range f.Sites {
		f.sites = append(f.sites, &site{
			name: id.Site(fmt.Sprint("site-", i)), swings: float64(i%2*2 - 1),
			x: 120*float64(i%f.Continents) + side*random.Float64(), y: side * random.Float64(),
		})
	}
	for _, s := range f.sites {
		s.near = slices.Clone(f.sites)
		slices.SortStableFunc(s.near, func(a, b *site) int { return int(rtt(s, a) - rtt(s, b)) })
		s.near = s.near[:min(nearSites, f.Sites)]
	}
	var disk, weights, sizes float64
	for i := range f.Machines {
		disk += f.addMachine(f.sites[i%f.Sites], float64(int64(8*gib)<<random.IntN(3))).own.Capacity.DiskBytes
	}
	for i, rank := range random.Perm(f.Services) {
		// The most popular sites are home to about twice as many services as the least.
		home := f.sites[int(float64(f.Sites)*(math.Exp2(random.Float64())-1))]
		s := &service{name: fmt.Sprint("service-", f.Seed, "-", i), home: home}
		s.bytes = math.Exp(min(random.NormFloat64(), 3))
		if rank < f.Awake {
			s.meanCores = 1 / (float64(rank+1) + f.ZipfOffset)
		}
		weights, sizes = weights+s.meanCores, sizes+s.bytes
		f.services = append(f.services, s)
	}
	for _, s := range f.services {
		s.meanCores *= f.Busy * cores * float64(f.Machines) / (1 + backupShare) / weights
		s.bytes *= f.Filled * disk / 2 / sizes
	}
}

func (f *fleet) addMachine(at *site, diskBytes float64) *machine {
	m := &machine{name: id.Node(fmt.Sprint("node-", len(f.machines))), site: at}
	has := capacity.Resources{Cores: cores, MemoryBytes: 4 * gib, DiskBytes: diskBytes}
	m.own = capacity.Account{Node: m.name, Site: at.name, Capacity: has}
	f.machines, at.machines, f.byName[m.name] = append(f.machines, m), append(at.machines, m), m
	return m
}
