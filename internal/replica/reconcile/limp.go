package reconcile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/leader"
)

// Limp holds why this node limps, if it does (see package limp). The zero Limp says that it does not.
// It is safe for concurrent use.
type Limp struct {
	why     atomic.Pointer[string]
	changed notify.Signal
}

// Set takes the reason, or none once the node has recovered.
func (l *Limp) Set(why string) {
	l.why.Store(&why)
	l.changed.Broadcast()
}

// Why is empty unless the node limps.
func (l *Limp) Why() string { return *cmp.Or(l.why.Load(), new(string)) }

// keepWatchingLimp hands over as soon as the node limps. The mover replaces every member of such a node,
// as unfit. But it would first arrange voters and warm a cache, and clients suffer meanwhile.
func (r *Reconciler) keepWatchingLimp() {
	limps := func() bool { return r.cfg.Limp.Why() != "" }
	for r.cfg.Limp.changed.Until(r.ctx, limps) == nil {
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
	g, why := r.survey(), r.cfg.Limp.Why()
	if mayLeave := g.DataAtRisk == "" && !g.Undrainable; !mayLeave || why == "" || !r.cfg.Awake() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	reason := fmt.Errorf("%s is unfit, because %s", g.Primary, why)
	// The site was right for the primary, so it goes to a neighbour. Another copy leads while that one gets the state.
	if plan, found := r.planForNeighbour(ctx, g, reason.Error()); found {
		if err := r.commitPlan(ctx, plan); err != nil || plan.Add == "" {
			return err
		}
	}
	fit := map[id.Node]bool{}
	for _, n := range g.Nodes {
		isBackup := n.Name != g.Primary && n.Voter && n.HasCopy
		if stays := n.Down == 0 && !n.Draining && n.Name != g.Plan.Drop; isBackup && stays {
			fit[n.Name] = canTakeOver(r.ask(ctx, n.Name)) && !r.cutOff(g, n.Name)
		}
	}
	err := r.handOver("", func(patience context.Context) error {
		return r.cfg.Leader.StepDown(ctx, patience, reason, func(node id.Node) bool { return fit[node] })
	})
	if errors.Is(err, leader.ErrUndrained) {
		r.undrained, r.undrainedAt = len(leader.DrainTimeouts), time.Now() // It has had the longest of them.
	}
	return err
}

// planForNeighbour returns a move to another node at the primary's site, if one is fit and there is no plan yet.
func (r *Reconciler) planForNeighbour(ctx context.Context, g mover.Group, reason string) (plan mover.Plan, found bool) {
	if g.Plan != plan {
		return plan, false
	}
	for _, n := range g.Nodes {
		if n.Site != r.cfg.Site || n.Name == g.Primary || n.Down > 0 {
			continue
		}
		if g.Plan = (mover.Plan{Primary: n.Name, Reason: reason}); !n.Full {
			g.Plan.Add = n.Name
		}
		if mover.Next(g).Action != mover.Abandon && r.hasRoom(n, r.ask(ctx, n.Name)) {
			return g.Plan, true
		}
	}
	return plan, false
}
