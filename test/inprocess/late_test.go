package inprocess

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/purge"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/tail"
	"github.com/driftwell/driftwell/internal/testkit"
)

// unheard is a cluster whose primary and witness are cut off, and have taken a write since.
type unheard struct {
	*cluster
	primary, witness, deleter *machine
	service                   id.Service
}

func newUnheard(t *testing.T) unheard {
	c, quorum, rest := cutOffAQuorum(t)
	record, _ := c.registry.Service(serviceName)
	if quorum[0].Name != record.Primary {
		slices.Reverse(quorum)
	}
	u := unheard{c, quorum[0], quorum[1], rest[len(rest)-1], record.ID}
	u.write("cut off")
	return u
}

// write returns the version that has it.
func (u unheard) write(customer string) id.Version {
	if !u.tryToBook(u.primary, customer) {
		u.t.Fatal("the quorum does not serve")
	}
	time.Sleep(time.Second)
	return testkit.Must(u.primary.operator.Status(u.t.Context(), serviceName)).Version
}

// delete is a `delete --force` that the quorum does not hear.
func (u unheard) delete() {
	u.deleteByForce(u.deleter)
	time.Sleep(10 * time.Second)
}

// deleteByForce writes the tombstone, and then does as the command does at the machines that one can reach.
func (c *cluster) deleteByForce(at *machine) {
	c.registry.update(func(r *catalog.Service) bool {
		r.State, r.Forced = catalog.Deleted, []catalog.ForcedDeletion{{Incarnation: r.ID.Incarnation}}
		return true
	})
	record, _ := c.registry.Service(serviceName)
	if erased := at.purger.Erase(c.t.Context(), c.leftovers(at).OfDeleted(0, record.ID)); len(erased.Failures) > 0 {
		c.t.Errorf("the deletion fails at %v", erased.Failures)
	}
}

func (c *cluster) leftovers(at *machine) purge.Report {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	return at.purger.List(ctx, catalog.Names(c.registry.Nodes()), serviceName)
}

// expectKeptUntilPurged checks that exactly those machines keep anything, and that a purge erases it.
func (c *cluster) expectKeptUntilPurged(absent ...*machine) {
	c.t.Helper()
	found := c.leftovers(absent[0])
	for _, m := range c.machines {
		listed := slices.ContainsFunc(found.Items, func(item purge.Item) bool { return item.Node == m.Name })
		inPlace, aside, err := m.host.Kept()
		if want := slices.Contains(absent, m); err != nil || len(inPlace) > 0 || len(aside) > 0 != want || listed != want {
			c.t.Errorf("%s has %v in place and %v aside, and is listed: %v (%v)", m.Name, inPlace, aside, listed, err)
		}
	}
	if erased := absent[0].purger.Erase(c.t.Context(), found.Items); len(found.Failures)+len(erased.Failures) > 0 {
		c.t.Errorf("the purge fails: %v, %v", found.Failures, erased.Failures)
	}
	for _, m := range absent {
		c.powerOff(m)
		c.boot(m)
	}
	c.expectAllErased()
}

// hear shows the quorum a record, or else the catalog's.
func (u unheard) hear(record *catalog.Service) {
	for _, m := range []*machine{u.primary, u.witness} {
		m.oldRecord.Store(record)
		u.isolate(m, false)
	}
	for range 2 {
		u.registry.update(func(*catalog.Service) bool { return true })
		time.Sleep(30 * time.Second)
	}
}

// restart cuts a machine's power, and lets a fault strike while it is off.
func (u unheard) restart(m *machine, fault func()) {
	u.powerOff(m)
	fault()
	u.boot(m)
}

func (c *cluster) damageLog(m *machine) {
	for _, path := range m.disk.Files() {
		if strings.HasSuffix(path, ".wal") {
			testkit.Check(c.t, m.disk.FlipBit(path, 2000, 0))
		}
	}
}

func (c *cluster) expectAllErased() {
	c.t.Helper()
	for _, m := range c.machines {
		if inPlace, aside, err := m.host.Kept(); err != nil || len(inPlace)+len(aside) > 0 {
			c.t.Errorf("%s still has %v and %v: %v", m.Name, inPlace, aside, err)
		}
	}
}

// expectSalvaged takes the primary's copy on with the witness's log.
func (u unheard) expectSalvaged(late id.Version) {
	u.t.Helper()
	from := testkit.Must(u.witness.disk.Open(filepath.Join(u.keptAt(u.witness), tail.LogName)))
	log := make([]byte, testkit.Must(from.Size()))
	testkit.Must(from.ReadAt(log, 0))
	testkit.Must(testkit.Must(u.primary.disk.Create("given")).WriteAt(log, 0))
	if version := u.salvage(u.primary, "given"); version < late {
		u.t.Errorf("version %d of %d is left", version, late)
	}
}

func TestAWriteAfterAForcedDeletionIsKeptIfOnlyAWitnessHasIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUnheard(t)
		u.delete()
		late := u.write("late")
		u.restart(u.primary, func() { u.damageLog(u.primary) })
		u.restart(u.witness, func() {})
		u.hear(nil)
		u.expectSalvaged(late)
	})
}

