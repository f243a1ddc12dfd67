// Package placesim runs the real planner and the real rule for permits over a
// fleet of simulated services, and compares their waits with other policies'. [Play] does so
// for one service on a generated day, against the best plan with [Hindsight].
//
// [HostedDay] adds machines, their hosts and the real mover. Otherwise
// only network time is simulated. Each site has one node with ample room, and
// every service has f: 1 and five copies at most. The planner sees random samples
// of demand, while waits are worked out from its true rate. In place of the mover,
// the nearest site votes (but see [Config.OneMachine]), a move stalls for a fixed time,
// a copy arrives at a fixed speed, and a lost copy is made again nearby.
//
// A run depends only on its Config. Its goroutines have ended when [Run] returns.
package placesim

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/days"
)

// Service is one simulated tenant.
type Service struct {
	StateBytes   int64
	Linearizable bool
	Instance     bool
	// WriteShare is a fifth if it is zero. MoveStall, for which a move holds up the
	// requests that need the primary, is then half a second.
	WriteShare float64
	MoveStall  time.Duration
	// Home is the site at which it is deployed.
	Home int
	// Rate is a site's requests a second. It is nil for an idle service.
	Rate func(site int, at time.Duration) float64
}

// Loss is a site that goes, with its clients, and never returns.
type Loss struct {
	At   time.Duration
	Site int
}

// Config describes a run.
type Config struct {
	World    days.World
	Services []Service
	Losses   []Loss
	// OneMachine leaves each site without a second, which could vote while a copy is on its way to the first.
	OneMachine bool
	// Tick is how often demand is reported and planners look.
	Length, Tick time.Duration
	// WarmUp is the start of the run, whose waits are left out.
	WarmUp time.Duration
	Seed   uint64
}

// Step is something that happened to a service.
type Step struct {
	At     time.Duration
	Kind   placement.Kind
	Site   int
	Reason string
}

// The kinds of step that are not the planner's.
const (
	Copied   placement.Kind = "copied"
	Repair   placement.Kind = "repair"
	Failover placement.Kind = "failover"
)

// Waits is the seconds that some requests waited in all, under each policy.
type Waits struct {
	Requests float64
	Planner  float64
	// Fixed and Ideal have hindsight: one placement for the whole run, and a new
	// one for nothing at every moment. Bare is the app alone, at its best site.
	Fixed, Ideal, Bare float64
	Centroid           float64
}

// Plus adds two sets of waits.
func (w Waits) Plus(o Waits) Waits {
	return Waits{w.Requests + o.Requests, w.Planner + o.Planner, w.Fixed + o.Fixed, w.Ideal + o.Ideal, w.Bare + o.Bare, w.Centroid + o.Centroid}
}

// Outcome is how one service fared.
type Outcome struct {
	Waits
	Steps          []Step
	CentroidCopies int
	// Copies is how many it had at the end.
	Copies int
}

// Of returns the steps of one kind.
func (o Outcome) Of(kind placement.Kind) []Step {
	return slices.DeleteFunc(slices.Clone(o.Steps), func(s Step) bool { return s.Kind != kind })
}

// MostCopies returns the most planned copies begun within any window, from a time on.
func (o Outcome) MostCopies(from, window time.Duration) (most int) {
	copies := slices.DeleteFunc(o.Of(placement.AddCopy), func(s Step) bool { return s.At < from })
	for first, last := 0, 0; last < len(copies); last++ {
		for copies[last].At-copies[first].At >= window {
			first++
		}
		most = max(most, last-first+1)
	}
	return most
}

// Result is the outcomes, in the order of the services.
type Result struct {
	Outcomes []Outcome
	// MostPerSite and MostPerLink are the most copies that were ever in transit.
	MostPerSite, MostPerLink int
}

type sim struct {
	Config
	at       time.Duration
	network  *placement.Network
	judge    *judge
	lostAt   map[int]time.Duration
	services []*service
	permits  []placement.Permit
	result   Result
}

// Run fails if a step breaks I11.
func Run(config Config) (Result, error) {
	s := newSim(config)
	for s.at = s.Tick; s.at <= s.Length; s.at += s.Tick {
		s.loseSites()
		s.inParallel((*service).look)
		for _, service := range s.services {
			if err := service.act(); err != nil {
				return s.result, fmt.Errorf("%s at %v: %w", service.id.Name, s.at, err)
			}
		}
		s.countTransit()
	}
	s.inParallel((*service).conclude)
	for _, service := range s.services {
		s.result.Outcomes = append(s.result.Outcomes, service.outcome)
	}
	return s.result, nil
}

func newSim(config Config) *sim {
	s := &sim{Config: config, lostAt: map[int]time.Duration{}}
	s.network = networkOf(s.World)
	s.judge = newJudge(s.World, allSites(s.World))
	for i, declared := range s.Services {
		s.services = append(s.services, newService(s, i, declared))
	}
	return s
}

func networkOf(w days.World) *placement.Network {
	var names []id.Site
	for _, site := range w.Sites {
		names = append(names, site.Name)
	}
	return placement.NewNetwork(names, func(a, b id.Site) time.Duration {
		return time.Duration(w.RTT[slices.Index(names, a)][slices.Index(names, b)] * float64(time.Second))
	})
}

func allSites(w days.World) (all []int) {
	for site := range w.Sites {
		all = append(all, site)
	}
	return all
}

func (s *sim) loseSites() {
	for _, loss := range s.Losses {
		if !s.lost(loss.Site) && loss.At <= s.at {
			s.lostAt[loss.Site] = s.at
			s.judge = newJudge(s.World, slices.DeleteFunc(s.judge.up, s.lost))
		}
	}
}

func (s *sim) lost(site int) bool { return len(s.lostAt) > 0 && s.lostAt[site] > 0 }

func (s *sim) inParallel(f func(*service)) {
	if len(s.services) == 1 {
		f(s.services[0])
		return
	}
	workers := min(runtime.GOMAXPROCS(0), len(s.services))
	var working sync.WaitGroup
	for first := range workers {
		working.Go(func() {
			for i := first; i < len(s.services); i += workers {
				f(s.services[i])
			}
		})
	}
	working.Wait()
}

// countTransit looks at the copies themselves, and not at their permits.
func (s *sim) countTransit() {
	sites, links := map[int]int{}, map[[2]int]int{}
	for _, service := range s.services {
		for _, t := range service.transit {
			link := [2]int{min(t.from, t.to), max(t.from, t.to)}
			sites[t.from]++
			sites[t.to]++
			links[link]++
			s.result.MostPerSite = max(s.result.MostPerSite, sites[t.from], sites[t.to])
			s.result.MostPerLink = max(s.result.MostPerLink, links[link])
		}
	}
}
