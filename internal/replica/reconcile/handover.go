package reconcile

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
)

var errCutOff = errors.New("it reaches sites that this node cannot, and the group needs them")

func (r *Reconciler) leaveFullDisk() error {
	ctx, cancel := context.WithTimeout(r.ctx, stepTimeout)
	defer cancel()
	// The next primary must have no reason to hand straight back: neither a plan, nor that it is unfit.
	g, hasSpace := r.survey(), map[id.Node]bool{}
	if g.Plan.Primary == r.cfg.Self {
		if err := r.commitPlan(ctx, mover.Plan{}); err == nil {
			r.cfg.Record("plan-abandoned",
				fmt.Sprintf("abandoned the plan: the disk of %s is too full for it to be the primary", r.cfg.Self))
		}
	}
	takesWrites, wanted := map[id.Node]bool{}, r.cfg.Space.Wanted(r.stateBytes())
	for _, n := range g.Nodes {
		stays := !n.Draining && n.Name != g.Plan.Drop || n.Unfit == ""
		if n.Name != r.cfg.Self && n.Voter && n.Down == 0 && n.HasCopy && stays {
			report := r.ask(ctx, n.Name)
			hasSpace[n.Name] = r.canTakeOver(report)
			takesWrites[n.Name] = canRun(report) && diskspace.WouldTake(wanted, report.FreeBytes)
		}
	}
	if !slices.Contains(slices.Collect(maps.Values(hasSpace)), true) {
		hasSpace = takesWrites
	}
	return r.handOver("", func(patience context.Context) error {
		return r.cfg.Leader.StepDown(ctx, patience, diskspace.ErrDiskFull, func(node id.Node) bool { return hasSpace[node] })
	})
}

// leaveIfCutOff hands over if this node has long reached too few sites for the group's voters,
// and another copy reaches enough.
func (r *Reconciler) leaveIfCutOff(ctx context.Context, g mover.Group) (left bool) {
	short := !g.Redundant() && !r.reachesEnough(g, g.Primary, r.cfg.Peers.Alive)
	if !short || r.shortSince.IsZero() {
		r.shortSince = time.Now()
	}
	if time.Since(r.shortSince) < mover.ReplaceCopyAfter {
		return false
	}
	r.shortSince = time.Now()
	reachesEnough := map[id.Node]bool{}
	for _, other := range g.Nodes {
		if other.Name != g.Primary && other.Voter && other.HasCopy && other.Down == 0 &&
			!other.Draining && other.Name != g.Plan.Drop {
			report := r.ask(ctx, other.Name)
			takesWrites := diskspace.Room(diskspace.Write, report.FreeBytes, r.stateBytes()) >= 0
			reachesEnough[other.Name] = !report.LacksImage && takesWrites &&
				r.reachesEnough(g, other.Name, func(node id.Node) bool { return slices.Contains(report.Alive, node) })
		}
	}
	return r.handOver("", func(patience context.Context) error {
		return r.cfg.Leader.StepDown(ctx, patience, errCutOff, func(node id.Node) bool { return reachesEnough[node] })
	}) == nil
}

// reachesEnough reports whether a primary at a node, which reaches the nodes that alive accepts,
// could have all its voters.
func (r *Reconciler) reachesEnough(g mover.Group, at id.Node, alive func(id.Node) bool) bool {
	// A node that answers, but whose member does not run, is of no use to any primary.
	broken := func(n mover.Node) bool { return n.Member && n.Down > 0 && r.cfg.Peers.Alive(n.Name) }
	return g.HasSitesEnough(func(n mover.Node) bool { return n.Name == at || alive(n.Name) && !broken(n) })
}

// cutOff reports whether the group would lose a voter if that member were the primary, by what the member last said.
func (r *Reconciler) cutOff(g mover.Group, member id.Node) bool {
	alive := (*r.outlooks.Load())[member].alive
	return len(alive) > 0 && member != g.Primary && r.reachesEnough(g, g.Primary, r.cfg.Peers.Alive) &&
		!r.reachesEnough(g, member, func(node id.Node) bool { return slices.Contains(alive, node) })
}

// drainPolicy says what a handover to that node does about long requests.
func (r *Reconciler) drainPolicy(to mover.Node) drain.Policy {
	from := mover.Node{Site: r.cfg.Site, Health: r.cfg.Health.Of(r.cfg.Self)}
	return policyFor(r.cfg.Store.Plan(), r.planning.Memory.Orders.Pin, from, to)
}

// policyFor lets no client block a repair. To leave a crippled node is one, and so is a flight to a neighbour,
// which is tried in place of a flight to another site.
func policyFor(plan mover.Plan, pin id.Site, from, to mover.Node) drain.Policy {
	isPlanners := plan.Primary == to.Name && plan.Reason != ""
	isRepair := from.Health.Crippled() || from.Health.Ails() && to.Site == from.Site
	switch {
	case plan.Forced:
		return drain.StopOverdue
	case isPlanners && to.Site != pin && !isRepair:
		return drain.SpareAll
	}
	return drain.AwaitOrGiveWay
}

// handOver runs a handover, which may wait for minutes for a client's long write, a job or the app's start.
// That wait gives way to a repair or an operator's request, and the handover begins again afterwards (I11).
func (r *Reconciler) handOver(to id.Node, run func(patience context.Context) error) error {
	patience, giveWay := context.WithCancel(r.ctx)
	defer giveWay()
	done := make(chan error)
	go func() { done <- run(patience) }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(asleepPoll):
		}
		p := r.cfg.Leader.Primary()
		if p == nil {
			continue
		}
		awaitsJob := (p.RunsJob() || p.LateWrites()[drain.Overdue] > 0) && r.cfg.Leader.SparesJobs(to)
		if p.Stats().LongWrites == 0 && !p.TooEarlyToFinish() && !awaitsJob && !p.SeeksGap() {
			continue
		}
		mustFlee := p.SeeksGap() && r.cfg.Health.Of(r.cfg.Self).Crippled()
		if mustFlee || r.requests.Load() > 0 || r.survey().Interrupts(to) {
			giveWay()
		}
		select {
		case look := <-r.looks:
			look()
		default:
		}
	}
}