func TestAWitnessKeepsAWriteAfterAForcedDeletionThoughThePrimaryIsLost(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUnheard(t)
		u.delete()
		u.write("late")
		u.restart(u.primary, func() { u.primary.disk = crashdisk.New(1) })
		u.hear(nil)
		u.keptAt(u.witness)
	})
}

func TestAWriteAfterAForcedDeletionIsKeptIfOnlyADamagedCopyHasIt(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]string{"it has lost its blocks": "services/market@1/volume/blocks", "it has lost its log": "log"} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				u := newUnheard(t)
				u.delete()
				u.write("late")
				u.restart(u.witness, func() { u.witness.disk = crashdisk.New(1) })
				u.restart(u.primary, func() { testkit.Check(t, u.primary.disk.RemoveAll(path)) })
				u.hear(nil)
				if files := testkit.Must(u.primary.disk.List(u.keptAt(u.primary))); !slices.Contains(files, "index") {
					t.Errorf("only %q are left", files)
				}
			})
		})
	}
}

// The quorum hears of the recovery first, and so has set all that it has aside when it hears of the deletion.
func TestAWriteAfterTheDeletionOfARecoveredServiceIsKept(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]bool{"it took one": true, "it took none": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				u := newUnheard(t)
				testkit.Check(t, u.recoverNow(u.deleter))
				recovered := u.awaitRecord("three voters", func(voters []id.Node) bool { return len(voters) == 3 })
				u.delete()
				var late id.Version
				if writes {
					late = u.write("late")
				}
				u.hear(&recovered)
				u.keptAt(u.primary)
				u.hear(nil)
				if writes {
					u.expectSalvaged(late)
				}
				u.expectKeptUntilPurged(u.primary, u.witness)
			})
		})
	}
}

func TestAWriteAfterAForcedDeletionIsKeptWhoeverRestarts(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(unheard){
		"all keep running":     func(unheard) {},
		"the primary restarts": func(u unheard) { u.restart(u.primary, func() {}) },
		"the deleter restarts": func(u unheard) { u.restart(u.deleter, func() {}) },
		"the deleter is gone":  func(u unheard) { u.powerOff(u.deleter) },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				u := newUnheard(t)
				u.delete()
				late := u.write("late")
				time.Sleep(20 * time.Second)
				meanwhile(u)
				u.hear(nil)
				u.expectSalvaged(late)
			})
		})
	}
}

// With f = 0 that copy is all there is.
func TestAnOldTombstoneDoesNotEraseARestoredCopyThatHasLostItsLog(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, tombstone, restored := undoADeletion(t, 0)
		c.expectKeptWithoutItsLog(tombstone, restored)
	})
}

func (c *cluster) expectKeptWithoutItsLog(tombstone catalog.Service, restored status.Service) {
	m := c.machines[restored.Primary.Node[0]-'a']
	for _, each := range c.machines {
		each.stop()
		<-each.stopped
	}
	testkit.Check(c.t, m.disk.RemoveAll("log"))
	c.spread(tombstone)
	c.boot(m)
	c.spread(tombstone)
	c.expectSetAside(m, restored)
}

// takeAnUndatedWrite has the primary reach a catalog that lacks the deletion, and so suspect nothing.
func takeAnUndatedWrite(t *testing.T) {
	u := newUnheard(t)
	u.primary.seemsInTouch.Store(true)
	u.write("undated")
	u.delete()
	u.write("late")
	time.Sleep(20 * time.Second)
	for _, m := range []*machine{u.primary, u.witness} {
		u.restart(m, func() {})
	}
	u.hear(nil)
	u.keptAt(u.primary)
	u.keptAt(u.witness)
}

func TestAnUndatedWriteAfterAForcedDeletionIsKeptOnceTheUpgradeHasFinished(t *testing.T) {
	inBubble(t, takeAnUndatedWrite)
}

// A node is connected to the catalog before it has read what it has missed.
func TestAWriteAfterAForcedDeletionIsKeptThoughTheLastCameAsTheCatalogReturned(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUnheard(t)
		u.delete()
		u.write("late")
		u.primary.catchingUp.Store(true)
		last := u.write("last")
		time.Sleep(20 * time.Second)
		u.hear(nil)
		u.expectSalvaged(last)
	})
}

func TestATombstoneWithoutATimeDoesNotEraseARestoredCopyThatHasLostItsLog(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, tombstone, restored := undoADeletion(t, 0)
		tombstone.Endings = nil
		c.expectKeptWithoutItsLog(tombstone, restored)
	})
}

