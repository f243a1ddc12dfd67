package mover

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// Verb is what an operator wants of a site.
type Verb string

// The verbs.
const (
	MovePrimary Verb = "move"
	AddCopyAt   Verb = "add-copy"
	DropCopyAt  Verb = "drop-copy"
)

// Request is an operator's wish.
type Request struct {
	Verb Verb    `json:"verb"`
	Site id.Site `json:"site"`
	// Node, if it is set, is the one at that site which is meant.
	Node id.Node `json:"node,omitempty"`
	// Force moves the primary without waiting for commands or scheduled jobs.
	Force bool `json:"force,omitempty"`
}

// Means reports whether the request is about that node.
func (r Request) Means(node id.Node, site id.Site) bool {
	return site == r.Site && (r.Node == "" || node == r.Node)
}

func (r Request) means(n Node) bool { return r.Means(n.Name, n.Site) }

func (r Request) place() string { return cmp.Or(string(r.Node), string(r.Site)) }

// Resolve returns the plan that grants a request, or the reason why none can.
// It is the zero Plan if the group is already as asked.
func (g Group) Resolve(r Request) (Plan, error) {
	holder, held := g.first(func(n Node) bool { return r.means(n) && n.Name == g.Primary })
	for _, votes := range []bool{true, false} {
		if !held {
			holder, held = g.first(func(n Node) bool { return r.means(n) && n.Full && n.Voter == votes && n.mayBeAskedFor() })
		}
	}
	var plan Plan
	switch {
	case r.Verb == DropCopyAt:
		return g.resolveDrop(r)
	case r.Verb != MovePrimary && r.Verb != AddCopyAt:
		return plan, fmt.Errorf("unknown request %q", r.Verb)
	case holder.Name == g.Primary:
		return plan, nil
	case !held:
		var err error
		if holder, err = g.placeCopy(r); err != nil {
			return plan, err
		}
	}
	if !holder.HasCopy {
		plan.Add = holder.Name
	}
	if r.Verb == MovePrimary {
		plan.Primary, plan.Forced = holder.Name, r.Force
	}
	return plan, nil
}

func (n Node) mayBeAskedFor() bool {
	return !n.Draining && (n.Down == 0 || n.Joining && n.Down < ReplaceLearnerAfter)
}

// placeCopy picks the node for a new copy, and prefers a witness, which has the log already.
func (g Group) placeCopy(r Request) (Node, error) {
	there, site := r.means, r.place()
	up := func(n Node) bool { return there(n) && n.mayBeAskedFor() }
	fits := func(n Node) bool { return up(n) && !n.NoRoom }
	switch {
	case g.count(there) == 0:
		return Node{}, fmt.Errorf("there is no node at site %q; `driftwell nodes` lists the sites", site)
	case g.count(up) == 0:
		return Node{}, fmt.Errorf("every node at %s is unreachable, unfit or being drained", site)
	case g.count(fits) == 0:
		return Node{}, fmt.Errorf("no node at %s has enough free disk for a copy", site)
	case !g.roomForCopy():
		return Node{}, fmt.Errorf("the service has all the full copies that its spec allows (copies: %d); remove one first", g.MaxCopies)
	}
	return slices.MinFunc(slices.DeleteFunc(slices.Clone(g.Nodes), not(fits)), g.choose), nil
}

func (g Group) resolveDrop(r Request) (Plan, error) {
	n, held := g.first(func(n Node) bool { return r.means(n) && n.Full })
	others := len(g.sites(func(o Node) bool { return o.Name != n.Name && o.readyCopy() }))
	switch {
	case !held:
		return Plan{}, nil
	case n.Name == g.Primary:
		return Plan{}, fmt.Errorf("the primary is at %s; move it first", r.place())
	case n.HasCopy && others <= g.F:
		return Plan{}, fmt.Errorf("that would leave working full copies at %d sites, and f: %d needs %d; add one first", others, g.F, g.F+1)
	}
	return Plan{Drop: n.Name}, nil
}
