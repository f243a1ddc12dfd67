package group

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

func passAll(envelope) bool { return true }

func (c *cluster) cutPower(nodes []id.Node) *Group {
	recorded := c.node(nodes[0]).group.configuration
	c.crash(nodes)
	c.start(nodes, "")
	c.runWithCatalog(10*time.Second, recorded, passAll)
	return c.node(c.node(nodes[0]).group.leader.node).group
}

// A node of an earlier version could not read a configuration that lists a restart.
func TestARestartIsListedOnlyOnceAllNodesAreUpgraded(t *testing.T) {
	c, nodes := &cluster{t: t, mixed: true}, []id.Node{"a", "b", "c"}
	c.form(1, nodes, nil, nil)
	if leader := c.cutPower(nodes); leader.configuration.Restarts.Count != 0 || leader.copy.led == 0 {
		t.Errorf("want a primary, and no restart listed: %+v", leader.configuration.Restarts)
	}
	c.mixed = false
	if leader := c.cutPower(nodes); leader.configuration.Restarts.Count != 1 || leader.copy.led == 0 {
		t.Errorf("want a primary, and one restart listed: %+v", leader.configuration.Restarts)
	}
}

func TestAFailoverAfterARestartListsNoOther(t *testing.T) {
	c, nodes := &cluster{t: t}, []id.Node{"a", "b", "c"}
	c.form(1, nodes, nil, nil)
	c.crash([]id.Node{c.cutPower(nodes).options.Self})
	c.runFor(2*time.Second, c.settle)
	for _, n := range c.nodes {
		if g := n.group; g != nil && (g.leader.id == 0 || g.configuration.Restarts.Count != 1) {
			t.Errorf("%s, with %d restarts", n.describe(), g.configuration.Restarts.Count)
		}
	}
}

// A member that never restarted may be elected by those that did. Theirs could be former members' disks.
func TestALeaderThatIsElectedByRestartedMembersListsARestart(t *testing.T) {
	c, nodes := &cluster{t: t}, []id.Node{"a", "b", "c"}
	c.form(1, nodes, nil, nil)
	a := c.node("a")
	a.step(func(g *Group) { _ = g.Propose(c.now, g.term, []byte("only here")) })
	a.sync()
	c.crash(nodes[1:])
	c.start(nodes[1:], "")
	c.runWithCatalog(10*time.Second, a.group.configuration, passAll)
	if a.group.lead == nil || a.group.configuration.Restarts.Count != 1 {
		t.Errorf("%s, with %d restarts", a.describe(), a.group.configuration.Restarts.Count)
	}
}

func TestAConfigurationWithoutRestartsKeepsItsForm(t *testing.T) {
	r := &Configuration{At: Position{9, 2}, F: 1, Floor: Origin, NextID: 2, Members: []Member{{ID: 1, Node: "a", Site: "s", Kind: Full, Voter: true, Boot: 3}}}
	if got, want := string(encode(r)), "\x09\x02\x01\x01\x01\x02\x01\x01\x01a\x01s\x01\x03\x01\x00\x00"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
