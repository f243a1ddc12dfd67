package reconcile

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// Without demand, the planner looks again after pendingPoll if it wants a step,
	// and after surplusPoll if there are copies to give back. Otherwise it sleeps.
	pendingPoll = 5 * time.Second
	surplusPoll = time.Minute
	// For nextCopyWithin after a region's first copy, it looks often, since another region may be waiting for its own.
	nextCopyWithin = 2 * time.Second
	// minMemoryBytes is what a copy is taken to need, if the spec asks for less.
	minMemoryBytes = 256 << 20
)

// Demand is what a member has been told of its service's requests. Every member is
// told, so that a new leader knows as much as the last. It is safe for concurrent use.
type Demand struct {
	mu       sync.Mutex
	history  placement.History
	reported notify.Signal
	// wishes are those that the leader of wishedIn had when it fell asleep.
	wishes   placement.Wishes
	wishedIn id.Term
}

// Add takes in the requests that one site's gateway counted over a span that has just ended.
func (d *Demand) Add(site id.Site, span time.Duration, count placement.Count) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.history.Add(time.Now(), site, span, count)
	d.reported.Broadcast()
}

// lendWishes gives a planner those that the last one of its term had. takeBack follows the planner's last use.
func (d *Demand) lendWishes(p *placement.Planner, term id.Term) (takeBack func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.wishedIn == term {
		p.Wishes = d.wishes
	}
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.wishes, d.wishedIn = p.Wishes, term
	}
}

// planning is the planner, and how far its memory is in the log.
type planning struct {
	placement.Planner
	// proposed is the memory as it last went into the log.
	proposed []byte
	// denial is why the last permit was not granted.
	denial   string
	deniedAt time.Time
}

// load takes over the memory that the last leader left.
func (p *planning) load(committed []byte) {
	p.proposed = committed
	if json.Unmarshal(committed, &p.Memory) != nil {
		p.Memory = placement.Memory{}
	}
}

func (r *Reconciler) automatic() bool { return r.cfg.Spec().Placement == spec.PlacementAuto }

// keepPlanning consults the planner after each report of demand, and turns its steps into plans.
func (r *Reconciler) keepPlanning() {
	// A new leader looks once by itself, for a pin or for copies to give back.
	reported, due := r.cfg.Demand.reported.Wait(), time.After(pendingPoll)
	var hurriesUntil time.Time
	for pending := false; r.cfg.Changed.Until(r.ctx, r.automatic) == nil; {
		select {
		case <-reported:
		case <-due:
			idle := false
			_ = r.betweenSteps(r.ctx, func(context.Context) error { idle = !pending && r.plannerIdle(r.survey()); return nil })
			if idle {
				due = time.After(surplusPoll)
				continue
			}
		case <-r.ctx.Done():
			return
		}
		reported, due = r.cfg.Demand.reported.Wait(), time.After(surplusPoll)
		if len(*r.outlooks.Load()) == 0 { // or a pin would at once undo a handover from a site that is cut off
			r.AskMembers()
		}
		seen, err := r.Placement(r.ctx, placement.Order{})
		if pending = len(seen.Steps) > 0; pending && !seen.Orders.Paused {
			due = time.After(pendingPoll)
		}
		if step, ok := seen.Due(); ok {
			err = r.adopt(step, seen.Orders)
			if err == nil && step.Copy.Opens {
				hurriesUntil = time.Now().Add(nextCopyWithin)
			}
		}
		if err != nil && r.ctx.Err() == nil {
			r.cfg.Logger.Info("a planned step was not taken", "error", err)
		}
		if pending && time.Now().Before(hurriesUntil) {
			due = time.After(0)
			notify.Sleep(r.ctx, awakePoll)
		} else {
			notify.Sleep(r.ctx, placement.ReportInterval*3/4)
		}
	}
}

// plannerIdle reports whether only demand could give the planner something to do.
// A copy whose node is down cannot be given back, and the leader is alerted if that node returns.
func (r *Reconciler) plannerIdle(g mover.Group) bool {
	pin := r.planning.Memory.Orders.Pin
	live := 0
	for _, n := range g.Nodes {
		if n.Full && n.Down == 0 {
			live++
		}
	}
	return live <= g.F+1 && (pin == "" || pin == r.cfg.Site) && len(r.planning.Memory.Caches) == 0
}

