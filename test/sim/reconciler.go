package sim

import (
	"encoding/json"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	records "github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/reconcile"
	"github.com/driftwell/driftwell/internal/spec"
)

// reconciler lets the real surveyor and mover shape the group, in place of the random operator.
type reconciler struct {
	w         *world
	maxCopies int
	draining  *node
	health    map[id.Node]limp.Health

	// The rest starts anew in each term.
	term     id.Term
	surveyor reconcile.Surveyor
	last     mover.Step
	lastAt   time.Time
}

func (s *reconciler) step(leader *node) {
	w := s.w
	if leader.leading == 0 {
		return
	}
	g := s.survey(leader)
	switch {
	case !w.storm:
		s.draining, s.health = nil, nil
		clear(s.surveyor.AvoidUntil) // a node would otherwise be avoided for longer than the run lasts
	case w.Strains && w.oneIn(15):
		s.drawHealth()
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
	if asked, ok := s.surveyor.ToAsk(leader.wallClock(), g, step, leader.Alive); ok {
		s.surveyor.Heard(leader.wallClock(), asked, s.report(w.byName[asked]), true)
		step = mover.Next(s.survey(leader))
	}
	if step.Action != s.last.Action || step.Node.Name != s.last.Node.Name {
		w.note("step", "%s: action %d for %q: %s", leader.name, step.Action, step.Node.Name, step.Reason)
		s.lastAt = leader.wallClock()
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

func (s *reconciler) take(leader *node, step mover.Step) {
	switch step.Action {
	case mover.Rest, mover.Wait:
	case mover.HandOver:
		s.w.handOver(leader, step.Node.Name, group.Swap{In: step.In, Out: step.Out})
	case mover.Finish, mover.Abandon:
		s.commitPlan(leader, step.Plan)
	default:
		if step.Action == mover.Remove {
			s.surveyor.Removing(leader.wallClock(), step.Node, leader.Alive(step.Node.Name))
		}
		c := changes[step.Action]
		c.Node, c.Site = step.Node.Name, step.Node.Site
		const stepTimeout = 10 * time.Second // as the real one's
		if now := leader.wallClock(); s.w.change(leader, c) {
			s.surveyor.Failed(now, step, 0)
		} else if now.Sub(s.lastAt) >= stepTimeout {
			s.surveyor.Failed(now, step, stepTimeout)
		}
	}
}

// commitPlan may land between the parts of a cut. If it is refused, the mover asks again.
func (s *reconciler) commitPlan(leader *node, plan mover.Plan) {
	if leader.propose(leader.leading, reconcile.PlanEntry(plan)) == nil {
		s.w.note("plan", "%+v", plan)
	}
}

func (s *reconciler) survey(leader *node) mover.Group {
	if s.term != leader.leading {
		s.term, s.surveyor = leader.leading, reconcile.Surveyor{DownSince: map[id.Node]time.Time{}}
		s.last = mover.Step{}
	}
	facts := reconcile.Facts{
		Self: leader.name, Spec: &spec.Spec{F: s.w.f, Copies: s.maxCopies}, Members: leader.group.Status().Members,
		Revoked: func(id.Node) bool { return false }, Peers: leader,
		Health: func(node id.Node) limp.Health { return s.health[node] },
	}
	_ = json.Unmarshal(leader.member.plan, &facts.Plan) // there may be none
	for _, n := range s.w.nodes {
		facts.Nodes = append(facts.Nodes, records.Node{Name: n.name, Site: n.site, Draining: n == s.draining})
	}
	g := s.surveyor.Survey(leader.wallClock(), facts)
	g.Busy = true
	return g
}

func (s *reconciler) drawHealth() {
	calm, strained := limp.Health{}, limp.Health{Strain: 0.5, Peak: 0.5}
	limping := limp.Health{Strain: 0.6, Peak: 0.6, Why: "it limps"}
	s.health = map[id.Node]limp.Health{}
	for _, n := range s.w.nodes {
		s.health[n.name] = pick(s.w, calm, calm, strained, limping)
	}
}

// report is what a node would say of itself.
func (s *reconciler) report(n *node) status.Report {
	r := status.Report{RoomBytes: diskBytes, RTTs: map[id.Node]time.Duration{}}
	for _, other := range s.w.nodes {
		r.RTTs[other.name] = n.RTT(other.name)
	}
	return r
}

func (n *node) wallClock() time.Time { return time.Unix(0, 0).Add(n.now()) }

// atRest reports whether the mover, if there is one, wants nothing more.
func (s *reconciler) atRest() bool {
	return s == nil || s.draining == nil && mover.Next(s.survey(s.w.leader())).Action == mover.Rest
}
