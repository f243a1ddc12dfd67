// Package status finds out how a service stands, from any node, by asking its members.
//
// It needs neither a primary nor a quorum, and changes nothing. What it finds may
// be out of date at once, so no promise to a client rests on it. Its goroutines
// have ended when a call returns.
package status

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// Catalog is the node's mirror of the catalog.
type Catalog interface {
	Service(name string) (catalog.Service, bool)
}

// Reports is the reports of all the members of a service that could be reached.
type Reports struct {
	Record  catalog.Service
	Asked   []id.Node
	Reports map[id.Node]Report
	// Best is the node that knows most: the primary, if there is one.
	Best id.Node
}

// Collect starts from the catalog's hints, and follows the configurations that it is shown.
func Collect(ctx context.Context, peers *peer.Mesh, services Catalog, self id.Node, name string) (*Reports, error) {
	record, ok := services.Service(name)
	if !ok || record.State == catalog.Deleted {
		return nil, fmt.Errorf("%w: %s", catalog.ErrUnknownService, name)
	}
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	c := &Reports{Record: record, Reports: map[id.Node]Report{}}
	for next := append([]id.Node{self}, record.Members...); len(next) > 0; {
		slices.Sort(next)
		next = slices.Compact(next)
		c.Asked = append(c.Asked, next...)
		replies := peer.CallAll[Report](ctx, peers, next, Method, record.ID)
		next = nil
		for _, r := range replies {
			if r.Err == nil {
				c.add(r.Node, r.Value)
				next = slices.Concat(next, r.Value.Group.Nodes(), r.Value.LastVoters, r.Value.SetAsideAt)
			}
		}
		next = slices.DeleteFunc(next, func(n id.Node) bool { return slices.Contains(c.Asked, n) })
	}
	return c, nil
}

func (c *Reports) add(node id.Node, r Report) {
	c.Reports[node] = r
	if len(r.Group.Members) > 0 && (c.Best == "" || r.knowsMoreThan(c.Reports[c.Best])) {
		c.Best = node
	}
}

// Primary returns the primary's node, or why there is none.
func (c *Reports) Primary() (id.Node, error) {
	if c.Reports[c.Best].Role != RolePrimary {
		return "", fmt.Errorf("%s has no primary: %s", c.Record.ID.Name, c.WhyNoPrimary())
	}
	return c.Best, nil
}

// WhyNoPrimary explains that to an operator.
func (c *Reports) WhyNoPrimary() string {
	if c.Record.Contested() {
		return catalog.ErrContested.Error()
	}
	for _, node := range c.Asked {
		if r := c.Reports[node]; r.Group.Stuck {
			return r.Problem + "; if the missing members cannot come back, see `driftwell recover`"
		}
	}
	if c.Best == "" {
		return "no member that knows the group can be reached; if none can come back, see `driftwell recover`"
	}
	return cmp.Or(c.Reports[c.Best].Problem, "an election is under way")
}
