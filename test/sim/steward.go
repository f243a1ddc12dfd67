package sim

import (
	"encoding/json"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
)

// steward lets the real mover shape the group, in place of the random operator.
type steward struct {
	w         *world
	maxCopies int
	draining  *node

	// The rest starts anew in each term.
	term            id.Term
	downSince       map[id.Node]time.Duration
	transfereeSince time.Duration
	last            mover.Step
}

func (s *steward) step(leader *node) {
	w := s.w
	if leader.leading == 0 {
		return
	}
	g := s.survey(leader)
	switch {
	case !w.storm:
		s.draining = nil
	case w.oneIn(60):
		s.draining = pick(w, nil, w.anyNode())
	case w.oneIn(20):
		request := mover.Request{Verb: pick(w, mover.MovePrimary, mover.MovePrimary, mover.AddCopyAt, mover.DropCopyAt), Site: w.anyNode().site}
		if plan, refusal := g.Resolve(request); refusal == nil {
			s.commitPlan(leader, plan)
			return
		}
	}
	step := mover.Next(g)
	if step.Action != s.last.Action || step.Node.Name != s.last.Node.Name {
		w.note("step", "%s: action %d for %q: %s", leader.name, step.Action, step.Node.Name, step.Reason)
	}
	s.last = step
	s.take(leader, step)
}

var changes = map[mover.Action]group.Change{
	mover.AddWitness: {Op: group.Add, Kind: group.Witness},
	mover.AddCopy:    {Op: group.Add, Kind: group.Full},
	mover.Promote:    {Op: group.Promote},
	mover.Demote:     {Op: group.Demote},
	mover.Remove:     {Op: group.Remove},
}

func (s *steward) take(leader *node, step mover.Step) {
	switch step.Action {
	case mover.Rest, mover.Wait:
	case mover.HandOver:
		s.w.handOver(leader, step.Node.Name, group.Swap{In: step.In, Out: step.Out})
	case mover.Finish, mover.Abandon:
		s.commitPlan(leader, step.Plan)
	default:
		c := changes[step.Action]
		c.Node, c.Site = step.Node.Name, step.Node.Site
		s.w.change(leader, c)
	}
}

// commitPlan may land between the parts of a cut. If it is refused, the mover asks again.
func (s *steward) commitPlan(leader *node, plan mover.Plan) {
	payload, _ := json.Marshal(plan) // plain strings
	if leader.propose(leader.leading, entry.Entry{Kind: entry.Plan, Payload: payload}.Encode()) == nil {
		s.w.note("plan", "%+v", plan)
	}
}

func (s *steward) survey(leader *node) mover.Group {
	w := s.w
	if s.term != leader.leading {
		s.term, s.downSince, s.transfereeSince = leader.leading, map[id.Node]time.Duration{}, w.now
	}
	g := mover.Group{F: w.f, MaxCopies: s.maxCopies, Primary: leader.name}
	_ = json.Unmarshal(leader.machine.(*replica).follower.Plan(), &g.Plan) // there may be none
	members := leader.group.Status().Members
	for _, n := range w.nodes {
		described, up := mover.Node{}, n == leader || leader.Alive(n.name)
		for _, m := range members {
			if m.Node == n.name {
				up, described = m.Up, mover.Node{
					Member: true, Voter: m.Voter || m.Returning, Full: m.Kind == group.Full,
					HasCopy: m.HasCopy && m.Kind == group.Full, CaughtUp: m.Up && m.CaughtUp && !m.Returning,
				}
			}
		}
		described.Name, described.Site, described.RTT = n.name, n.site, leader.RTT(n.name)
		described.Down, described.Draining = s.downFor(n.name, up), n == s.draining
		g.Nodes = append(g.Nodes, described)
	}
	transferee, ready := g.Transferee()
	if !ready {
		s.transfereeSince = w.now
		return g
	}
	g.TransfereeWaited = w.now - s.transfereeSince
	for i := range g.Nodes {
		g.Nodes[i].TransfereeRTT = w.byName[transferee.Name].RTT(g.Nodes[i].Name)
	}
	return g
}

func (s *steward) downFor(node id.Node, up bool) time.Duration {
	if up {
		delete(s.downSince, node)
		return 0
	}
	if _, known := s.downSince[node]; !known {
		s.downSince[node] = s.w.now
	}
	return max(s.w.now-s.downSince[node], 1)
}

// atRest reports whether the mover, if there is one, wants nothing more.
func (s *steward) atRest() bool {
	return s == nil || s.draining == nil && mover.Next(s.survey(s.w.leader())).Action == mover.Rest
}
