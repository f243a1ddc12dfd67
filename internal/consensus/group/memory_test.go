package group

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// newTrio always makes the same group, so a second one is a snapshot of the first, memory and all.
func newTrio(t *testing.T) *cluster {
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c"}, nil, []id.Node{"d", "e", "f"})
	return c
}

// restoreMemory puts nodes back as newTrio left them. A node that is told so crashes, and starts again.
func (c *cluster) restoreMemory(names []id.Node, told bool) {
	snapshot := newTrio(c.t)
	c.crash(names)
	for i, n := range c.nodes {
		if slices.Contains(names, n.name) {
			c.nodes[i] = snapshot.node(n.name)
			c.nodes[i].cluster = c
		}
	}
	if c.announce(names); told {
		c.crash(names)
		c.start(names, "")
	}
}

// split keeps the nodes and the rest from each other, and returns which messages pass.
func (c *cluster) split(names []id.Node) func(envelope) bool {
	for _, n := range c.nodes {
		for _, other := range c.nodes {
			if slices.Contains(names, n.name) != slices.Contains(names, other.name) {
				n.believe([]id.Node{other.name}, false)
			}
		}
	}
	return func(e envelope) bool { return slices.Contains(names, e.from) == slices.Contains(names, e.To) }
}

// commitAt returns the entry's position.
func (c *cluster) commitAt(n *node, passes func(envelope) bool) Position {
	n.step(func(g *Group) { testkit.Check(c.t, g.Propose(c.now, g.term, []byte("acknowledged"))) })
	c.runWithCatalog(time.Second, n.group.configuration, passes)
	if s := n.group.Status(); s.Commit != s.Last {
		c.t.Fatal(n.describe())
	}
	return n.group.last()
}

func (c *cluster) expectNoLeaderWithout(written Position) {
	for _, n := range c.nodes {
		if g := n.group; g.lead != nil && g.established() && g.Status().Commit > 0 && !g.holds(written) {
			c.t.Errorf("a leader lacks the committed entry %s: %s", at(written), n.describe())
		}
	}
}

// Only a and b have an entry. Then b forgets it, while a is cut off.
func restoreOneMemory(t *testing.T, told bool) {
	c := newTrio(t)
	recorded := c.node("a").group.configuration
	written := c.commitAt(c.node("a"), func(e envelope) bool { return e.To != "c" })
	c.restoreMemory([]id.Node{"b"}, told)
	c.runWithCatalog(10*time.Second, recorded, c.split([]id.Node{"a"}))
	c.expectNoLeaderWithout(written)
}

// moveAway takes a trio from a, b and c to d, e and f, and returns its leader.
func (c *cluster) moveAway() *node {
	leader := c.node(c.node("a").group.leader.node)
	voters := append(slices.DeleteFunc([]id.Node{"a", "b", "c"}, func(name id.Node) bool { return name == leader.name }), leader.name)
	for i, name := range []id.Node{"d", "e", "f"} {
		old := voters[i]
		if old == leader.name {
			leader.step(func(g *Group) { _, err := g.Handover(c.now, "d", Swap{}); testkit.Check(c.t, err) })
			leader = c.node("d")
		}
		for _, change := range []Change{{Op: Add, Node: name, Site: id.Site(name), Kind: Full}, {Op: Promote, Node: name}, {Op: Remove, Node: old}} {
			c.runFor(time.Second, c.settle)
			leader.step(func(g *Group) { g.Recorded(c.now, g.configuration.At.Index, g.configuration.VoterNodes()) })
			leader.change(change)
		}
	}
	return leader
}

// The group moves from a, b and c to d, e and f. Then b and c return, cut off from all but the catalog.
func restoreAFormerQuorumsMemory(t *testing.T, told bool) {
	c := newTrio(t)
	leader := c.moveAway()
	written := c.commitAt(leader, passAll)
	recorded := leader.group.configuration
	if !slices.Equal(recorded.VoterNodes(), []id.Node{"d", "e", "f"}) {
		t.Fatal(leader.describe())
	}
	c.restoreMemory([]id.Node{"b", "c"}, told)
	c.runWithCatalog(10*time.Second, recorded, c.split([]id.Node{"b", "c"}))
	c.expectNoLeaderWithout(written)
}

func TestMembersThatAreToldOfARestoreOfTheirMemoryLoseNothing(t *testing.T) {
	restoreOneMemory(t, true)
	restoreAFormerQuorumsMemory(t, true)
}

func TestAMemberWhoseMemoryIsRestoredUnannouncedLosesNothing(t *testing.T) {
	if testkit.KnownBug(t, "a leader lacks the committed entry") {
		return
	}
	restoreOneMemory(t, false)
}

func TestFormerMembersWhoseMemoryIsRestoredUnannouncedDoNotServe(t *testing.T) {
	if testkit.KnownBug(t, "a leader lacks the committed entry") {
		return
	}
	restoreAFormerQuorumsMemory(t, false)
}
