package group

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// b's vote is passing to d, at the same site, and the site is lost between the two changes.
func TestAGroupOutlivesASiteWithinWhichAVoteIsPassing(t *testing.T) {
	t.Parallel()
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c"}, nil, []id.Node{"d"})
	a := c.node("a")
	for _, op := range []Op{Add, Promote} {
		a.change(Change{Op: op, Node: "d", Site: "b", Kind: Full})
		c.runFor(time.Second, c.settle)
	}
	c.crash([]id.Node{"b", "d"})
	before := a.group.commit
	a.step(func(g *Group) { _ = g.Propose(c.now, g.term, []byte("data")) })
	c.runFor(10*time.Second, c.settle)
	if a.group.commit == before {
		t.Errorf("two of three sites commit nothing: %s", a.describe())
	}
}
