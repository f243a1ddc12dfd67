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

// The group has confirmed the deletion, which says nothing of when a holder that was cut off took its writes.
func TestOnlyWritesThatHaveEndedAreErasedOnReadingOfADeletion(t *testing.T) {
	for state, kept := range map[State]int{Waiting: 1, Orphaned: 1, Expired: 0} {
		t.Run(string(state), func(t *testing.T) {
			inCluster(t, "ab", shortKeys, func(c *cluster) {
				old := c.service.ID
				if state == Expired {
					c.letAWriteExpire()
				} else {
					c.expect(202, "a", "one", "x")
				}
				c.change(func() { c.service.ShowsDeleted = func(id.Service) bool { return true } })
				if state == Orphaned { // The mirror catches up through a later service of the name.
					c.change(func() { c.service.ID.Incarnation++ })
					c.settle()
				}
				c.change(func() { c.service.Deleted = true })
				c.settle()
				for name, m := range c.machines {
					if left := testkit.Must(m.queue.Leftovers())[old]; left.Waiting+left.Ended != kept {
						c.t.Errorf("%s keeps %+v", name, left)
					}
					testkit.Check(c.t, m.queue.Purge(old))
					if left := testkit.Must(m.queue.Leftovers()); len(left) > 0 {
						c.t.Errorf("after the purge %s keeps %+v", name, left)
					}
				}
			})
		})
	}
}

// A name passes to another tenant only through a catalog that has lost its record, so no deletion shows.
func TestADrainPassesNoWriteToAnotherTenantOfTheName(t *testing.T) {
	inCluster(t, "abc", nil, func(c *cluster) {
		c.expect(202, "a", "one", "secret")
		old, a := c.service.ID, c.machines["a"]
		c.change(func() { c.service.Tenant, c.service.ID.Incarnation, c.service.Contested = "another", 2, true })
		if a.queue.Purge(old) == nil {
			c.t.Error("a purge has succeeded, though the operator may yet choose this service")
		}
		c.change(func() { c.service.Contested, a.draining = false, true })
		c.settle()
		if shown := c.ended("c"); len(shown) > 0 {
			c.t.Errorf("another tenant is shown %q", shown[0].Body)
		}
		if left := testkit.Must(a.queue.Leftovers())[old]; left.Waiting != 1 || left.Deleted {
			c.t.Errorf("the drained node keeps %+v", left)
		}
		testkit.Check(c.t, a.queue.Purge(old))
		if left := testkit.Must(a.queue.Leftovers()); len(left) > 0 {
			c.t.Errorf("after the purge it keeps %+v", left)
		}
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
