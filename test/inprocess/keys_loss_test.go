package inprocess

// A directory that has gone back, and whose nodes have lost what it lacks.

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (k *keyed) awaitProven() {
	k.t.Helper()
	k.awaitStanding("a whole directory", func(s status.Standing) bool { return !s.Sealed && s.Unproven == "" })
}

func (k *keyed) expectRefused(at *machine, key string) {
	k.t.Helper()
	if _, err := k.read(at, key); err == nil || k.write(at, key) {
		k.t.Fatalf("%s has answered, though its instance may be lost", key)
	}
}

func (k *keyed) rebootOn(m *machine, other *crashdisk.Disk) {
	k.powerOff(m)
	m.disk = other
	k.boot(m)
}

func TestAKeyIsNotTakenForUnusedWhileANodeIsSilent(t *testing.T) {
	t.Parallel()
	for _, others := range []string{"wiped", "on old disks"} {
		t.Run(others, func(t *testing.T) {
			onKeys(t, 6, func(t *testing.T, k *keyed) {
				a, d, e, f := k.machines[0], k.machines[3], k.machines[4], k.machines[5]
				k.mustWrite(a, "bob")
				saved, forD, forE := k.saveDirectory(a), d.disk.Clone(), e.disk.Clone()
				if others == "wiped" {
					forD, forE = crashdisk.New(1), crashdisk.New(2)
				}
				k.mustWrite(f, "ada")
				k.powerOff(f)
				k.rebootOn(d, forD)
				k.rebootOn(e, forE)
				k.restoreDirectory(a, saved)
				k.awaitOpen()
				k.expectRefused(a, "ada")
				k.mustWrite(e, "bob")

				k.boot(f)
				k.mustWrite(a, "new")
				if names := testkit.Must(a.instances.Names(t.Context(), serviceName)); !names[serviceName+"/ada"] {
					t.Errorf("the directory lists only %v", names)
				}
			})
		})
	}
}

func TestAKeyWhoseMembersAreAllLostWaitsForAnOperator(t *testing.T) {
	onKeys(t, 6, func(t *testing.T, k *keyed) {
		a, f := k.machines[0], k.machines[5]
		saved := k.saveDirectory(a)
		k.mustWrite(f, "ada")
		k.powerOff(f)
		k.registry.revoke(f.Name)
		k.machines = k.machines[:5]
		k.rebootOn(k.machines[3], crashdisk.New(1))
		k.rebootOn(k.machines[4], crashdisk.New(2))
		k.restoreDirectory(a, saved)
		namesTheSites := func(s status.Standing) bool { return strings.Contains(s.Unproven, "[d e f] are new, wiped") }
		k.awaitOpen()
		k.expectRefused(a, "ada")
		k.blackOut()
		k.awaitStanding("the reason", func(s status.Standing) bool { return !s.Sealed && namesTheSites(s) })
		k.expectRefused(a, "ada")

		first := release.Inherit(testkit.Must(a.operator.Releases(t.Context(), serviceName)).Current())
		backup := func(context.Context, catalog.Service) (founding.Material, error) { return founding.Material{}, nil }
		restoring := catalog.Deliberately(t.Context())
		testkit.Must(a.instances.FoundFrom(restoring, serviceName+"/bob", first, backup, func(operator.Progress) {}))
		k.mustWrite(a, "bob")

		testkit.Check(t, a.instances.AcceptLoss(t.Context(), serviceName))
		k.mustWrite(a, "new")
	})
}

func TestDisksThatWereReplacedBeforeARestartNeedNoOperator(t *testing.T) {
	onKeys(t, 6, func(_ *testing.T, k *keyed) {
		time.Sleep(time.Minute) // The directory's copies have been suspended by then.
		for i, m := range k.machines[3:] {
			k.rebootOn(m, crashdisk.New(uint64(i)))
		}
		time.Sleep(10 * time.Second)
		k.blackOut()
		k.mustWrite(k.machines[0], "ada")
	})
}

