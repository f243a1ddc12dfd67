package group

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// The catalog is down, and its record is older than the configuration with which the leader's run began.
func TestALeaderThatHasRestartedSinceTheRecordReplacesAVoter(t *testing.T) {
	c, voters := &cluster{t: t}, []id.Node{"a", "b", "c"}
	c.form(1, voters, nil, []id.Node{"d"})
	a, b := c.node("a"), c.node("b")
	recorded := a.group.configuration.At.Index
	for _, op := range []Op{Add, Promote} {
		a.change(Change{Op: op, Node: "d", Site: "d", Kind: Full})
		c.runFor(time.Second, c.settle)
	}
	c.stop([]id.Node{"b"})
	c.start([]id.Node{"b"}, "")
	c.runFor(2*time.Second, c.settle)
	a.step(func(g *Group) { _, _ = g.Handover(c.now, "b", Swap{}) })
	c.runFor(2*time.Second, c.settle)

	b.step(func(g *Group) { g.Recorded(c.now, recorded, voters) })
	b.change(Change{Op: Remove, Node: "c"})
	c.runFor(time.Second, c.settle)
	if b.group.lead == nil || b.group.configuration.On("c") != nil {
		t.Errorf("want c removed: %s", b.describe())
	}
	if b.group.surelyRecorded("d") {
		t.Error("the new voter passes for one that the catalog lists")
	}
}