func copies(g mover.Group) (places []status.Place) {
	for _, n := range g.Nodes {
		if n.Full {
			places = append(places, status.Place{Node: n.Name, Site: n.Site})
		}
	}
	return places
}

// Placement gives the planner an operator's order, unless that is zero, and returns what it then sees.
func (r *Reconciler) Placement(ctx context.Context, order placement.Order) (seen operator.Placement, err error) {
	if order != (placement.Order{}) {
		if err := r.sendTo(ctx, r.looks, func(ctx context.Context) error { return r.commitOrders(ctx, order.Apply) }); err != nil {
			return seen, err
		}
		r.cfg.Record("placement-ordered", order.String())
	}
	topology := r.cfg.Topology(ctx)
	err = r.sendTo(ctx, r.looks, func(context.Context) error { seen = r.look(topology); return nil })
	return seen, err
}

func (r *Reconciler) look(topology telemetry.Topology) operator.Placement {
	g, p := r.survey(), &r.planning
	seen := operator.Placement{
		Name: r.cfg.Service.Name, Automatic: r.automatic(), Primary: status.Place{Node: r.cfg.Self, Site: r.cfg.Site},
		Copies: copies(g), Orders: p.Memory.Orders,
	}
	if !seen.Automatic {
		return seen
	}
	situation := r.situation(g, topology)
	r.cfg.Demand.mu.Lock()
	seen.Outlook = p.Look(situation)
	r.planCaches(g, topology, situation)
	r.cfg.Demand.mu.Unlock()
	_ = r.saveMemory() // the next look tries again
	for i := range seen.Steps {
		if step := &seen.Steps[i]; step.Waiting == "" && step.Copy.Node != "" && time.Since(p.deniedAt) < permitRenewal {
			step.Waiting = p.denial
		}
	}
	return seen
}

// saveMemory proposes the planner's memory if it has changed, and does not wait.
func (r *Reconciler) saveMemory() error {
	encoded, err := json.Marshal(&r.planning.Memory)
	if err != nil || bytes.Equal(encoded, r.planning.proposed) {
		return err
	}
	if err = r.cfg.Leader.Propose(entry.Entry{Kind: entry.Placement, Payload: encoded}.Encode()); err == nil {
		r.planning.proposed = encoded
	}
	return err
}

func (r *Reconciler) situation(g mover.Group, topology telemetry.Topology) placement.Situation {
	declared, stateBytes := r.cfg.Spec().Resources, r.stateBytes()
	s := placement.Situation{
		Now: time.Now(), Network: topology.Network, History: &r.cfg.Demand.history,
		F: g.F, MaxCopies: g.MaxCopies, StateBytes: stateBytes, Primary: g.Primary, Obstacle: r.obstacle(g), Busy: g.Busy,
		Needs: placement.Resources{DiskBytes: diskspace.ForCopy(stateBytes), MemoryBytes: max(declared.MemoryBytes, minMemoryBytes), CPUs: declared.CPUs},
	}
	s.Restart, s.WeakReads, s.Instance = r.restart(), r.cfg.Spec().HasWeakReads(), id.IsInstance(r.cfg.Service.Name)
	s.Suffered = g.Toll
	accounts, demand := r.cfg.Balancer.View(), r.demand()
	for _, n := range g.Nodes {
		node := ForPlanner(n, topology, stateBytes)
		node.Toll = accounts.MoveToll(r.cfg.Service.Name, demand, g.Primary, n.Name)
		isPinned := n.Site == r.planning.Memory.Orders.Pin
		if !n.Full && !isPinned && accounts.WouldFill(n.Name, demand) {
			node.Free.DiskBytes = 0 // It would only shed the copy again.
		}
		node.Usable = node.Usable && !r.cutOff(g, n.Name)
		// Only this primary avoids such a node. If it moved away for want of that voter, the next would move back.
		if avoided := !n.Member && n.Down > 0 && r.cfg.Peers.Alive(n.Name); avoided && !n.Draining {
			node.Usable, node.Free = true, placement.Resources{}
		}
		s.Nodes = append(s.Nodes, node)
	}
	return s
}

