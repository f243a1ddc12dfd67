package balancesim

import (
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/id"
)

// Policy is a way to place services.
type Policy string

// Each policy after CostOnly founds and repairs as that does.
const (
	// Today is what nodes do now. See today.go.
	Today Policy = "today"
	// CostOnly founds and repairs by [capacity.Cost], and moves only what Today would.
	CostOnly Policy = "cost only"
	// Planners lets each service leave a crowded node by itself, with the same alarm, cost and rest as Reserving.
	Planners Policy = "planners"
	// Unreserved lets the node choose, and start at once without asking the target.
	Unreserved Policy = "unreserved"
	// Reserving is package capacity as it is meant to run.
	Reserving Policy = "reserving"
)

// Policies lists them all.
var Policies = []Policy{Today, CostOnly, Planners, Unreserved, Reserving}

// found deploys the services one by one. No policy knows yet which of them will be busy.
func (f *fleet) found() {
	for _, m := range f.machines {
		f.view[m.name] = &m.own
	}
	for _, s := range f.services {
		s.bookedCores = f.Busy * cores * float64(f.Machines) / float64(f.Services)
		s.primary = founderToday(s)
		if f.policy != Today {
			at := func(m *machine) capacity.Placement { return s.placedAt(m, nil) }
			if m := f.cheapest(s, s.home, capacity.Placement{}, at); m != nil {
				s.primary = m
			}
		}
		s.primary.primaries++
		s.backup = f.chooseBackup(s)
		s.book()
		s.bookedCores = s.meanCores
	}
	for _, m := range f.machines {
		f.view[m.name] = f.account(m)
	}
}

func (f *fleet) chooseBackup(s *service) *machine {
	if f.policy == Today {
		return vacancyToday(s, s.primary, nil)
	}
	at := func(m *machine) capacity.Placement { return s.placedAt(s.primary, m) }
	return f.cheapest(s, s.primary.site, s.placedAt(s.primary, nil), at)
}

// cheapest returns the best machine near a site to take a copy, or nil.
func (f *fleet) cheapest(
	s *service, near *site, from capacity.Placement, at func(*machine) capacity.Placement,
) (best *machine) {
	least := math.Inf(1)
	for _, m := range around(near, f.random.IntN(len(f.machines))) {
		if cost := capacity.Cost(f.view, s.demand(s.bookedCores), from, at(m)); cost < least && m.fits(s) {
			best, least = m, cost
		}
	}
	return best
}

func (f *fleet) repair() {
	for _, s := range f.services {
		if s.backup != nil || s.change != nil || f.now < s.repairAt {
			continue
		}
		if m := f.chooseBackup(s); m != nil {
			f.start(s, s.primary, m, nil)
		} else {
			s.repairAt = f.now + time.Minute
		}
	}
}

func (f *fleet) balance() {
	switch f.policy {
	case Today, CostOnly:
		f.seekRoomToday()
	case Planners:
		f.planAlone()
	case Unreserved, Reserving:
		f.deliver()
		f.shed()
	}
}

func (f *fleet) member(s *service) capacity.Member {
	return capacity.Member{
		Service: s.name, Demand: s.demand(s.bookedCores), Placement: s.placedAt(s.primary, s.backup),
		RestsUntil: s.restsUntil,
		Delay: func(primary, backup id.Node) time.Duration {
			return s.placedAt(f.byName[primary], f.byName[backup]).Delay
		},
	}
}

// startMove refuses a move that was chosen for another placement, as the service's group would.
func (f *fleet) startMove(s *service, move capacity.Move, chosenBy *machine) bool {
	current := s.placedAt(s.primary, s.backup) == move.From
	return current && f.start(s, f.byName[move.To.Primary], f.byName[move.To.Backup], chosenBy)
}

// planAlone has each service look twice a minute, at its own moment.
func (f *fleet) planAlone() {
	const ticksPerLook = 6
	for _, m := range f.machines {
		m.rings = !m.down && m.alarm.Rings(f.now, f.view, &m.own, m.neighbours)
	}
	for i := int(f.now/tick) % ticksPerLook; i < len(f.services); i += ticksPerLook {
		s := f.services[i]
		for _, m := range []*machine{s.primary, s.backup} {
			if m == nil || !m.rings || s.change != nil || s.backup == nil {
				continue
			}
			if move, found := f.member(s).BestMove(f.now, f.view, m.name, m.neighbours); found {
				f.startMove(s, move, nil)
			}
		}
	}
}

// message is an ask, or the answer to it.
type message struct {
	ask               capacity.Ask
	isAnswer, granted bool
}

func (f *fleet) shed() {
	for _, m := range f.machines {
		heard := f.view[m.name]
		if m.down || heard == nil {
			continue
		}
		members := func() []capacity.Member {
			members := make([]capacity.Member, 0, len(m.members))
			for _, s := range m.members {
				if s.change == nil && s.backup != nil {
					members = append(members, f.member(s))
				}
			}
			return members
		}
		f.view[m.name] = f.account(m)
		in := capacity.Situation{Self: m.name, View: f.view, Neighbours: m.neighbours, Members: members}
		ask, send := m.shedder.Tick(f.now, in)
		f.view[m.name] = heard
		if send && f.policy == Unreserved {
			f.answer(ask, true)
		} else if send {
			f.mail = append(f.mail, message{ask: ask})
		}
	}
}

// deliver hands over the last tick's messages in a random order. Besides those that are lost, as many come twice.
func (f *fleet) deliver() {
	mail := f.mail
	f.mail = nil
	f.random.Shuffle(len(mail), func(i, j int) { mail[i], mail[j] = mail[j], mail[i] })
	for _, msg := range mail {
		target := f.byName[msg.ask.Ticket.Target]
		if f.lost() || target.down || f.byName[msg.ask.Ticket.From].down {
			continue
		}
		if f.lost() {
			f.mail = append(f.mail, msg)
		}
		if msg.isAnswer {
			f.answer(msg.ask, msg.granted)
			continue
		}
		granted := target.book.Reserve(f.now, target.own, msg.ask)
		if !granted {
			f.outcome.Refusals++
		}
		f.mail = append(f.mail, message{msg.ask, true, granted})
	}
}

func (f *fleet) answer(ask capacity.Ask, granted bool) {
	m := f.byName[ask.Ticket.From]
	move, start := m.shedder.Answered(f.now, ask.Ticket, granted)
	if !start {
		return
	}
	i := slices.IndexFunc(m.members, func(s *service) bool { return s.name == move.Service })
	if i < 0 || f.now < m.members[i].restsUntil || !f.startMove(m.members[i], move, m) {
		m.shedder.Done()
	}
}
