package queue

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAClearingReachesAHolderThatWasAway(t *testing.T) {
	for _, knowsOfTheEnd := range []bool{true, false} {
		inCluster(t, "ab", nil, func(c *cluster) {
			c.change(func() { c.app = func() error { return &TurnedAway{Status: 500} } })
			if c.expect(202, "a", "one", "x"); knowsOfTheEnd {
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
	if testkit.KnownBug(t, `the holders are "a?b"`) {
		return
	}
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
