package reconcile

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/leader"
)

func (r *Reconciler) waits() limp.Waits {
	if p := r.cfg.Leader.Primary(); p != nil {
		return limp.Waits(p.Waits())
	}
	return limp.Waits{}
}

// keepWatchingLimp hands over as soon as the node ails and another copy is a refuge. See [mover.Group.IsRefuge].
// The mover would first arrange voters and warm a cache, and clients suffer meanwhile.
func (r *Reconciler) keepWatchingLimp() {
	ails := func() bool { return r.cfg.Health.Of(r.cfg.Self).Ails() }
	for r.cfg.Health.OwnChanged.Until(r.ctx, ails) == nil {
		began := time.Now()
		if err := r.betweenSteps(r.ctx, r.leaveLimpingNode); err != nil {
			r.cfg.Logger.Debug("the primary cannot leave its limping node yet", "error", err)
		}
		if !notify.Sleep(r.ctx, max(awakePoll, time.Since(began))) { // Other steps get at least half of the time.
			return
		}
	}
}

func (r *Reconciler) leaveLimpingNode(ctx context.Context) error {
	g := r.survey()
	if g.Undrainable || !r.cfg.Awake() {
		return nil
	}
	if p := r.cfg.Leader.Primary(); p != nil && p.RunsJob() { // Nothing would run it again.
		time.AfterFunc(2*awakePoll, p.PutOffJobs()) // No other may begin before the next look.
		return leader.ErrRunsJob
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	reason := errors.New(g.WhyFlee())
	// The site was right for the primary, so it goes to a neighbour. Another copy leads while that one gets the state.
	if plan, found := r.planForNeighbour(ctx, g, reason.Error()); found {
		r.cfg.Health.Fled.Store(true)
		if err := r.commitPlan(ctx, plan); err != nil || plan.Add == "" {
			return err
		}
	}
	fit := map[id.Node]bool{}
	for _, n := range g.Nodes {
		if n.Voter && n.HasCopy && r.isRefuge(ctx, g, n) {
			r.cfg.Health.Fled.Store(true)
			fit[n.Name] = r.canTakeOver(r.ask(ctx, n.Name)) && !r.cutOff(g, n.Name)
		}
	}
	err := r.handOver("", func(patience context.Context) error {
		return r.cfg.Leader.Retreat(ctx, patience, reason, func(node id.Node) bool { return fit[node] })
	})
	if errors.Is(err, leader.ErrUndrained) {
		r.undrained, r.undrainedAt = len(leader.DrainTimeouts), time.Now() // It has had the longest of them.
	}
	return err
}

// isRefuge asks the node itself too, since its trouble may have begun together with this one's.
func (r *Reconciler) isRefuge(ctx context.Context, g mover.Group, n mover.Node) bool {
	return g.IsRefuge(n) && !r.ask(ctx, n.Name).Health.Ails()
}

// planForNeighbour returns a move to another node at the primary's site, if one is fit and there is no plan yet.
func (r *Reconciler) planForNeighbour(ctx context.Context, g mover.Group, reason string) (plan mover.Plan, found bool) {
	if g.Plan != plan {
		return plan, false
	}
	// The planner makes a large copy only if the trouble lasts, and brings the primary back in either case.
	leftToPlanner := r.automatic() && !placement.CopiesQuickly(r.stateBytes())
	for _, n := range g.Nodes {
		if n.Site != r.cfg.Site || !n.Full && leftToPlanner || !r.isRefuge(ctx, g, n) {
			continue
		}
		g.Plan = (mover.Plan{Primary: n.Name, Reason: reason})
		if !n.Full {
			g.Plan.Add = n.Name
		}
		if mover.Next(g).Action != mover.Abandon && r.hasRoom(n, r.ask(ctx, n.Name)) {
			return g.Plan, true
		}
	}
	return plan, false
}
