package placesim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/days"
)

const (
	f, maxCopies                  = 1, 5
	copySetUp, copyBytesPerSecond = 5 * time.Second, 80e6
	// placeKept is how long the catalog keeps a place in line.
	placeKept = 15 * time.Second
	// idealEvery is how many ticks share one ideal placement.
	idealEvery = 5
)

var epoch = time.Unix(1e9, 0)

type service struct {
	Service
	sim    *sim
	id     id.Service
	random *rand.Rand

	// voter is the site with the vote that is nearest to the primary.
	primary, voter int
	ready, dead    []int
	transit        []transit
	// queuedAt is when it last got a place in line for a permit, or zero.
	queuedAt time.Duration

	planner placement.Planner
	history placement.History
	nodes   []placement.Node
	outlook placement.Outlook
	naive   centroid

	// These count each site's requests: as expected in this tick, as sampled in it,
	// since the last ideal placement, and ever.
	expected, sampled, recent, total []float64
	// stalled is what moves have made requests wait, until a report tells the planner.
	stalled float64
	outcome Outcome
}

type transit struct {
	from, to  int
	arrivesAt time.Duration
	permit    placement.Permit
}

func newService(sim *sim, i int, declared Service) *service {
	sites := len(sim.World.Sites)
	s := &service{
		Service: declared, sim: sim, id: id.Service{Name: fmt.Sprint("service", i)}, random: rand.New(rand.NewPCG(sim.Seed, uint64(i))),
		primary: declared.Home, ready: declared.firstCopies(sim.judge),
		expected: make([]float64, sites), sampled: make([]float64, sites), recent: make([]float64, sites), total: make([]float64, sites),
	}
	s.voter = s.ready[1]
	s.naive.copies = slices.Clone(s.ready)
	return s
}

func (s *service) now() time.Time { return epoch.Add(s.sim.at) }

func (s Service) firstCopies(j *judge) []int { return []int{s.Home, j.Nearest(s.Home, j.up)} }

// moveWait is the seconds that a move makes requests wait in all, when they come at that rate.
func (s Service) moveWait(rate float64) float64 {
	stall := cmp.Or(s.MoveStall, 500*time.Millisecond).Seconds()
	return rate * (1 - s.mix().CopyReads) * stall * stall / 2
}

func (s Service) copyTime() time.Duration {
	return copySetUp + time.Duration(float64(s.StateBytes)/copyBytesPerSecond*float64(time.Second))
}

// look lives through one tick's requests, and lets the planner see them. It touches no other service.
func (s *service) look() {
	if s.Rate == nil {
		return
	}
	sim, waits := s.sim, &s.outcome.Waits
	for _, site := range sim.judge.up {
		n := s.Rate(site, sim.at) * sim.Tick.Seconds()
		s.expected[site], s.sampled[site] = n, poisson(s.random, n)
		s.recent[site] += n
		s.total[site] += n
		waits.Requests += n
		if s.sampled[site] > 0 {
			s.history.Add(s.now(), sim.World.Sites[site].Name, sim.Tick, placement.Count{Demand: s.mix().Times(s.sampled[site]), Delay: s.stalled})
			s.stalled = 0
		}
	}
	for site := range sim.lostAt {
		s.expected[site], s.sampled[site] = 0, 0
	}
	s.chooseVoter()
	waits.Planner += sim.judge.primaryWait(s.expected, s.mix(), s.primary, sim.World.RTT[s.primary][s.voter]) +
		sim.judge.copyWait(s.expected, s.mix(), s.ready)
	s.naive.advance(sim.judge, sim.at, s.sampled, s.copyTime())
	waits.Centroid += sim.judge.wait(s.expected, s.mix(), s.naive.copies[0], s.naive.copies)
	if sim.at/sim.Tick%idealEvery == 0 {
		s.judgeIdeal()
	}
	if sim.at <= sim.WarmUp {
		*waits = Waits{}
		clear(s.recent)
		clear(s.total)
	}
	s.outlook = s.planner.Look(s.situation())
}

