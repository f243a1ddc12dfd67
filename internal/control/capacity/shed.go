package capacity

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// Rest is the least time from the start of a service's last copy or move, a repair included, to its next move.
	// So swinging demand starts at most one copy of it in ten minutes.
	Rest = 10 * time.Minute
	// askFor is how long a target may stay silent, and shunFor how long one that is silent or refuses is passed over.
	askFor, shunFor = 20 * time.Second, time.Minute
	// lookEvery is the time between searches that find nothing, and perLook the members that one search tries.
	lookEvery, perLook = 15 * time.Second, 12
)

// Member is a service with a copy at this node, awake or asleep.
type Member struct {
	Service   string
	Demand    Demand
	Placement Placement
	// It may not move before RestsUntil, nor be copied before CopiesAfter. See [Rest].
	RestsUntil, CopiesAfter time.Duration
	// Allows, if it is set, reports whether the service may have a placement, in which a node is the target.
	Allows func(to Placement, target id.Node) bool
	// Delay returns [Placement.Delay] for other nodes.
	Delay func(primary, backup id.Node) time.Duration
}

// Move is a change of placement. Target gets a new copy, or the primary's role for the copy that it has.
type Move struct {
	Service  string
	From, To Placement
	Target   id.Node
	// Gain is at most the negative of its [Cost].
	Gain float64
}

// BestMove returns the move that gains most, of those that take the member's work off a node. There may be none.
func (m Member) BestMove(now time.Duration, v View, off id.Node, neighbours []id.Node) (best Move, found bool) {
	from := m.Placement
	if v[from.Primary] == nil || from.Backup != "" && v[from.Backup] == nil {
		return best, false // A repair goes first.
	}
	if now < m.RestsUntil || v[off].Dominant == m.Service {
		return best, false
	}
	for _, target := range neighbours {
		var to Placement
		switch {
		case off == from.Primary && target == from.Backup:
			to = Placement{Primary: target, Backup: off}
		case from.holds(target) || now < m.CopiesAfter:
			continue
		case off == from.Primary:
			to = Placement{Primary: target, Backup: from.Backup}
		default:
			to = Placement{Primary: from.Primary, Backup: target}
		}
		if !v.canCompare(m.Demand, off, target) || m.Allows != nil && !m.Allows(to, target) {
			continue
		}
		to.Delay = m.Delay(to.Primary, to.Backup)
		if gain := m.gain(v, to, off, target); gain > best.Gain {
			best, found = Move{m.Service, from, to, target, gain}, true
		}
	}
	return best, found
}

// gain is the negative of a move's [Cost], without the gains for which the planner might only undo it.
func (m Member) gain(v View, to Placement, off, target id.Node) float64 {
	// The planner sees all of the demand, so it alone shortens delays.
	to.Delay = max(to.Delay, m.Placement.Delay)
	gain := -Cost(v, m.Demand, m.Placement, to)
	// It would also put a copy back on any disk that is not filled.
	if !to.holds(off) && v[target].Site != v[off].Site && !v.WouldFill(off, Demand{}) {
		gain += v[off].rise(Charge{Uses: Resources{DiskBytes: m.Demand.Backup.DiskBytes}}, Charge{})
	}
	return gain
}

// canCompare is false if the target would seem to have room only because what it has is not priced.
func (v View) canCompare(d Demand, off, target id.Node) bool {
	if v[target] == nil {
		return false
	}
	here, there := v[off].Shared, v[target].Shared
	isAwake := d.Primary.Cores > 0 || d.Primary.MemoryBytes > 0
	return !isAwake || (here.Cores || !there.Cores) && (here.Memory || !there.Memory)
}

// Situation is what a node knows when it decides.
type Situation struct {
	Self id.Node
	// View must have the node's own account, up to date.
	View View
	// Neighbours are the nodes that may take work from it.
	Neighbours []id.Node
	// Members lists those whose groups have no change under way. It is called only for a search.
	Members func() []Member
}

