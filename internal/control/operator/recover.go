package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// Recovery is how a service that has lost more than f members can go on.
type Recovery struct {
	// Service is the incarnation that is stuck.
	Service id.Service `json:"service"`
	// From holds the best surviving copy, which is of incarnation Source and at
	// Version or later.
	From    id.Node    `json:"from"`
	Source  id.Service `json:"source"`
	Version id.Version `json:"version"`
	// Lost are the members that are unreachable, or came back without their data.
	Lost []id.Node `json:"lost"`
	// Warning says in a few sentences what may be lost.
	Warning string `json:"warning"`
}

// Remains is the best copy of a name that one node has.
type Remains struct {
	Source  id.Service
	Version id.Version
	// LogEnd is the last entry that the node could apply to it.
	LogEnd  id.Index
	LogTerm id.Term
}

// compare ranks logs as an election does. A deposed primary's may be the longest,
// and still lack what its successor committed.
func (r Remains) compare(other Remains) int {
	return cmp.Or(cmp.Compare(r.Source.Incarnation, other.Source.Incarnation),
		cmp.Compare(r.LogTerm, other.LogTerm), cmp.Compare(r.LogEnd, other.LogEnd), cmp.Compare(r.Version, other.Version))
}

// PlanRecovery says how the service could go on, and changes nothing. It refuses
// while the group might still go on by itself.
func (cl *Client) PlanRecovery(ctx context.Context, name string) (Recovery, error) {
	c, err := cl.collect(ctx, name)
	if err != nil {
		return Recovery{}, err
	}
	if primary, err := c.Primary(); err == nil {
		return Recovery{}, fmt.Errorf("%s needs no recovery: its primary is %s", name, primary)
	}
	if best := c.Reports[c.Best]; c.Best != "" && !best.Group.Stuck {
		return Recovery{}, fmt.Errorf("%s may yet recover by itself (%s); try again in a few seconds", name, c.WhyNoPrimary())
	}
	nodes := catalog.Names(cl.Catalog.Nodes())
	found := slices.DeleteFunc(peer.CallAll[Remains](ctx, cl.Peers, nodes, MethodSurvey, c.Record.ID), func(r peer.Result[Remains]) bool { return r.Err != nil })
	if len(found) == 0 {
		return Recovery{}, fmt.Errorf("no reachable node holds a sound copy of %s; bring one back, or delete the service and deploy it again", name)
	}
	best := slices.MaxFunc(found, func(a, b peer.Result[Remains]) int { return a.Value.compare(b.Value) })
	plan := Recovery{Service: c.Record.ID, From: best.Node, Source: best.Value.Source, Version: best.Value.Version, Lost: lostMembers(c)}
	plan.Warning = warn(c, plan, best.Value)
	return plan, nil
}

// Recover carries out a plan, which accepts its possible loss. The service goes
// on as a new incarnation, which nothing left of the old one can join.
func (cl *Client) Recover(ctx context.Context, name string, plan Recovery) error {
	now, err := cl.PlanRecovery(ctx, name)
	if err != nil {
		return err
	}
	if now.Service != plan.Service || now.From != plan.From || now.Source != plan.Source {
		return fmt.Errorf("the state of %s has changed; run `driftwell recover` again", name)
	}
	_, err = peer.CallJSON[struct{}](ctx, cl.Peers, plan.From, MethodRecover, plan)
	return err
}

func lostMembers(c *status.Reports) []id.Node {
	lost := append(c.Reports[c.Best].Group.Nodes(), c.Record.Members...)
	slices.Sort(lost)
	return slices.DeleteFunc(slices.Compact(lost), func(node id.Node) bool {
		group := c.Reports[node].Group
		return group.HasCopy || group.Kind == driver.Witness && group.Last > 0
	})
}

func warn(c *status.Reports, plan Recovery, best Remains) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s would go on from the copy at %s: version %d, and whatever follows it in that node's log. ", plan.Service.Name, plan.From, plan.Version)
	fmt.Fprintf(&text, "Any write that did not reach %s is lost for good, even if it was acknowledged, and a retry of it would run again. ", plan.From)
	for _, node := range c.Asked {
		switch log := c.Reports[node].Group; {
		case plan.Source != plan.Service:
		case log.LastTerm > best.LogTerm:
			fmt.Fprintf(&text, "%s has log entries from a later primary, which would be lost. ", node)
		case log.LastTerm == best.LogTerm && log.Last > best.LogEnd:
			fmt.Fprintf(&text, "%s has %d later log entries, which would be lost. ", node, log.Last-best.LogEnd)
		}
	}
	fmt.Fprintf(&text, "Members that come back (%v) will be erased. Make sure that they are really gone, and not only cut off.", plan.Lost)
	return text.String()
}
