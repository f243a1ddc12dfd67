package reconcile

// A crowded node asks for a move, and the leader has the last word, since it alone knows the orders and the group.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/balancer"
	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

// permitRetry is how soon a node may ask again for a move that got no permit.
const permitRetry = 5 * time.Second

func (r *Reconciler) demand() capacity.Demand {
	return r.cfg.Balancer.Demand(r.cfg.Service.Name, r.stateBytes())
}

// backupToll is [mover.Group.Crowding]. Most surveys never call it.
func (r *Reconciler) backupToll() func(id.Node) time.Duration {
	var accounts capacity.View
	var demand capacity.Demand
	return func(node id.Node) time.Duration {
		if accounts == nil {
			accounts, demand = r.cfg.Balancer.View(), r.demand()
		}
		return accounts.BackupToll(demand, r.cfg.Site, node)
	}
}

// noteCopy is told of each copy that has begun. It waits for nothing.
func (r *Reconciler) noteCopy(at id.Node, isPlanned bool) {
	if !isPlanned {
		r.cfg.Balancer.ExpectBackup(r.demand(), at)
	}
	if r.automatic() && !r.cfg.Sandbox.Creating() {
		r.planning.Memory.CopyBegan = time.Now()
		_ = r.saveMemory() // At worst the service is copied again too soon.
	}
}

// Shed commits the plan that takes a node's work off it, or says why not.
// What may be slow is done between two looks, so that it holds up no repair.
func (r *Reconciler) Shed(ctx context.Context, request balancer.Request) (reply balancer.Reply, err error) {
	var plan mover.Plan
	var target mover.Node
	look := func(context.Context) error { plan, target, reply = r.planToShed(request); return nil }
	if err := r.sendTo(ctx, r.looks, look); err != nil || reply.Refusal != "" {
		return reply, err
	}
	report, err := status.Ask(ctx, r.cfg.Peers, target.Name, r.cfg.Service)
	if err != nil || !r.hasRoom(target, report) {
		return refuseFor(balancer.RetryAfter, "the target has no room"), nil
	}
	if plan.Add != "" {
		permit := placement.Permit{
			Node: target.Name, To: target.Site, Bytes: diskspace.ForCopy(r.stateBytes()), FreeBytes: report.RoomBytes,
		}
		if err := r.permits.obtain(ctx, permit); err != nil {
			return balancer.Reply{Refusal: err.Error(), CopiesIn: permitRetry}, nil
		}
	}
	err = r.betweenSteps(ctx, func(ctx context.Context) error {
		var again mover.Plan
		if again, _, reply = r.planToShed(request); again != plan {
			reply = cmp.Or(reply, refuseFor(balancer.RetryAfter, "the group has changed"))
			return nil
		}
		r.planning.Memory.LastShed = time.Now()
		if err := r.saveMemory(); err != nil {
			return err
		}
		what := "copy"
		if request.Leads {
			what = "primary"
		}
		r.cfg.Record("shed", fmt.Sprintf("will move the %s to %s: %s", what, target.Name, plan.Reason))
		reply.RestsFor = capacity.Rest
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		return r.commitPlan(ctx, plan)
	})
	return reply, err
}

func refuseFor(rest time.Duration, why string) balancer.Reply {
	return balancer.Reply{Refusal: why, RestsFor: rest}
}

// planToShed asks nobody. The plan is zero if there is a refusal.
func (r *Reconciler) planToShed(request balancer.Request) (_ mover.Plan, target mover.Node, _ balancer.Reply) {
	g, memory := r.survey(), &r.planning.Memory
	find := func(name id.Node) (n mover.Node) {
		if i := slices.IndexFunc(g.Nodes, func(n mover.Node) bool { return n.Name == name }); i >= 0 {
			n = g.Nodes[i]
		}
		return n
	}
	off, target := find(request.Off), find(request.Target)
	restsFor, copiesIn := memory.Rests(time.Now(), capacity.Rest)
	plan, refusal := g.Relieve(off, target, request.Reason)
	var reply balancer.Reply
	switch obstacle := cmp.Or(r.obstacle(g), refusal); {
	case !r.automatic() || memory.Orders.Paused:
		reply = refuseFor(time.Minute, "its placement is not automatic")
	case memory.Orders.Holds(off.Site) && target.Site != off.Site:
		reply = refuseFor(time.Minute, "an operator keeps it at that site")
	case restsFor > 0 || copiesIn > 0 && plan.Add != "":
		reply = balancer.Reply{Refusal: "it has lately been moved or copied", RestsFor: restsFor, CopiesIn: copiesIn}
	case obstacle != "":
		reply = refuseFor(balancer.RetryAfter, obstacle)
	case request.Leads != (off.Name == g.Primary) || r.cfg.Sandbox.Creating() || r.cfg.Store.Retired():
		reply = refuseFor(balancer.RetryAfter, "the group has changed")
	case request.Leads && (r.cutOff(g, target.Name) || !r.restart().MayShed(request.Pressed)):
		reply = refuseFor(time.Minute, "the move would lose more than it gains")
	default:
		return plan, target, reply
	}
	return mover.Plan{}, target, reply
}
