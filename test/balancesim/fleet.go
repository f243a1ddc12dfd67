package balancesim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// tick is also the least age of another node's account, and the least time that a message takes.
	tick = 5 * time.Second
	// A node takes in maxArrivals copies at once, each at copyRate bytes a second.
	maxArrivals, copyRate = 4, 25 * mib
	// A disk with less than fullBelow free refuses writes.
	fullBelow = 256 * mib
)

type machine struct {
	name       id.Node
	site       *site
	down       bool
	neighbours []id.Node
	members    []*service
	// own books smoothed use, and actual the use at this moment. Neither has the copies on their way.
	own, actual   capacity.Account
	primaries     int
	arrivals      int
	arrivingBytes float64

	book    capacity.Book
	shedder capacity.Shedder
	// alarm and rings are for the policy in which planners decide alone.
	alarm capacity.Alarm
	rings bool
}

func (m *machine) freeBytes() float64 {
	return m.own.Capacity.DiskBytes - m.own.Used.DiskBytes - m.arrivingBytes
}

// fits is the rule by which a node takes a copy today. It holds under every policy.
func (m *machine) fits(s *service) bool { return m.freeBytes() >= 1.25*s.bytes+320*mib }

type service struct {
	name                          string
	home                          *site
	meanCores, cores, bookedCores float64
	bytes                         float64
	// backup is nil while it is lost.
	primary, backup      *machine
	change               *change
	restsUntil, repairAt time.Duration
	lastCopyAt           time.Duration
}

// change is a move or a repair under way.
type change struct {
	primary, backup *machine
	// copyTo is nil for a handover to the backup, and chosenBy unless a node's shedder chose it.
	copyTo, chosenBy *machine
	bytes            float64
	endsAt           time.Duration
}

func (s *service) demand(cores float64) capacity.Demand {
	d := capacity.Demand{
		Primary: capacity.Resources{Cores: cores, MemoryBytes: mib / 8, DiskBytes: s.bytes},
		Backup:  capacity.Resources{Cores: cores * backupShare, MemoryBytes: mib / 8, DiskBytes: s.bytes},
	}
	if cores > 0 {
		d.Primary.MemoryBytes, d.Backup.MemoryBytes = 64*mib, 4*mib
	}
	return d
}

func (s *service) placedAt(primary, backup *machine) capacity.Placement {
	p := capacity.Placement{Primary: primary.name, Delay: s.writeDelay(primary)}
	if backup != nil {
		p.Backup, p.Delay = backup.name, p.Delay+rtt(primary.site, backup.site)/capacity.BackupDiscount
	}
	return p
}

// writeDelay is from the clients to the primary, and on to the nearest other site, which has a backup or a witness.
func (s *service) writeDelay(primary *machine) time.Duration {
	return rtt(s.home, primary.site) + rtt(primary.site, primary.site.near[1])
}

type fleet struct {
	Scenario
	policy   Policy
	random   *rand.Rand
	now      time.Duration
	sites    []*site
	machines []*machine
	byName   map[id.Node]*machine
	services []*service
	// view is what the nodes have heard of each other. They share one, which is the worst case for herding.
	view    capacity.View
	mail    []message
	outcome Outcome
	sums    sums
}

// Run simulates a scenario under a policy.
func Run(scenario Scenario, policy Policy) Outcome {
	f := &fleet{
		Scenario: scenario, policy: policy, random: rand.New(rand.NewPCG(scenario.Seed, 2)),
		byName: map[id.Node]*machine{}, view: capacity.View{},
	}
	f.build()
	f.found()
	f.meetNeighbours()
	for f.now = tick; f.now <= f.Length; f.now += tick {
		f.befall()
		f.finishChanges()
		f.count()
		f.repair()
		f.balance()
		f.publish()
		f.measure()
	}
	return f.result()
}

func (f *fleet) lost() bool { return f.random.Float64() < f.LostMessages }

func (f *fleet) reaches(moment time.Duration) bool { return f.now-tick < moment && moment <= f.now }

// befall loses a site and adds machines, when their time has come.
func (f *fleet) befall() {
	if f.LosesSite && f.reaches(f.Length/3) {
		f.loseBusiestSite()
	}
	if f.Added > 0 && f.reaches(f.Length/2) {
		for i := range f.Added {
			f.addMachine(f.sites[i*7%f.Sites], 16*gib)
		}
		f.meetNeighbours()
	}
}

// loseBusiestSite goes by the services' homes, so that every policy loses the same site.
func (f *fleet) loseBusiestSite() {
	load, busiest := map[*site]float64{}, f.sites[0]
	for _, s := range f.services {
		load[s.home] += s.meanCores
		if load[s.home] > load[busiest] {
			busiest = s.home
		}
	}
	for _, m := range busiest.machines {
		m.down = true
		delete(f.view, m.name)
	}
	for _, s := range f.services {
		hit := s.primary.down || s.backup != nil && s.backup.down
		if c := s.change; c != nil && (hit || c.primary.down || c.backup.down) {
			f.endChange(s)
		}
		if s.primary.down && s.backup != nil {
			s.primary = s.backup
		}
		if hit {
			s.backup, s.repairAt = nil, f.now+mover.ReplaceCopyAfter
		}
	}
	f.meetNeighbours()
}