// A member that sleeps keeps less of its log than this cut takes.
func TestAWriteAfterAForcedDeletionIsKeptThoughTheLogHasDroppedItsBeginning(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		c.create(specWith("3s", "f: 0\n"))
		u := unheard{cluster: c, primary: c.machines[0], witness: c.machines[0], deleter: c.machines[1]}
		record, _ := c.registry.Service(serviceName)
		u.service = record.ID
		u.primary.oldRecord.Store(&record)
		u.primary.routesBy.Store(&record)
		u.delete()
		if code, _ := c.send(u.primary, http.MethodPost, storePath+"?4096", ""); code != http.StatusOK {
			t.Fatalf("the write gives %d", code)
		}
		time.Sleep(5 * time.Minute)
		u.hear(nil)
		u.keptAt(u.primary)
	})
}

// With so little room a member takes writes, but keeps no log for others. After a restart it decides that anew.
func TestAWriteAfterAForcedDeletionIsKeptThoughTheDiskIsNearlyFull(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]bool{"it took one": true, "it took none": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 2)
				c.create(specWith("3s", "f: 0\n"))
				u := unheard{cluster: c, primary: c.machines[0], witness: c.machines[0], deleter: c.machines[1]}
				u.primary.disk.SetCapacity(u.primary.disk.Used() + 400<<20)
				u.write("in touch")
				record, _ := c.registry.Service(serviceName)
				u.service = record.ID
				u.primary.oldRecord.Store(&record)
				u.primary.routesBy.Store(&record)
				u.delete()
				if writes {
					if code, _ := c.send(u.primary, http.MethodPost, storePath+"?4096", ""); code != http.StatusOK {
						t.Fatalf("the write gives %d", code)
					}
					time.Sleep(5 * time.Minute)
					u.restart(u.primary, func() {})
				}
				time.Sleep(5 * time.Minute)
				u.hear(nil)
				u.expectKeptUntilPurged(u.primary)
			})
		})
	}
}

// cutOffAlone returns a service with one member, which is out of touch with the catalog.
func cutOffAlone(t *testing.T) unheard {
	c := newCluster(t, 1, 2)
	c.create(specWith("3s", "f: 0\n"))
	u := unheard{cluster: c, primary: c.machines[0], witness: c.machines[0], deleter: c.machines[1]}
	record, _ := c.registry.Service(serviceName)
	u.service = record.ID
	u.primary.oldRecord.Store(&record)
	u.primary.routesBy.Store(&record)
	c.separate(u.primary, u.deleter)
	return u
}

// pin adds an entry to the log, as each `verify` does.
func (u unheard) pin(nameBytes int) error {
	pin := operator.PinRequest{Service: u.service, Name: strings.Repeat("x", nameBytes)}
	_, err := peer.CallJSON[struct{}](u.t.Context(), u.primary.operator.Peers, u.primary.Name, operator.MethodPin, pin)
	return err
}

// keepThroughOtherEntries adds 80 KiB to the log six times after a late write, with a break before each.
func (u *unheard) keepThroughOtherEntries(pause func(round int)) {
	u.delete()
	u.write("late")
	away := u.primary // the record names this one, whoever leads later
	for round := range 6 {
		pause(round)
		time.Sleep(time.Minute)
		for range 10 {
			testkit.Check(u.t, u.pin(8<<10))
		}
	}
	time.Sleep(5 * time.Minute)
	u.primary = away
	u.hear(nil)
	u.keptAt(away)
	u.keptAt(u.witness)
}

func TestAWriteAfterAForcedDeletionIsKeptThoughOtherEntriesFollowEachOfManySleeps(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := cutOffAlone(t)
		u.keepThroughOtherEntries(func(int) {})
	})
}

// cutOffAllVoters returns a group that can restart without the catalog. It sleeps, and so keeps little log.
func cutOffAllVoters(t *testing.T) *unheard {
	c := newCluster(t, 1, 4)
	c.create(specWith("3s", ""))
	u := &unheard{cluster: c, primary: c.awaitRedundant()}
	record := c.awaitRecord("three voters", func(voters []id.Node) bool { return len(voters) == 3 })
	members := testkit.Must(u.primary.operator.Status(t.Context(), serviceName)).Members
	var voters []*machine
	for _, m := range c.machines {
		i := slices.IndexFunc(members, func(s status.MemberStatus) bool { return s.Node == m.Name })
		if i < 0 {
			u.deleter = m
		} else if voters = append(voters, m); members[i].Role == status.RoleWitness {
			u.witness = m
		}
	}
	u.service = record.ID
	for _, m := range voters {
		m.oldRecord.Store(&record)
		m.routesBy.Store(&record)
		c.separate(m, u.deleter)
	}
	return u
}

// restartPrimary finds out who leads afterwards, and takes no write.
func (u *unheard) restartPrimary() {
	u.restart(u.primary, func() {})
	time.Sleep(30 * time.Second)
	testkit.Must(u.primary.operator.Verify(u.t.Context(), serviceName)) // it wakes the group
	u.primary = u.machines[testkit.Must(u.primary.operator.Status(u.t.Context(), serviceName)).Primary.Node[0]-'a']
}

func TestAWriteAfterAForcedDeletionIsKeptThoughOtherEntriesFollowEachOfManyRestarts(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := cutOffAllVoters(t)
		u.keepThroughOtherEntries(func(int) { u.restartPrimary() })
	})
}