// restart asks nobody. The app last stopped where the last primary was, so all members' times count.
func (r *Reconciler) restart() placement.Restart {
	here := r.cfg.Leader.AppTimes()
	restart := placement.Restart{Start: here.Start, Stop: here.Stop, CPUs: r.cfg.Leader.AppCPUs()}
	for _, said := range *r.outlooks.Load() {
		restart.Stop = max(restart.Stop, said.appTimes.Stop)
		restart.Hidden = max(restart.Hidden, said.appTimes.HeadStart)
	}
	if p := r.cfg.Leader.Primary(); p != nil {
		restart.Streams, restart.Queued = p.Streams()+p.Connections(), p.Stats().Queued
		restart.RunsJob, restart.StreamsWrite = p.RunsJob(), p.LateWrites() != drain.Late{}
		restart.ReadsLong, restart.WritesLong = p.LongReads() > 0, p.Stats().LongWrites > 0
	}
	return restart
}

// ForPlanner turns what the mover knows of a node into what the planner needs to.
func ForPlanner(n mover.Node, topology telemetry.Topology, stateBytes int64) placement.Node {
	free, known := topology.Free[n.Name]
	full := known && !diskspace.CanLead(free.DiskBytes, stateBytes)
	if n.NoRoom { // The node has said so of this service, whose tenant may not have all that is free.
		free.DiskBytes = 0
	}
	return placement.Node{
		Name: n.Name, Site: n.Site, Holds: holding(n, stateBytes), Usable: n.Down == 0 && !n.Draining && !full,
		Votes: n.Voter, Away: n.Member && n.Down > 0 && !n.Joining, Free: free, Health: n.Health,
	}
}

func holding(n mover.Node, stateBytes int64) placement.Holding {
	switch {
	case !n.Member:
		return placement.Nothing
	case !n.Full:
		return placement.Log
	case n.Down >= placement.LostAfter(stateBytes):
		return placement.Lost
	case n.HasCopy && n.Down == 0 && n.CaughtUp:
		return placement.Ready
	}
	return placement.Arriving
}

// obstacle says why the group can take no new plan.
func (r *Reconciler) obstacle(g mover.Group) string {
	if r.cfg.Leader.AwaitsFirstStart() { // which tells what a move would cost
		return "the app is starting"
	}
	return g.Obstacle()
}

// adopt commits the plan for one of the planner's steps, unless the group or its orders have changed meanwhile.
func (r *Reconciler) adopt(step placement.Step, orders placement.Orders) error {
	ctx, cancel := context.WithTimeout(r.ctx, stepTimeout)
	defer cancel()
	var denied error
	if step.Copy.Node != "" {
		denied = r.permits.obtain(ctx, step.Copy)
	}
	return r.betweenSteps(ctx, func(ctx context.Context) error {
		p := &r.planning
		if denied != nil {
			p.denial, p.deniedAt = denied.Error(), time.Now()
			verdict := placement.Refused
			if errors.Is(denied, catalog.ErrNextInLine) {
				verdict = placement.NextInLine
			}
			p.Denied(p.deniedAt, verdict)
			return denied
		}
		if r.obstacle(r.survey()) != "" || !p.Memory.Orders.Equal(orders) {
			return nil
		}
		p.Took(time.Now(), step)
		if err := r.saveMemory(); err != nil {
			return err
		}
		r.cfg.Record("planned-"+string(step.Kind), step.String())
		return r.commitPlan(ctx, step.Plan())
	})
}

// commitOrders changes the operator's orders to the planner, and returns once that is committed.
func (r *Reconciler) commitOrders(ctx context.Context, change func(placement.Orders) placement.Orders) error {
	r.planning.Memory.Orders = change(r.planning.Memory.Orders)
	if err := r.saveMemory(); err != nil {
		return err
	}
	r.cfg.Demand.reported.Broadcast()
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return r.cfg.Changed.Until(ctx, func() bool { return bytes.Equal(r.cfg.Store.Placement(), r.planning.proposed) })
}

// deferTo keeps the planner from undoing what an operator has asked for.
func (r *Reconciler) deferTo(ctx context.Context, request mover.Request) error {
	if !r.automatic() {
		return nil
	}
	return r.commitOrders(ctx, func(o placement.Orders) placement.Orders {
		if request.Verb == mover.MovePrimary {
			return o.Moved(time.Now(), request.Site)
		}
		return o.Copied(time.Now(), request.Site, request.Verb == mover.AddCopyAt)
	})
}
