package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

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
	Ticket Ticket `json:",omitzero"`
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
	ticket, _ := TicketOf(ctx)
	reply, err := askPrimary[PlanReply](ctx, cl, name, MethodPlan, func(s id.Service) any { return PlanRequest{s, request, ticket} })
	if err != nil {
		return err
	}
	if reply.Refusal != "" {
		return errors.New(reply.Refusal)
	}
	record, _ := cl.Catalog.Service(name)
	for stall := NewStall(PatienceFor(record.Spec)); ; {
		c, err := cl.collect(ctx, name)
		if err != nil {
			return err
		}
		status, best := c.Status(), c.Reports[c.Best]
		ended := status.Plan != reply.Plan || reply.Plan == mover.Plan{}
		if ended && best.Serving {
			return carriedOut(request, reply.Plan, status)
		}
		if ended && best.FailedStarts >= maxFailedStarts {
			return errors.Join(carriedOut(request, reply.Plan, status), fmt.Errorf("the primary is at %s, but the app does not start there: %s; "+
				"`driftwell logs %s` shows what it printed. It is tried again and again, and a deploy can replace it", status.Primary.Node, status.Problem, name))
		}
		staysPut := reply.Plan.Primary != "" && status.Primary.Node != "" && status.Primary.Node != reply.Plan.Primary
		if ended && staysPut { // as it does for an app that is still starting
			return fmt.Errorf("%w (%s)", carriedOut(request, reply.Plan, status), status.Problem)
		}
		stall.Heed(c)
		now := planProgress(reply.Plan, status, c)
		progress(now)
		if !stall.Advances(now) && stall.Over() {
			return fmt.Errorf("there has been no progress for %v (%s); the group goes on trying, and `driftwell status %s` and `driftwell events %[3]s` show how it stands",
				stall.Patience, cmp.Or(status.Problem, now.Phase), name)
		}
		if !notify.Sleep(ctx, ProgressPoll) {
			return context.Cause(ctx)
		}
	}
}

// maxFailedStarts in a row show that an app will not start. A damaged image has been repaired before that.
const maxFailedStarts = 5

// CopyProgress says how far a member has come with its copy, or with the image, which it fetches first.
func CopyProgress(m status.MemberStatus, reports *status.Reports) Progress {
	if bytes := reports.Reports[m.Node].ImageBytes; bytes > 0 && m.CopiedBytes == 0 {
		return Progress{Phase: "fetching the image", Node: m.Node, Done: bytes}
	}
	return Progress{Phase: "copying", Node: m.Node, Done: m.CopiedBytes, Total: m.TotalBytes}
}

func planProgress(plan mover.Plan, service status.Service, reports *status.Reports) Progress {
	if m := service.Member(plan.Add); m.Role == status.RoleCopying {
		return CopyProgress(m, reports)
	}
	if role := service.Member(plan.Primary).Role; role == status.RoleBackup || role == status.RolePrimary {
		return Progress{Phase: "handing over", Node: plan.Primary}
	}
	return Progress{Phase: "changing the group"}
}

func carriedOut(request mover.Request, plan mover.Plan, service status.Service) error {
	holds := func(node id.Node) bool {
		return service.Member(node).Role == status.RoleBackup || service.Primary.Node == node
	}
	if plan.Add != "" && !holds(plan.Add) || plan.Drop != "" && holds(plan.Drop) ||
		plan.Primary != "" && service.Primary.Node != plan.Primary || plan == (mover.Plan{}) && !isAsAsked(request, service) {
		return fmt.Errorf("the change was abandoned or replaced by another; `driftwell events %s` says why", service.Name)
	}
	return nil
}

// isAsAsked is for a request that needed no plan when it was made. The group may have changed while its app started.
func isAsAsked(request mover.Request, service status.Service) bool {
	if request.Verb == mover.MovePrimary {
		return request.Means(service.Primary.Node, service.Primary.Site)
	}
	held := slices.ContainsFunc(service.Members, func(m status.MemberStatus) bool {
		return request.Means(m.Node, m.Site) && (m.Role == status.RoleBackup || m.Role == status.RolePrimary)
	})
	return held == (request.Verb == mover.AddCopyAt)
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
	Ticket  Ticket `json:",omitzero"`
}

// Placement gives a service's planner an order, unless that is zero, and returns
// what it then sees. It works on any node.
func (cl *Client) Placement(ctx context.Context, name string, order placement.Order) (seen Placement, err error) {
	if record, _ := cl.Catalog.Service(name); order != (placement.Order{}) && record.Spec.Placement != spec.PlacementAuto {
		return seen, fmt.Errorf("the spec of %s says `placement: %s`, so there is no planner to take the order", name, spec.PlacementManual)
	}
	ticket, _ := TicketOf(ctx)
	return askPrimary[Placement](ctx, cl, name, MethodPlacement, func(s id.Service) any { return PlacementRequest{s, order, ticket} })
}