// around returns up to 32 machines near a site, taken evenly from the nearest sites, and differently for each offset.
func around(at *site, offset int) (machines []*machine) {
	for i, s := range at.near {
		take := max(2, 32/len(at.near))
		if i == 0 {
			take = max(take, 10)
		}
		for j := range min(take, len(s.machines)) {
			if m := s.machines[(offset+j)%len(s.machines)]; !m.down {
				machines = append(machines, m)
			}
		}
	}
	return machines
}

func (f *fleet) meetNeighbours() {
	for _, m := range f.machines {
		m.neighbours = nil
		for _, other := range around(m.site, f.random.IntN(len(f.machines))) {
			m.neighbours = append(m.neighbours, other.name)
		}
	}
}

// count moves demand on by a tick, and draws up each machine's accounts.
func (f *fleet) count() {
	for _, m := range f.machines {
		m.own.Used, m.own.Inherits, m.members = capacity.Resources{}, m.own.Inherits[:0], m.members[:0]
		inherits := m.actual.Inherits[:0]
		m.actual = m.own
		m.actual.Inherits = inherits
	}
	phase := float64(f.now/(2*time.Minute)%2*2 - 1)
	for _, s := range f.services {
		if s.meanCores > 0 {
			noise := 0.9 + 0.2*f.random.Float64()
			s.cores = s.meanCores * (1 + f.Swing*phase*s.home.swings) * noise
			s.bookedCores = capacity.Smooth(s.bookedCores, s.cores, tick)
			if s.primary.freeBytes() >= fullBelow {
				s.bytes *= 1 + growth*tick.Seconds()/f.Length.Seconds()
			}
			s.charge(s.cores, func(m *machine) *capacity.Account { return &m.actual })
		}
		s.book()
	}
}

func (s *service) book() {
	s.charge(s.bookedCores, func(m *machine) *capacity.Account { return &m.own })
	s.primary.members = append(s.primary.members, s)
	if s.backup != nil {
		s.backup.members = append(s.backup.members, s)
	}
}

func (s *service) charge(cores float64, of func(*machine) *capacity.Account) {
	d := s.demand(cores)
	of(s.primary).Add(capacity.Charge{Uses: d.Primary})
	if s.backup != nil {
		of(s.backup).Add(d.BackupCharge(s.primary.site.name))
	}
}

func (f *fleet) publish() {
	for _, m := range f.machines {
		if !m.down && !f.lost() {
			f.view[m.name] = f.account(m)
		}
	}
}

// account returns what a machine would publish now.
func (f *fleet) account(m *machine) *capacity.Account {
	account := m.book.Account(f.now, m.own)
	// A repair makes no reservation, but its copy takes disk all the same.
	account.Reserved.DiskBytes = max(account.Reserved.DiskBytes, m.arrivingBytes)
	return &account
}

// start begins a change, unless the group has one already, or the node that is to take a copy declines.
func (f *fleet) start(s *service, primary, backup, chosenBy *machine) bool {
	if s.change != nil || primary.down || backup.down {
		return false
	}
	c := &change{primary: primary, backup: backup, chosenBy: chosenBy, endsAt: f.now + tick}
	for _, m := range []*machine{primary, backup} {
		if !slices.Contains([]*machine{s.primary, s.backup}, m) {
			c.copyTo = m
		}
	}
	if m := c.copyTo; m != nil {
		if m.arrivals >= maxArrivals || !m.fits(s) {
			return false
		}
		c.bytes, c.endsAt = s.bytes, c.endsAt+time.Duration(s.bytes/copyRate*float64(time.Second))
		m.arrivals, m.arrivingBytes = m.arrivals+1, m.arrivingBytes+c.bytes
	}
	f.record(s, c)
	s.change, s.restsUntil = c, f.now+capacity.Rest
	return true
}

func (f *fleet) finishChanges() {
	for _, s := range f.services {
		if c := s.change; c != nil && f.now >= c.endsAt {
			s.primary, s.backup = c.primary, c.backup
			c.primary.book.Arrived(s.name)
			c.backup.book.Arrived(s.name)
			f.endChange(s)
		}
	}
}

func (f *fleet) endChange(s *service) {
	c := s.change
	if m := c.copyTo; m != nil {
		m.arrivals, m.arrivingBytes = m.arrivals-1, m.arrivingBytes-c.bytes
	}
	if c.chosenBy != nil {
		c.chosenBy.shedder.Done()
	}
	s.change = nil
}