// chooseVoter gives no vote to a machine whose copy is in transit, but lets it keep one.
func (s *service) chooseVoter() {
	sites := s.sim.judge.up
	for _, t := range s.transit {
		if s.sim.OneMachine && t.to != s.voter {
			sites = slices.DeleteFunc(slices.Clone(sites), func(site int) bool { return site == t.to })
		}
	}
	s.voter = s.sim.World.Nearest(s.primary, sites)
}

func (s Service) mix() placement.Demand {
	writeShare := cmp.Or(s.WriteShare, 0.2)
	if s.Linearizable {
		return placement.Demand{Writes: writeShare, PrimaryReads: 1 - writeShare}
	}
	return placement.Demand{Writes: writeShare, CopyReads: 1 - writeShare}
}

func (s *service) judgeIdeal() {
	s.outcome.Ideal += s.sim.judge.best(s.recent, s.mix())
	clear(s.recent)
}

func (s *service) conclude() {
	s.outcome.CentroidCopies, s.outcome.Copies = s.naive.made, s.copies()
	if s.Rate != nil {
		s.judgeIdeal()
		s.outcome.Fixed, s.outcome.Bare = s.sim.judge.best(s.total, s.mix()), s.sim.judge.bare(s.total)
	}
}

func (s *service) copies() int { return len(s.ready) + len(s.transit) + len(s.dead) }

func (s *service) situation() placement.Situation {
	sim := s.sim
	s.nodes = s.nodes[:0]
	for i, site := range sim.World.Sites {
		s.nodes = append(s.nodes, placement.Node{Name: id.Node(site.Name), Site: site.Name, Usable: !sim.lost(i)})
	}
	for _, site := range s.ready {
		s.nodes[site].Holds = placement.Ready
	}
	for _, t := range s.transit {
		s.nodes[t.to].Holds = placement.Arriving
		if first := s.nodes[t.to]; !sim.OneMachine {
			s.nodes = append(s.nodes, placement.Node{Name: first.Name + "-2", Site: first.Site, Usable: first.Usable})
		}
	}
	s.nodes[s.voter].Votes = true
	for _, site := range s.dead {
		s.nodes[site].Holds = placement.Arriving
		if sim.at-sim.lostAt[site] >= placement.LostAfter(s.StateBytes) {
			s.nodes[site].Holds = placement.Lost
		}
	}
	situation := placement.Situation{
		Now: s.now(), Network: sim.network, History: &s.history, Instance: s.Instance,
		F: f, MaxCopies: maxCopies, StateBytes: s.StateBytes, Primary: s.nodes[s.primary].Name, Nodes: s.nodes,
	}
	if len(s.ready) <= f {
		situation.Obstacle = "the group's repair comes first"
	}
	return situation
}

// act changes the group, and so the fleet's permits.
func (s *service) act() error {
	s.endCopies()
	if s.sim.at-s.queuedAt > placeKept {
		s.leaveLine()
	}
	if err := s.survive(); err != nil {
		return err
	}
	step, due := s.outlook.Due()
	if !due || len(s.ready) <= f {
		return nil
	}
	index := func(name id.Site) int {
		return slices.IndexFunc(s.sim.World.Sites, func(site days.Site) bool { return site.Name == name })
	}
	site := index(step.Site)
	if step.Copy.Node != "" && !s.ask(index(step.Copy.To), step.Copy) {
		return nil
	}
	s.planner.Took(s.now(), step)
	s.note(step.Kind, site, step.Reason)
	switch step.Kind {
	case placement.Move:
		s.primary = site
		for _, n := range s.expected {
			wait := s.moveWait(n / s.sim.Tick.Seconds())
			s.outcome.Planner, s.stalled = s.outcome.Planner+wait, s.stalled+wait
		}
	case placement.AddCopy:
		s.beginCopy(site, false)
	case placement.DropCopy:
		gone := func(other int) bool { return other == site }
		s.ready, s.dead = slices.DeleteFunc(s.ready, gone), slices.DeleteFunc(s.dead, gone)
		if step.Copy.Node != "" {
			s.note(placement.AddCopy, index(step.Copy.To), "")
			s.beginCopy(index(step.Copy.To), false)
		}
	}
	if !slices.Contains(s.ready, s.primary) || len(s.ready) <= f || s.copies() > maxCopies {
		return fmt.Errorf("the primary is at %d, with working copies at %v and %d in all, after the step %v", s.primary, s.ready, s.copies(), step)
	}
	return nil
}

