package queue

import (
	"strings"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// missADeletion has two holders keep a write through a forced deletion, and one of them through a crash too.
func (c *cluster) missADeletion() (old id.Service) {
	c.expect(202, "a", "one", "x")
	old = c.service.ID
	c.change(func() {
		isOld := func(s id.Service) bool { return s == old }
		c.service.Deleted, c.service.ShowsDeleted, c.service.Spares = true, isOld, isOld
	})
	c.settle() // An attempt that has begun ends first, since this primary would not refuse a deleted service.
	c.heal()
	c.crash("b")
	c.start("b")
	c.settle()
	return old
}

func TestWritesOutliveAForcedDeletionUnseenUntilTheyArePurged(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		old := c.missADeletion()
		c.change(func() { c.service.Deleted, c.service.Tenant, c.service.ID.Incarnation = false, "another", 2 })
		c.settle()
		c.expectRuns("one", 0)
		for name, m := range c.machines {
			shown := testkit.Must(m.queue.List(c.t.Context(), "shop", ID{}))
			if len(shown.Waiting)+len(shown.Ended)+len(shown.Holders)+len(m.queue.Depths()) > 0 {
				c.t.Errorf("at %s another tenant is shown %+v and %v", name, shown, m.queue.Depths())
			}
			if kept := testkit.Must(m.queue.Leftovers()); kept[old].Waiting != 1 {
				c.t.Errorf("%s keeps %v", name, kept)
			}
			testkit.Check(c.t, m.queue.Purge(old))
		}
		c.crash("b")
		c.start("b")
		c.settle()
		for name, m := range c.machines {
			if kept := testkit.Must(m.queue.Leftovers()); len(kept) > 0 {
				c.t.Errorf("after the purge %s keeps %v", name, kept)
			}
		}
	})
}

func TestWritesThatOutliveAForcedDeletionAreShownWhenTheirTenantReturns(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.missADeletion()
		c.change(func() { c.service.Deleted, c.service.ID.Incarnation = false, 2 })
		c.settle()
		c.expectRuns("one", 0)
		c.expectEnded("b", Orphaned, "x")
	})
}

func TestAPurgeLeavesTheWritesOfAServiceThatRuns(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		for _, m := range c.machines {
			testkit.Check(c.t, m.queue.Purge(c.service.ID))
		}
		c.heal()
		c.settle()
		c.expectRuns("one", 1)
	})
}

func TestWritesInALogThatWasUnreadableOutliveAForcedDeletion(t *testing.T) {
	inCluster(t, "a", func(s *spec.Spec) { s.F = 0 }, func(c *cluster) {
		c.expect(202, "a", "one", "private")
		c.crash("a")
		m, old := c.machines["a"], c.service.ID
		m.disk.SetFault(func(op crashdisk.Op, path string) error {
			if op == crashdisk.Read && strings.HasSuffix(path, ".wal") {
				return syscall.EIO
			}
			return nil
		})
		c.start("a")
		c.settle()
		c.change(func() {
			isOld := func(s id.Service) bool { return s == old }
			c.service.Tenant, c.service.ID.Incarnation, c.service.ShowsDeleted, c.service.Spares = "another", 2, isOld, isOld
		})
		m.disk.SetFault(nil)
		c.settle()
		if kept, shown := testkit.Must(m.queue.Leftovers()), c.ended("a"); kept[old].Waiting != 1 || len(shown) > 0 {
			c.t.Errorf("it keeps %v, and shows another tenant %v", kept, shown)
		}
	})
}
