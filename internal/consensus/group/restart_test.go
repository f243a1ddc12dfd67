package group

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// restartUntilProposed cuts the power, and runs until a leader has a new restart on its disk, which nobody else has seen.
func (c *cluster) restartUntilProposed(nodes []id.Node, leader *node) {
	recorded := leader.group.configuration
	c.crash(nodes)
	c.start(nodes, "")
	proposed := func() bool { return len(leader.group.pending) > 0 }
	c.runWithCatalog(10*time.Second, recorded, func(envelope) bool { return !proposed() })
	if !proposed() {
		c.t.Fatalf("it has proposed no restart: %s", leader.describe())
	}
}

// witnessWithARestart makes the witness c the one member whose log ends with a restart.
func witnessWithARestart(t *testing.T, nodes []id.Node) (*cluster, *node) {
	c := &cluster{t: t}
	c.form(1, nodes, []id.Node{"c"}, nil)
	a, witness := c.node("a"), c.node("c")
	a.step(func(g *Group) { _ = g.Propose(c.now, g.term, []byte("only at the witness")) })
	c.deliver(c.take(func(e envelope) bool { return e.To == "c" }))
	witness.sync()
	c.restartUntilProposed(nodes, witness)
	return c, witness
}

// The witness commits its first restart with a, and proposes a second at once. It is then two ahead of b, which ignores that entry.
func TestAnOfferDoesNotTravelBehindARestartThatIsIgnored(t *testing.T) {
	nodes := []id.Node{"a", "b", "c"}
	c, witness := witnessWithARestart(t, nodes)
	recorded := witness.group.configuration
	c.crash(nodes)
	c.start(nodes, "")
	c.output = nil
	c.runWithCatalog(time.Minute, recorded, func(e envelope) bool { // so that it chooses b
		return e.from != "a" || e.To != "c" || !strings.HasPrefix(describeMessage(e.Data), "progress")
	})
	offers := strings.Count(strings.Join(c.output, "\n"), "c hands over")
	if g := c.node("b").group; offers != 1 || g.lead == nil || g.configuration.Restarts.Count != 2 {
		t.Errorf("after %d offers and %d restarts, %s", offers, g.configuration.Restarts.Count, c.node("b").describe())
	}
}

func (c *cluster) hasPrimary() bool {
	return slices.ContainsFunc(c.nodes, func(n *node) bool { return n.group.lead != nil && n.group.copy.led == n.group.term })
}

// A follower writes an entry, and then what it has learned to be committed. A power cut may come between them.
func TestALeaderWithTwoRestartsInItsLogIsHeeded(t *testing.T) {
	c, nodes := &cluster{t: t}, []id.Node{"a", "b", "c"}
	c.form(1, nodes, nil, nil)
	a, b := c.node("a"), c.node("b")
	before := a.group.configuration
	a.step(func(g *Group) { _ = g.Propose(c.now, g.term, []byte("only here")) })
	a.sync()
	c.restartUntilProposed(nodes, a)

	// The leader commits that restart and sends the next, before its own disk knows of either step.
	c.crash(nodes)
	c.start(nodes, "")
	var last []envelope
	c.runWithCatalog(10*time.Second, before, func(e envelope) bool {
		if a.group.configuration == nil || a.group.configuration.Restarts.Count == 0 {
			c.savedDisks = map[string]storedDisk{"a": a.disk.clone()}
			return true
		}
		if e.To == "b" && !slices.ContainsFunc(last, func(l envelope) bool { return slices.Equal(l.Data, e.Data) }) {
			last = append(last, e)
		}
		return false
	})
	commit := b.group.commit
	first := b.group.pending[0]
	c.deliver(last)
	if len(b.group.pending) != 1 || b.group.pending[0].Restarts.Count != 2 {
		t.Fatalf("want the second restart at %s", b.describe())
	}
	torn := b.group.durable
	torn.commit, torn.configuration, torn.pending = commit, before, []*Configuration{first, torn.pending[0]}
	b.group.wrote(b.group.log.SetState(encode(&torn)))
	b.sync()
	c.crash(nodes)
	c.start(nodes[:1], "saved")
	c.start(nodes[1:], "")
	c.runWithCatalog(time.Minute, before, passAll)
	if !c.hasPrimary() {
		t.Errorf("there is no primary:\n%s\n%s", a.describe(), b.describe())
	}
}

// The commit on a leader's disk lags, so its first pings after a restart name one that an old copy has reached.
func TestAnOldCopyIsAdmittedAfterARestartOnlyOnceItHasCaughtUp(t *testing.T) {
	c, voters := newTrio(t), []id.Node{"a", "b", "c"}
	b, recorded := c.node("b"), c.node("a").group.configuration
	old := b.disk.clone()
	written := c.commitAt(c.node("a"), passAll)
	c.crash(voters)
	b.disk = old
	c.start(voters, "")
	c.runWithCatalog(10*time.Second, recorded, func(e envelope) bool { return e.To != "b" || !Appends(e.Data) })
	if s := b.group.Summary(); s.Leader == "" || s.Admitted {
		t.Errorf("admitted is %t, with a copy at entry %d: %s", s.Admitted, b.group.copy.applied.Index, b.describe())
	}
	c.runWithCatalog(10*time.Second, recorded, passAll)
	if !b.group.Summary().Admitted || b.group.copy.applied.Index < written.Index {
		t.Errorf("it has not caught up: %s", b.describe())
	}
}

// Its process runs on, so nothing tells c and d that it has restarted.
func TestFollowersThatMissedTheirLeadersRestartElectAnother(t *testing.T) {
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c", "d"}, nil, nil)
	a := c.node("a")
	recorded := a.group.configuration
	onlyWithB := func(e envelope) bool { return e.To == "b" || e.from == "b" }
	a.step(func(g *Group) { g.Leave(c.now) })
	c.runWithCatalog(0, recorded, onlyWithB)
	a.run(func(options Options) (*Group, error) { return Start(options, c.now) })
	c.runWithCatalog(time.Second, recorded, onlyWithB)
	if a.group.self == 0 || c.node("c").group.leader.node != "a" {
		t.Fatalf("the test shows nothing: %s; %s", a.describe(), c.node("c").describe())
	}
	c.runWithCatalog(time.Minute, recorded, passAll)
	if a.group.leader.id == 0 {
		t.Errorf("there is no leader: %s; %s", a.describe(), c.node("c").describe())
	}
}
