package inprocess

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

// restartAll cuts the power of all machines, and starts them from those disks, or from their own.
func (c *cluster) restartAll(disks ...*crashdisk.Disk) {
	for _, m := range c.machines {
		c.powerOff(m)
	}
	for i, m := range c.machines {
		if disks != nil {
			m.disk = disks[i]
		}
		c.boot(m)
	}
	time.Sleep(10 * time.Second)
	c.awaitRedundant()
}

// retire returns the tombstone that a deletion would write. The record has none of the restarts yet.
func (c *cluster) retire() catalog.Service {
	record, _ := c.registry.Service(serviceName)
	record.Voting.Restarts = lineage.Restarts{}
	restarts := testkit.Must(c.machines[0].operator.Retire(c.t.Context(), record.ID))
	return catalog.Service{ID: record.ID, State: catalog.Deleted, Endings: record.EndingsWith(restarts)}
}

// spread shows all machines a tombstone, and has them sweep twice.
func (c *cluster) spread(tombstone catalog.Service) {
	for range 2 {
		c.registry.update(func(r *catalog.Service) bool { tombstone.Revision = r.Revision; *r = tombstone; return true })
		time.Sleep(30 * time.Second)
	}
}

// undoADeletion deletes the service after some restarts, and restores the cluster to before those. The service then takes a write.
func undoADeletion(t *testing.T, restarts int) (c *cluster, tombstone catalog.Service, restored status.Service) {
	c = newCluster(t, 1, 3)
	c.create(awakeSpec(""))
	c.book(c.awaitRedundant(), "old")
	synctest.Wait()
	record, _ := c.registry.Service(serviceName)
	var disks []*crashdisk.Disk
	for _, m := range c.machines {
		disks = append(disks, m.disk.Clone())
	}
	for range restarts {
		c.restartAll()
	}
	tombstone = c.retire()
	c.spread(tombstone)
	for _, m := range c.machines {
		c.powerOff(m)
	}
	c.registry.update(func(r *catalog.Service) bool { record.Revision = r.Revision; *r = record; return true })
	c.restartAll(disks...)
	c.book(c.machines[0], "new")
	time.Sleep(time.Second)
	return c, tombstone, c.awaitRedundantAt(c.machines[0])
}

func (c *cluster) expectAllKept(restored status.Service) {
	for _, m := range c.machines {
		if late := m.host.KeptDespiteDeletion(); len(late) != 1 {
			c.t.Fatalf("%s has erased the restored service", m.Name)
		} else if dirs := m.host.SetAside.Dirs(late[0]); len(dirs) != 1 {
			c.t.Errorf("%s keeps %q", m.Name, dirs)
		}
		if restored.Member(m.Name).Role != status.RoleWitness {
			c.expectSetAside(m, restored)
		}
	}
}

func TestAnOldTombstoneDoesNotEraseAServiceThatWasRestored(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]int{"it had never restarted": 0, "it had restarted more often": 2} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, tombstone, restored := undoADeletion(t, restarts)
				c.spread(tombstone)
				c.expectAllKept(restored)
			})
		})
	}
}

func TestAnEarlierVersionsTombstoneDoesNotEraseAServiceThatWasRestored(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, tombstone, restored := undoADeletion(t, 0)
		tombstone.Endings = nil
		c.spread(tombstone)
		c.expectAllKept(restored)
	})
}

// One machine is off through the last restart and the deletion.
func TestADeletionErasesAServiceThatHasRestarted(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		c.book(c.awaitRedundant(), "old")
		c.restartAll()
		last := c.machines[2]
		synctest.Wait()
		early := last.disk.Clone()
		c.restartAll()
		tombstone := c.retire()
		c.powerOff(last)
		c.spread(tombstone)
		last.disk = early
		c.boot(last)
		c.spread(tombstone)
		for _, m := range c.machines {
			if inPlace, aside, err := m.host.Kept(); err != nil || len(inPlace)+len(aside) > 0 {
				t.Errorf("%s still has %v and %v: %v", m.Name, inPlace, aside, err)
			}
		}
	})
}

// The power fails after the group has stopped, and before any machine has heard that the name is free.
func TestADeletionErasesAServiceThatRestartedAfterItHadStopped(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		c.book(c.awaitRedundant(), "old")
		tombstone := c.retire()
		time.Sleep(time.Second)
		for _, m := range c.machines {
			c.powerOff(m)
		}
		for _, m := range c.machines {
			c.boot(m)
		}
		time.Sleep(30 * time.Second)
		c.spread(tombstone)
		for _, m := range c.machines {
			if inPlace, aside, err := m.host.Kept(); err != nil || len(inPlace)+len(aside) > 0 {
				t.Errorf("%s still has %v and %v: %v", m.Name, inPlace, aside, err)
			}
		}
	})
}

// 5eba9b2 has carried out both the deletion and the restart after the restore, and marks neither.
func TestATombstoneThatNamesNoHistoryErasesNone(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		c.book(c.awaitRedundant(), "new")
		restored := c.awaitRedundantAt(c.machines[0])
		record, _ := c.registry.Service(serviceName)
		c.spread(catalog.Service{ID: record.ID, State: catalog.Deleted})
		c.expectAllKept(restored)
	})
}
