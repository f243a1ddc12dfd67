package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/entry"
)

const (
	// primaryWait is how long an operator's command waits out an election.
	primaryWait = 10 * time.Second
	// progressPoll is how often a long command looks at what it is waiting for.
	progressPoll = 100 * time.Millisecond
)

// Progress says how far a long command has come.
type Progress struct {
	Phase string  `json:"phase"`
	Node  id.Node `json:"node,omitempty"`
	// Done and Total count bytes, and Total is zero where it is not known.
	Done  int64 `json:"done,omitempty"`
	Total int64 `json:"total,omitempty"`
}

// atPrimary calls f with a service's primary, and again until it succeeds or the
// wait is over. f must be safe to repeat.
func (h *Host) atPrimary(ctx context.Context, name string, f func(c *census, primary id.Node) error) (*census, error) {
	for deadline := time.Now().Add(primaryWait); ; {
		c, err := h.takeCensus(ctx, name)
		if err != nil {
			return nil, err
		}
		primary, err := c.primary()
		if err == nil {
			err = f(c, primary)
		}
		if err == nil || time.Now().After(deadline) || !sleep(ctx, progressPoll) {
			return c, err
		}
	}
}

// Export writes a service's state as a tar archive. It is one committed version,
// with every write that was acknowledged before the call.
func (h *Host) Export(ctx context.Context, name string, tar io.Writer) error {
	var stream io.ReadCloser
	_, err := h.atPrimary(ctx, name, func(c *census, primary id.Node) (err error) {
		stream, err = h.openStream(ctx, primary, methodExport, c.record.ID.String())
		return err
	})
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	_, err = io.Copy(tar, stream)
	return err
}

// Retire commits a service's tombstone, after which its group answers nothing.
func (h *Host) Retire(ctx context.Context, name string) error {
	_, err := h.atPrimary(ctx, name, func(c *census, primary id.Node) error {
		_, err := peer.CallJSON[struct{}](ctx, h.Peers, primary, methodRetire, c.record.ID)
		return err
	})
	return err
}

func (h *Host) commitTombstone(ctx context.Context, service id.Service) (struct{}, error) {
	t, err := h.tenure(service)
	if err == nil {
		err = t.Propose(entry.Entry{Kind: entry.Tombstone}.Encode())
	}
	if err == nil {
		err = t.await(ctx, t.machine.retired.Load)
	}
	return struct{}{}, err
}

type planRequest struct {
	Service id.Service
	mover.Request
}

type planReply struct {
	Plan mover.Plan
	// Refusal is why no plan can grant the request. Asking again would not help.
	Refusal string
}

func (h *Host) commitRequest(ctx context.Context, r planRequest) (planReply, error) {
	t, err := h.tenure(r.Service)
	if err != nil {
		return planReply{}, err
	}
	return t.steward.request(ctx, r.Request)
}

// Move makes a node at that site the primary, after copying the state there if need be.
func (h *Host) Move(ctx context.Context, name string, to id.Site, progress func(Progress)) error {
	return h.Change(ctx, name, mover.Request{Verb: mover.MovePrimary, Site: to}, progress)
}

// Change records a request in the service's log, and waits until it is carried
// out. The group goes on with it even if the caller or this node does not.
func (h *Host) Change(ctx context.Context, name string, request mover.Request, progress func(Progress)) error {
	var reply planReply
	_, err := h.atPrimary(ctx, name, func(c *census, primary id.Node) (err error) {
		reply, err = peer.CallJSON[planReply](ctx, h.Peers, primary, methodPlan, planRequest{c.record.ID, request})
		return err
	})
	if err != nil {
		return err
	}
	if reply.Refusal != "" {
		return errors.New(reply.Refusal)
	}
	for {
		c, err := h.takeCensus(ctx, name)
		if err != nil {
			return err
		}
		status := c.status()
		if best := c.reports[c.best]; best.Serving && (status.Plan != reply.Plan || reply.Plan == mover.Plan{}) {
			return carriedOut(reply.Plan, status)
		}
		progress(planProgress(reply.Plan, status))
		if !sleep(ctx, progressPoll) {
			return context.Cause(ctx)
		}
	}
}

func planProgress(plan mover.Plan, status Status) Progress {
	if m := status.member(plan.Add); m.Role == RoleCopying {
		return Progress{Phase: "copying", Node: m.Node, Done: m.CopiedBytes, Total: m.TotalBytes}
	}
	if role := status.member(plan.Primary).Role; role == RoleBackup || role == RolePrimary {
		return Progress{Phase: "handing over", Node: plan.Primary}
	}
	return Progress{Phase: "changing the group"}
}

func carriedOut(plan mover.Plan, status Status) error {
	holds := func(node id.Node) bool { return status.member(node).Role == RoleBackup || status.Primary.Node == node }
	if plan.Add != "" && !holds(plan.Add) || plan.Drop != "" && holds(plan.Drop) ||
		plan.Primary != "" && status.Primary.Node != plan.Primary {
		return fmt.Errorf("the change was abandoned or replaced by another; `driftwell events %s` says why", status.Name)
	}
	return nil
}

func (s Status) member(node id.Node) MemberStatus {
	if i := slices.IndexFunc(s.Members, func(m MemberStatus) bool { return m.Node == node }); i >= 0 {
		return s.Members[i]
	}
	return MemberStatus{}
}