// Shedder chooses what leaves one node. It makes one move at a time, so each choice sees the effect of the last.
//
// It is idle until its [Alarm] rings and some move pays. It then asks the target for room until it is answered.
// Granted, the move is under way, and it renews the reservation until it is told [Shedder.Done].
// The zero Shedder is idle, and one that is lost in a restart leaves only a reservation that expires.
type Shedder struct {
	alarm    Alarm
	phase    phase
	move     Move
	ask      Ask
	nextLook time.Duration
	// passed counts the members, heaviest first, for which the latest searches found no move.
	passed  int
	shunned map[id.Node]time.Duration
}

type phase int

const (
	idle phase = iota
	asking
	moving
)

// Tick is called several times in each [Lease]. It returns an ask to send, if there is one.
func (s *Shedder) Tick(now time.Duration, in Situation) (ask Ask, send bool) {
	rings := s.alarm.Rings(now, in.View, in.View[in.Self], in.Neighbours)
	if s.phase == asking && now-s.ask.Ticket.At >= askFor {
		s.shunTarget(now)
	}
	if s.phase == idle && rings && now >= s.nextLook {
		s.search(now, in)
	}
	return s.ask, s.phase != idle
}

// Answered takes a target's answer, and returns the move to start, at most once for each ticket.
// A move that has started goes on even if a renewal is refused, since its copy is already paid for.
func (s *Shedder) Answered(now time.Duration, ticket Ticket, granted bool) (move Move, start bool) {
	if s.phase != asking || ticket != s.ask.Ticket {
		return move, false
	}
	if !granted || now-ticket.At >= askFor {
		s.shunTarget(now)
		return move, false
	}
	s.phase = moving
	return s.move, true
}

// Done says that the move has ended: it arrived, it failed, or the service's group refused it.
func (s *Shedder) Done() { s.phase = idle }

func (s *Shedder) shunTarget(now time.Duration) {
	maps.DeleteFunc(s.shunned, func(_ id.Node, until time.Duration) bool { return now >= until })
	if s.shunned == nil {
		s.shunned = map[id.Node]time.Duration{}
	}
	s.phase, s.shunned[s.move.Target] = idle, now+shunFor
}

func (s *Shedder) search(now time.Duration, in Situation) {
	targets := slices.DeleteFunc(slices.Clone(in.Neighbours), func(n id.Node) bool { return now < s.shunned[n] })
	members := heaviestFirst(now, in)
	if s.passed >= len(members) {
		s.passed = 0
	}
	var best Move
	var demand Demand
	for _, m := range members[s.passed:min(s.passed+perLook, len(members))] {
		if move, found := m.BestMove(now, in.View, in.Self, targets); found && move.Gain > best.Gain {
			best, demand = move, m.Demand
		}
	}
	if best.Gain == 0 {
		s.passed, s.nextLook = s.passed+perLook, now+lookEvery
		return
	}
	old, next := in.View.Charge(demand, best.From, best.Target), in.View.Charge(demand, best.To, best.Target)
	// The target may have filled since it was heard from, but must leave some of the gain.
	bid := in.View[best.Target].rise(old, next) + best.Gain/2
	s.ask = Ask{Ticket{in.Self, best.Target, best.Service, now}, old, next, bid}
	s.phase, s.move, s.passed = asking, best, 0
}

// heaviestFirst orders the members that may move by how much their leaving would lower the node's price.
func heaviestFirst(now time.Duration, in Situation) []Member {
	members := slices.DeleteFunc(in.Members(), func(m Member) bool { return now < m.RestsUntil })
	rise := make(map[string]float64, len(members))
	for _, m := range members {
		rise[m.Service] = in.View[in.Self].rise(in.View.Charge(m.Demand, m.Placement, in.Self), Charge{})
	}
	slices.SortStableFunc(members, func(a, b Member) int { return cmp.Compare(rise[a.Service], rise[b.Service]) })
	return members
}