func TestAnInstanceThatACensusMadeReadyOutlivesItsAbandonment(t *testing.T) {
	onKeys(t, 6, func(t *testing.T, k *keyed) {
		const name = serviceName + "/ada"
		a, b, f := k.machines[0], k.machines[1], k.machines[5]
		// The members hear nothing from the directory once the key is claimed.
		k.carryBy(func(ctx context.Context, from *machine, p catalog.Proposal, deliver delivery) (catalog.Outcome, error) {
			if from.Name >= "d" && p.Known.State != catalog.Deleted {
				return catalog.Outcome{}, catalog.ErrUnavailable
			}
			return deliver(ctx)
		})
		unclaimed := k.saveDirectory(a)
		k.write(f, "ada")
		testkit.Must(a.records.Abandon(t.Context(), testkit.Must(a.records.Fetch(t.Context(), name)).ID))
		abandoned := k.saveDirectory(a)
		forget := func() {
			for _, m := range k.machines[:3] {
				k.killProcess(m)
				k.boot(m)
				k.awaitRedundant()
			}
		}
		forget()
		k.restoreDirectory(a, unclaimed)
		k.awaitProven()
		k.mustWrite(b, "ada")
		forget()
		k.restoreDirectory(a, abandoned)
		k.awaitProven()
		k.interfere.Store(nil)
		k.readEverywhere("ada")
	})
}

func TestADeletionIsRememberedThroughARestartAndARestore(t *testing.T) {
	onKeys(t, 3, func(_ *testing.T, k *keyed) {
		a := k.machines[0]
		k.mustWrite(a, "ada")
		saved := k.saveDirectory(a)
		k.deleteKey(a, "ada")
		k.awaitGroups(0)
		k.blackOut()
		k.restoreDirectory(a, saved)
		k.mustWrite(a, "ada")
		k.readEverywhere("ada")
	})
}

// Its last member cannot know that the key has never answered, so the key waits as if it had.
func TestAKeyIsFreeIfItsUnfinishedFoundingHasLostItsQuorum(t *testing.T) {
	if testkit.KnownBug(t, "the key needed a recovery") {
		return
	}
	onKeys(t, 6, func(t *testing.T, k *keyed) {
		const name = serviceName + "/ada"
		a, d, e, f := k.machines[0], k.machines[3], k.machines[4], k.machines[5]
		saved := k.saveDirectory(a)
		defer k.holdFounding(f, "ada", step{catalog.Ready, false})()
		k.split(3, true)
		k.restoreDirectory(a, saved)
		k.rebootOn(d, crashdisk.New(1))
		k.rebootOn(f, crashdisk.New(2))
		k.split(3, false)
		k.awaitProven()
		time.Sleep(10 * time.Second)
		if k.write(a, "ada") {
			return
		}
		k.recoverAt(e, name)
		k.mustWrite(a, "ada")
		t.Error("the key needed a recovery")
	})
}

// Up to 0.3.0, a directory stored no list of the nodes' disks.
func TestADirectoryFromBeforeTheUpgradeProvesNothingOnceItIsRestored(t *testing.T) {
	onKeys(t, 3, func(t *testing.T, k *keyed) {
		a := k.machines[0]
		k.mustWrite(a, "ada")
		saved := k.saveDirectory(a)
		k.mustWrite(a, "bob")
		k.restoreDirectory(a, saved, func(head *volume.View) {
			record, _ := k.registry.Service(serviceName)
			folder := testkit.Must(head.Lookup(volume.SystemInode, fmt.Sprint("instances-", record.DeployedAs)))
			testkit.Check(t, head.Unlink(folder.Inode, "disks", 0))
		})
		k.mustWrite(a, "bob")
		k.blackOut()
		k.awaitOpen()
		k.expectRefused(a, "new")
	})
}
