package operator

import (
	"context"
	"errors"
	"fmt"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/spec"
)

// PlanRequest asks a primary for a change to its group.
type PlanRequest struct {
	Service id.Service
	mover.Request
}

// PlanReply is the plan that the primary committed, or why there is none.
type PlanReply struct {
	Plan mover.Plan
	// Refusal is why no plan can grant the request. Asking again would not help.
	Refusal string
}

// Change records a request in the service's log, and waits until it is carried
// out. The group goes on with it even if the caller or this node does not.
func (cl *Client) Change(ctx context.Context, name string, request mover.Request, progress func(Progress)) error {
	reply, err := askPrimary[PlanReply](ctx, cl, name, MethodPlan, func(s id.Service) any { return PlanRequest{s, request} })
	if err != nil {
		return err
	}
	if reply.Refusal != "" {
		return errors.New(reply.Refusal)
	}
	for {
		c, err := cl.collect(ctx, name)
		if err != nil {
			return err
		}
		status := c.Status()
		if best := c.Reports[c.Best]; best.Serving && (status.Plan != reply.Plan || reply.Plan == mover.Plan{}) {
			return carriedOut(reply.Plan, status)
		}
		progress(planProgress(reply.Plan, status))
		if !notify.Sleep(ctx, ProgressPoll) {
			return context.Cause(ctx)
		}
	}
}

func planProgress(plan mover.Plan, service status.Service) Progress {
	if m := service.Member(plan.Add); m.Role == status.RoleCopying {
		return Progress{Phase: "copying", Node: m.Node, Done: m.CopiedBytes, Total: m.TotalBytes}
	}
	if role := service.Member(plan.Primary).Role; role == status.RoleBackup || role == status.RolePrimary {
		return Progress{Phase: "handing over", Node: plan.Primary}
	}
	return Progress{Phase: "changing the group"}
}

func carriedOut(plan mover.Plan, service status.Service) error {
	holds := func(node id.Node) bool {
		return service.Member(node).Role == status.RoleBackup || service.Primary.Node == node
	}
	if plan.Add != "" && !holds(plan.Add) || plan.Drop != "" && holds(plan.Drop) ||
		plan.Primary != "" && service.Primary.Node != plan.Primary {
		return fmt.Errorf("the change was abandoned or replaced by another; `driftwell events %s` says why", service.Name)
	}
	return nil
}

// Placement is what a service's planner sees, and what it would do now.
type Placement struct {
	Name string `json:"name"`
	// Automatic is what the spec says. Without it there is no outlook.
	Automatic bool             `json:"automatic"`
	Primary   status.Place     `json:"primary"`
	Copies    []status.Place   `json:"copies"`
	Orders    placement.Orders `json:"orders"`
	placement.Outlook
}

// PlacementRequest asks what a primary's planner sees, after an order unless that is zero.
type PlacementRequest struct {
	Service id.Service
	Order   placement.Order
}

// Placement gives a service's planner an order, unless that is zero, and returns
// what it then sees. It works on any node.
func (cl *Client) Placement(ctx context.Context, name string, order placement.Order) (seen Placement, err error) {
	if record, _ := cl.Catalog.Service(name); order != (placement.Order{}) && record.Spec.Placement != spec.PlacementAuto {
		return seen, fmt.Errorf("the spec of %s says `placement: %s`, so there is no planner to take the order", name, spec.PlacementManual)
	}
	return askPrimary[Placement](ctx, cl, name, MethodPlacement, func(s id.Service) any { return PlacementRequest{s, order} })
}