// ask reports whether a planned copy may begin, and otherwise keeps its place in line if it has one.
func (s *service) ask(to int, wanted placement.Permit) bool {
	sim, permit := s.sim, s.permit(to, false)
	permit.From = sim.World.Sites[s.source(to, wanted.Replaces)].Name
	permit.Gain, permit.Opens = wanted.Gain, wanted.Opens
	s.leaveLine()
	verdict := permit.Judge(sim.permits)
	if verdict == placement.Granted {
		return true
	}
	s.planner.Denied(s.now(), verdict)
	if verdict == placement.NextInLine {
		permit.Queued = true
		sim.permits, s.queuedAt = append(sim.permits, permit), sim.at
	}
	return false
}

func (s *service) leaveLine() {
	if s.queuedAt > 0 {
		s.sim.permits, s.queuedAt = slices.DeleteFunc(s.sim.permits, func(p placement.Permit) bool { return p.Queued && p.Service == s.id }), 0
	}
}

// survive fails over, and makes up for lost copies.
func (s *service) survive() error {
	sim := s.sim
	for site := range sim.lostAt {
		if slices.Contains(s.ready, site) {
			s.dead = append(s.dead, site)
		}
	}
	s.ready = slices.DeleteFunc(s.ready, sim.lost)
	if len(s.ready) == 0 {
		return errors.New("every copy was lost before a repair was made")
	}
	if sim.lost(s.primary) {
		s.primary, s.outlook = sim.World.Nearest(s.primary, s.ready), placement.Outlook{}
		s.note(Failover, s.primary, "")
	}
	if len(s.ready)+len(s.transit) > f || sim.at-sim.lostAt[s.dead[len(s.dead)-1]] < mover.ReplaceCopyAfter {
		return nil
	}
	if to := sim.World.Nearest(s.primary, sim.judge.up); s.permit(to, true).Judge(sim.permits) == placement.Granted {
		s.dead = nil
		s.beginCopy(to, true)
		s.note(Repair, to, "")
	}
	return nil
}

// source is the nearest backup, or else the primary. It is never one that is leaving.
func (s *service) source(to int, leaving id.Node) int {
	backups := slices.DeleteFunc(slices.Clone(s.ready), func(site int) bool {
		return site == s.primary || id.Node(s.sim.World.Sites[site].Name) == leaving
	})
	if len(backups) == 0 {
		return s.primary
	}
	return s.sim.World.Nearest(to, backups)
}

func (s *service) permit(to int, urgent bool) placement.Permit {
	sites := s.sim.World.Sites
	return placement.Permit{Service: s.id, Node: id.Node(sites[to].Name), From: sites[s.source(to, "")].Name, To: sites[to].Name, Urgent: urgent}
}

func (s *service) beginCopy(to int, urgent bool) {
	t := transit{s.source(to, ""), to, s.sim.at + s.copyTime(), s.permit(to, urgent)}
	s.transit, s.sim.permits = append(s.transit, t), append(s.sim.permits, t.permit)
}

func (s *service) endCopies() {
	sim := s.sim
	s.transit = slices.DeleteFunc(s.transit, func(t transit) bool {
		broken := sim.lost(t.from) || sim.lost(t.to)
		if !broken && sim.at < t.arrivesAt {
			return false
		}
		if !broken {
			s.ready = append(s.ready, t.to)
			s.note(Copied, t.to, "")
		}
		sim.permits = slices.DeleteFunc(sim.permits, func(p placement.Permit) bool { return p == t.permit })
		return true
	})
}

func (s *service) note(kind placement.Kind, site int, reason string) {
	s.outcome.Steps = append(s.outcome.Steps, Step{s.sim.at, kind, site, reason})
}

func poisson(random *rand.Rand, mean float64) (n float64) {
	if mean > 20 {
		return max(0, math.Round(mean+math.Sqrt(mean)*random.NormFloat64()))
	}
	for spent := random.ExpFloat64(); spent < mean; spent += random.ExpFloat64() {
		n++
	}
	return n
}
