package operator

import (
	"context"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
)

// The primary that was asked found nothing to do. By the time that one serves, it is at a, with a backup at b.
func TestARequestThatNeededNoPlanIsJudgedByTheOutcome(t *testing.T) {
	t.Parallel()
	c := peertest.New(t, "a", "b")
	members := []driver.MemberStatus{
		{Member: group.Member{Node: "a", Site: "a", Kind: driver.Full}}, {Member: group.Member{Node: "b", Site: "b", Kind: driver.Full}},
	}
	peer.HandleJSON(c.Mesh("a"), MethodPlan, func(context.Context, id.Node, PlanRequest) (PlanReply, error) { return PlanReply{}, nil })
	for node, role := range map[id.Node]status.Role{"a": status.RolePrimary, "b": status.RoleBackup} {
		peer.HandleJSON(c.Mesh(node), status.Method, func(context.Context, id.Node, id.Service) (r status.Report, _ error) {
			r.Running, r.Role, r.Serving, r.Group.Members, r.Group.HasCopy = true, role, role == status.RolePrimary, members, true
			return r, nil
		})
	}
	cl := &Client{Self: "b", Peers: c.Mesh("b"), Catalog: oneService{catalog.Service{State: catalog.Ready, Members: []id.Node{"a", "b"}}}}
	for request, granted := range map[mover.Request]bool{
		{Verb: mover.MovePrimary, Site: "a"}: true, {Verb: mover.MovePrimary, Site: "b"}: false,
		{Verb: mover.AddCopyAt, Site: "a"}: true, {Verb: mover.AddCopyAt, Site: "b"}: true, {Verb: mover.AddCopyAt, Site: "c"}: false,
		{Verb: mover.DropCopyAt, Site: "c"}: true, {Verb: mover.DropCopyAt, Site: "b"}: false,
	} {
		if err := cl.Change(t.Context(), "shop", request, func(Progress) {}); (err == nil) != granted {
			t.Errorf("%+v: got %v", request, err)
		}
	}
}
