package inprocess

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/purge"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// Nothing on their disks tells a machine that was off from one that went on serving.
func TestAForcedDeletionErasesOnlyWhereItIsHeardAndAPurgeErasesTheRest(t *testing.T) {
	t.Parallel()
	for name, off := range map[string]bool{"the quorum was cut off": false, "it was off": true} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				u := newUnheard(t)
				quorum := []*machine{u.primary, u.witness}
				if off {
					u.powerOff(u.primary)
					u.powerOff(u.witness)
				}
				u.delete()
				for _, m := range u.machines {
					inPlace, aside, _ := m.host.Kept()
					if !slices.Contains(quorum, m) && len(inPlace)+len(aside) > 0 {
						t.Errorf("%s has heard the command, and still has %v and %v", m.Name, inPlace, aside)
					}
				}
				if missing := u.leftovers(u.deleter).Failures; len(missing) != 2 {
					t.Errorf("a purge would not tell of the machines that it cannot reach: %v", missing)
				}
				if off {
					u.boot(u.primary)
					u.boot(u.witness)
				}
				u.hear(nil)
				u.expectKeptUntilPurged(quorum...)
			})
		})
	}
}

// That may be why it was forced.
func TestAForcedDeletionFreesDisksThatAreFull(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		c.book(c.awaitRedundant(), "old")
		for _, m := range c.machines {
			m.disk.SetCapacity(m.disk.Used())
		}
		c.deleteByForce(c.machines[0])
		c.expectAllErased()
	})
}

func TestAnOrdinaryDeletionErasesTheCopyOfAMachineThatWasOff(t *testing.T) {
	t.Parallel()
	for off := range 3 {
		t.Run(strconv.Itoa(off), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				c.create(awakeSpec(""))
				c.book(c.awaitRedundant(), "old")
				record, _ := c.registry.Service(serviceName)
				m, other := c.machines[off], c.machines[(off+1)%3]
				c.powerOff(m)
				time.Sleep(10 * time.Second)
				c.book(other, "missed")
				retired := testkit.Must(other.operator.Retire(t.Context(), record.ID))
				tombstone := catalog.Service{ID: record.ID, State: catalog.Deleted, Endings: record.EndingsWith(retired)}
				c.spread(tombstone)
				c.boot(m)
				c.spread(tombstone)
				c.expectAllErased()
			})
		})
	}
}

// The quorum is asked while it knows of no deletion, so the order names nothing of it, however late it comes.
func TestAPurgeErasesNothingThatItHasNotListed(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUnheard(t)
		u.delete()
		if found := u.leftovers(u.primary); len(found.Items) > 0 {
			t.Errorf("a copy that serves is listed: %+v", found.Items)
		}
		for _, path := range []string{u.primary.host.Files(u.service).Dir, "set-aside/market@1/../../services", ".", ""} {
			item := purge.Item{Name: serviceName, Incarnation: u.service.Incarnation, Deleted: true, Kind: purge.Files}
			item.Node, item.Path = u.primary.Name, path
			u.primary.purger.Erase(t.Context(), []purge.Item{item})
		}
		late := u.write("late")
		u.hear(nil)
		u.expectSalvaged(late)
	})
}

// The operator has been shown one old copy. Before the answer comes, the quorum takes a write after a forced deletion.
func TestAPurgeOfAnOldCopyErasesNoneThatWasServingWhenItWasListed(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUnheard(t)
		aside := u.primary.host.SetAside
		testkit.Check(t, u.primary.disk.MkdirAll("old-copy"))
		testkit.Check(t, aside.Keep(u.service, "old-copy", "it is a test"))
		listed := u.leftovers(u.primary).Items
		u.delete()
		late := u.write("late")
		u.hear(nil)
		if erased := u.deleter.purger.Erase(t.Context(), listed); len(erased.Items) != 1 {
			t.Fatalf("of %+v it has erased %+v", listed, erased)
		}
		u.expectSalvaged(late)
	})
}

func TestAPurgeErasesWhatARecoveryLeftAndNotTheService(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUnheard(t)
		testkit.Check(t, u.recoverNow(u.deleter))
		u.awaitRecord("three voters", func(voters []id.Node) bool { return len(voters) == 3 })
		u.hear(nil)
		found := u.leftovers(u.deleter)
		if len(found.Items) < 2 || slices.ContainsFunc(found.Items, func(item purge.Item) bool { return item.Deleted }) {
			t.Fatalf("it lists %+v", found)
		}
		u.deleter.purger.Erase(t.Context(), found.Items)
		if left := u.leftovers(u.deleter); len(left.Items)+len(left.Failures) > 0 {
			t.Errorf("it leaves %+v", left)
		}
		if customers := u.customers(u.deleter); !slices.Contains(customers, "before") {
			t.Errorf("the service has %q", customers)
		}
	})
}

// The present group has had no restart that the deleted one lacks. But it has gone on from where that one parted.
func TestTheDeletionOfASecondGroupDoesNotEraseTheFirst(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 6)
		c.leaveOldDisksBehind()
		former, present := c.machines[:3], c.machines[3:]
		c.restoreWithTheCatalog(former, present)
		c.awaitRedundantAt(former[0])
		c.book(present[0], "present")
		time.Sleep(time.Second)
		served := c.awaitRedundantAt(present[0])
		record, _ := former[0].restored.Service(serviceName)
		retired := testkit.Must(former[0].operator.Retire(t.Context(), record.ID))
		c.spread(catalog.Service{ID: record.ID, State: catalog.Deleted, Endings: record.EndingsWith(retired)})
		for _, m := range present {
			c.keptAt(m)
			if m.Name == served.Primary.Node {
				c.expectSetAside(m, served)
			}
		}
	})
}
