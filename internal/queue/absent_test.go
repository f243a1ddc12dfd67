package queue

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

func TestAClearingReachesAHolderThatWasAway(t *testing.T) {
	for _, knowsOfTheEnd := range []bool{true, false} {
		inCluster(t, "ab", nil, func(c *cluster) {
			c.change(func() { c.app = func() error { return &TurnedAway{Status: 500} } })
			c.expect(202, "a", "one", "x")
			if knowsOfTheEnd {
				c.heal()
			}
			c.crash("b")
			c.heal()
			c.machines["a"].queue.Clear(c.t.Context(), "shop", []ID{c.ended("a")[0].ID})
			time.Sleep(5 * time.Minute)
			c.start("b")
			time.Sleep(time.Minute)
			c.expectHolders("")
		})
	}
}

func TestAClearingOutlivesARestartOfTheHoldersThatHeardOfIt(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.change(func() { c.app = func() error { return &TurnedAway{Status: 500} } })
		c.expect(202, "a", "one", "x")
		c.heal()
		c.crash("b")
		c.machines["a"].queue.Clear(c.t.Context(), "shop", []ID{c.ended("a")[0].ID})
		c.crash("a")
		c.start("a")
		c.start("b")
		time.Sleep(time.Minute)
		c.expectHolders("")
	})
}

func TestAStoredClearingSparesAWriteThatWasSentAgain(t *testing.T) {
	inCluster(t, "abc", nil, func(c *cluster) {
		c.change(func() { c.app = func() error { return &TurnedAway{Status: 500} } })
		c.expect(202, "a", "one", "x")
		c.heal()
		c.crash("c") // So the clearing stays owed.
		c.machines["a"].queue.Clear(c.t.Context(), "shop", []ID{c.ended("a")[0].ID})
		time.Sleep(5 * time.Minute)
		c.expect(202, "a", "one", "x")
		for _, node := range []id.Node{"a", "b"} {
			c.crash(node)
			c.start(node)
		}
		time.Sleep(time.Minute)
		c.expectHolders("ab")
		c.expectEnded("a", Failed, "x")
	})
}

func TestAClearingThatAllHaveHeardOfLeavesTheLog(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.change(func() { c.app = func() error { return &TurnedAway{Status: 500} } })
		c.expect(202, "a", "one", "x")
		c.heal()
		q := c.machines["a"].queue
		q.Clear(c.t.Context(), "shop", []ID{c.ended("a")[0].ID})
		c.settle()
		if q.cleared.log.Last() == 0 || q.cleared.log.Bytes(0) > 0 {
			c.t.Errorf("the log has the records from %d to %d", q.cleared.log.First(), q.cleared.log.Last())
		}
	})
}
