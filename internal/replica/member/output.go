package member

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/applog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/logkeeper"
)

// MethodPrinted gives a voter a [Printed].
const MethodPrinted = "replica.printed"

// Printed is some lines from another member's containers.
type Printed struct {
	Service id.Service
	Batch   applog.Batch
}

// Output is a member's copy of what its service's containers have printed.
type Output struct {
	*logkeeper.Keeper
	m *Member
	// Only tick uses these. caughtUpIn is the last term in which the member fetched what it lacked.
	hasJoined  bool
	caughtUpIn id.Term
}

func (m *Member) newOutput() *Output {
	n, o := m.node, &Output{m: m}
	o.Keeper = logkeeper.New(logkeeper.Config{
		Node: n.Self, Disk: n.Disk, Dir: m.files.Dir, Logger: m.logger,
		OfInstance: id.IsInstance(m.ID.Name),
		HasRoom:    func() bool { return m.hasRoomForFiles(0) },
		Send: func(ctx context.Context, batch applog.Batch) {
			voters := m.others(m.view.Load().standing.voters.All)
			peer.CallAll[struct{}](ctx, n.Peers, voters, MethodPrinted, Printed{m.ID, batch})
		},
		Fetch: func(ctx context.Context, seen applog.Seen, since time.Time) []applog.Batch {
			request := operator.OutputRequest{Service: m.ID, Seen: seen, Since: since}
			return operator.GatherOutput(ctx, n.Peers, m.others(m.view.Load().standing.nodes), request)
		},
	})
	m.Sandbox.Output.OnLine = o.Hear
	return o
}

// others returns those of nodes that are up, but for this one.
func (m *Member) others(nodes []id.Node) []id.Node {
	n := m.node
	leftOut := func(node id.Node) bool { return node == n.Self || !n.Peers.Alive(node) }
	return slices.DeleteFunc(slices.Clone(nodes), leftOut)
}

// tick has a new member fetch the log, and an old one fetch what it may have missed while it was away.
// The latter waits until the service is used, so a node that starts does not read the logs of all its members.
func (o *Output) tick(v *view) {
	if o.hasJoined && !v.awake || v.standing.leader.Node == "" {
		return
	}
	o.hasJoined = true
	if v.awake {
		term := v.run.driver.Status().Term
		if term == o.caughtUpIn {
			return
		}
		o.caughtUpIn = term
	}
	go func() {
		defer o.m.node.outputFetches.Enter(o.m.ctx, o.m.busyness.Load)()
		if v.awake || o.IsNew() {
			o.CatchUp(o.m.ctx)
		}
	}()
}

// Answer answers [operator.MethodOutput].
func (o *Output) Answer(r operator.OutputRequest) []applog.Batch {
	if r.Seen == nil {
		r.Seen = applog.Seen{}
	}
	return o.Unseen(r.Seen, r.Since, o.m.Sandbox.Output.Lines())
}
