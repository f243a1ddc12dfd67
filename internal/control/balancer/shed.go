package balancer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

// MethodShed takes a [Request] to the service's leader, and returns a [Reply].
const MethodShed = "balancer.shed"

const (
	// maxNeighbours bounds the targets that a search considers.
	maxNeighbours = 48
	// idleAppCores is the use below which a backup's containers are taken to serve no reads.
	idleAppCores = 0.005
	// movePoll is how often a move is looked at, and the least time between two.
	movePoll = 250 * time.Millisecond
	// shedTimeout allows for opening a sleeping copy, and for a permit.
	shedTimeout = 20 * time.Second
	// RetryAfter is how long a service is left alone, if its leader has refused for a reason that may soon pass.
	RetryAfter = 30 * time.Second
)

// Request asks a leader to take a node's work off it.
type Request struct {
	Service     id.Service
	Off, Target id.Node
	// Leads says that Off was the primary when it chose. Pressed says that it is overloaded, and not just ahead of others.
	Leads, Pressed bool
	Reason         string
}

// Reply has no refusal if the move has been committed as the group's plan.
type Reply struct {
	Refusal string
	// It is no use to ask for any move within RestsFor, nor for one that needs a copy within CopiesIn.
	RestsFor, CopiesIn time.Duration
}

type rest struct{ until, copiesAfter time.Duration }

// shedder carries out what a [capacity.Shedder] decides, on one goroutine.
type shedder struct {
	*Balancer
	chooser capacity.Shedder
	// rests has what leaders have replied, and only saves asking them again.
	rests map[string]rest
}

func (s *shedder) run(ctx context.Context) {
	for pause := interval; notify.Sleep(ctx, pause); {
		pause = interval
		in, known := s.situation(ctx)
		if !known {
			continue
		}
		ask, send := s.chooser.Tick(s.now(), in)
		if !send {
			continue
		}
		granted := s.askTarget(ctx, ask.Ticket.Target, methodReserve, ask)
		if move, start := s.chooser.Answered(s.now(), ask.Ticket, granted); start {
			s.carryOut(ctx, move, ask, in.View[s.self])
			s.chooser.Done()
		}
		if granted {
			s.askTarget(ctx, ask.Ticket.Target, methodRelease, ask.Ticket)
		}
		s.recount(nil)
		pause = movePoll
	}
}

func (s *shedder) situation(ctx context.Context) (in capacity.Situation, known bool) {
	view := maps.Clone(s.View())
	if view[s.self] == nil {
		return in, false
	}
	// What is booked outlasts a burst by minutes. That is a reason to take no more, but not to shed.
	own := *view[s.self]
	s.mu.Lock()
	own.Used.Cores = min(own.Used.Cores, s.meter.RecentCores())
	s.mu.Unlock()
	view[s.self] = &own

	draining := map[id.Node]bool{}
	for _, n := range s.cfg.Nodes() {
		draining[n.Name] = n.Draining
	}
	neighbours := slices.DeleteFunc(s.nearestFirst(), func(node id.Node) bool {
		return view[node] == nil || draining[node] || s.cfg.Health(node).Limps()
	})
	return capacity.Situation{
		Self: s.self, View: view, Neighbours: neighbours[:min(len(neighbours), maxNeighbours)],
		Members: func() []capacity.Member { return s.members(ctx) },
	}, !draining[s.self]
}

func (s *shedder) members(ctx context.Context) (members []capacity.Member) {
	maps.DeleteFunc(s.rests, func(_ string, r rest) bool { return s.now() >= max(r.until, r.copiesAfter) })
	s.mu.Lock()
	holdings, bequests := s.holdings, s.bequests()
	demands := make([]capacity.Demand, len(holdings))
	for i, h := range holdings {
		demands[i] = s.meter.Demand(h, bequests[h.Service].Uses)
	}
	s.mu.Unlock()

	var cluster atlas
	for i, h := range holdings {
		r := s.rests[h.Service]
		if s.now() < r.until {
			continue
		}
		g, movable := s.cfg.Group(h.Service)
		needsRepair := h.Leads && g.F > 0 && g.Heir == ""
		if !movable || needsRepair || h.Leads != (g.Primary == s.self) {
			continue
		}
		if cluster.network == nil {
			cluster = newAtlas(s.cfg.Network(ctx), s.cfg.Nodes())
		}
		m := cluster.member(g, s.self, demands[i], h.Uses.Cores >= idleAppCores)
		m.CopiesAfter = r.copiesAfter
		members = append(members, m)
	}
	return members
}

// carryOut returns when the move has ended, one way or another.
func (s *shedder) carryOut(ctx context.Context, move capacity.Move, ask capacity.Ask, own *capacity.Account) {
	s.rests[move.Service] = rest{until: s.now() + RetryAfter}
	g, movable := s.cfg.Group(move.Service)
	if !movable || g.Primary != move.From.Primary {
		return
	}
	request := Request{
		Service: g.ID, Off: s.self, Target: move.Target, Leads: move.From.Primary == s.self,
		Pressed: own.Pressed(), Reason: fmt.Sprintf("%s sheds work, because %s", s.self, own.Trouble()),
	}
	asking, cancel := context.WithTimeout(ctx, shedTimeout)
	reply, err := peer.CallJSON[Reply](asking, s.cfg.Peers, move.From.Primary, MethodShed, request)
	cancel()
	if err != nil {
		return
	}
	s.rests[move.Service] = rest{s.now() + reply.RestsFor, s.now() + reply.CopiesIn}
	if reply.Refusal != "" {
		return
	}
	// A move that takes longer goes on by itself, and no longer holds up this node's next.
	patience := time.Minute + 3*placement.CopyTime(int64(ask.New.Uses.DiskBytes))
	ctx, cancel = context.WithTimeout(ctx, patience)
	defer cancel()
	isHandover := move.To.Backup == s.self
	for renewed := s.now(); notify.Sleep(ctx, movePoll); {
		g, holdsCopy := s.cfg.Group(move.Service)
		if !holdsCopy || isHandover && g.Primary == move.Target {
			return
		}
		if s.now()-renewed >= interval {
			renewed = s.now()
			if g.Primary != "" && s.planHasEnded(ctx, g) {
				return
			}
			s.askTarget(ctx, move.Target, methodReserve, ask)
		}
	}
}

func (s *shedder) planHasEnded(ctx context.Context, g Group) bool {
	report, err := status.Ask(ctx, s.cfg.Peers, g.Primary, g.ID)
	return err == nil && report.Role == status.RolePrimary && report.Plan == mover.Plan{}
}
