package group

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyARestartOnTrustIsDoubtful(t *testing.T) {
	c, all := &cluster{t: t}, []id.Node{"a", "b", "c"}
	c.form(1, all, all[2:], nil)
	expectRestart := func(doubtful bool) {
		t.Helper()
		before := c.node("c").group.configuration
		c.runWithCatalog(time.Minute, before, passAll)
		after := c.node("c").group.configuration
		differs := after.LastDoubtfulRestart() != before.LastDoubtfulRestart()
		if after.Restarts.Count == before.Restarts.Count || differs != doubtful {
			t.Errorf("the restarts are %+v, and %+v is lossless", after.Restarts, after.Lossless)
		}
	}
	c.crash(all[1:2])
	c.stop(all[:1])
	c.start(all[:1], "")
	expectRestart(false)
	c.crash([]id.Node{"a", "c"})
	c.start(all, "")
	expectRestart(true)
}

// All voters return, in an order that the seed decides. One may hear of the term in which the others restart.
func TestAFailoverAfterAPowerCutThatHasHealedIsNotDoubtful(t *testing.T) {
	if testkit.KnownBug(t, "the failover is doubtful") {
		return
	}
	all := []id.Node{"a", "b", "c"}
	for _, seed := range []uint64{3, 31, 36, 39, 41, 43} {
		c, random := &cluster{t: t}, rand.New(rand.NewPCG(seed, 0))
		c.form(1, all, all[2:], nil)
		recorded := c.node("c").group.configuration
		voters := recorded.VoterNodes()
		findings := Findings{
			Latest: recorded.Lineage(), Contacts: voters, CatalogRead: true, Answered: len(voters), RecordedVoters: voters,
		}
		c.crash(all)
		c.start(all, "")
		for range 100 {
			slow := all[random.IntN(len(all))]
			c.runFor(20*time.Millisecond, func() {})
			c.deliver(c.take(func(e envelope) bool { return e.To != slow }))
			for _, n := range c.nodes {
				n.sync()
				n.runTask()
				if n.inquiring && random.IntN(4) == 0 {
					n.answerInquiry(findings)
				}
			}
		}
		c.runWithCatalog(20*time.Second, recorded, passAll)
		healed := c.node("c").group.configuration
		c.crash([]id.Node{c.node("c").group.leader.node})
		c.runWithCatalog(20*time.Second, healed, passAll)
		if c.node("c").group.configuration.LastDoubtfulRestart() != healed.LastDoubtfulRestart() {
			t.Errorf("with seed %d, the failover is doubtful", seed)
		}
	}
}
