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
	"strings"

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
			if r.Value.Group.Forked { // the other history's members could be anywhere
				for _, p := range peers.Stats() {
					next = append(next, p.Node)
				}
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
	if why := c.PrimaryOutOfReach(); why != "" {
		return "", fmt.Errorf("%s: %s", c.Record.ID.Name, why)
	}
	if c.Reports[c.Best].Role != RolePrimary {
		return "", fmt.Errorf("%s has no primary: %s", c.Record.ID.Name, c.WhyNoPrimary())
	}
	return c.Best, nil
}

// PrimaryOutOfReach is empty, unless no primary has answered and a member is in touch with a leader that has not.
func (c *Reports) PrimaryOutOfReach() string {
	best := c.Reports[c.Best]
	if best.Role == RolePrimary || c.Record.Contested() || c.Forked() {
		return ""
	}
	for _, node := range c.Asked {
		group := c.Reports[node].Group
		if _, answered := c.Reports[group.Leader]; group.Leader != "" && !answered && group.Term >= best.Group.Term {
			return fmt.Sprintf("its primary, %s, does not answer the node that was asked, though %s is in touch with it; ask through another node", group.Leader, node)
		}
	}
	return ""
}

// WentBack explains the wait of a group that runs an earlier release than the catalog has recorded.
// If it went on, its next release would have a lost one's number, by which gateways and readers know a spec (I12).
func WentBack(name string, current, recorded id.Release) string {
	return fmt.Sprintf("the service has gone back from release %d to release %d, as it does if its members are restored from old snapshots; "+
		"accept that loss with `driftwell recover %s`", recorded, current, name)
}

// Forked reports whether a member has found that the service has two histories.
func (c *Reports) Forked() bool {
	return slices.ContainsFunc(c.Asked, func(node id.Node) bool { return c.Reports[node].Group.Forked })
}

func (c *Reports) describeFork() string {
	var copies []string
	for _, node := range slices.Sorted(slices.Values(c.Asked)) {
		if r := c.Reports[node]; r.Group.HasCopy && r.Group.Configuration != nil {
			copies = append(copies, fmt.Sprintf("%s has version %d of the group at %v", node, r.Version, r.Group.Configuration.VoterNodes()))
		}
	}
	return fmt.Sprintf("the service has two histories, as it can after machines have been restored, and both have stopped (%s); choose one with `driftwell recover %s --from NODE`",
		cmp.Or(strings.Join(copies, "; "), "no copy can be reached"), c.Record.ID.Name)
}

// WhyNoPrimary explains that to an operator.
func (c *Reports) WhyNoPrimary() string {
	if c.Record.Contested() {
		return catalog.ErrContested.Error()
	}
	if c.Forked() {
		return c.describeFork()
	}
	if why := c.PrimaryOutOfReach(); why != "" {
		return why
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
