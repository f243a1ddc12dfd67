package inprocess

// A directory whose group restarts while a node is down.

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (k *keyed) crashTogether(machines ...*machine) {
	for _, m := range machines {
		k.killProcess(m)
	}
	for _, m := range machines {
		k.boot(m)
	}
}

func (k *keyed) restartInTurnAndFailOver() {
	for _, m := range k.machines[:3] {
		k.stopTogether([]*machine{m}, func(int) time.Duration { return 0 })
		k.boot(m)
		k.awaitRedundant()
	}
	k.powerOff(k.awaitRedundant())
}

func TestNewKeysAreMadeAfterRestartsThatLoseNothing(t *testing.T) {
	for name, faults := range map[string]func(*keyed){
		"a failover after a rolling restart": (*keyed).restartInTurnAndFailOver,
		"a crash while a member is down": func(k *keyed) {
			k.powerOff(k.machines[2])
			k.crashTogether(k.machines[0])
		},
		"all members crash while another node is down": func(k *keyed) {
			k.powerOff(k.machines[4])
			k.crashTogether(k.machines[:3]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onKeys(t, 5, func(_ *testing.T, k *keyed) {
				k.mustWrite(k.machines[0], "ada")
				faults(k)
				k.mustWrite(k.machines[3], "new")
				k.mustWrite(k.machines[3], "ada")
			})
		})
	}
}

// The next leader has restarted, and so takes a census. The foundings are lost at every stage.
func TestKeysThatALostLeaderWasMakingAreMadeAgain(t *testing.T) {
	onKeys(t, 4, func(t *testing.T, k *keyed) {
		for _, m := range k.machines[1:] {
			k.stopTogether([]*machine{m}, func(int) time.Duration { return 0 })
			k.boot(m)
			k.awaitRedundant()
		}
		leader := k.awaitRedundant()
		k.mustWrite(leader, "ada")
		const keys = 16
		var making sync.WaitGroup
		for i := range keys {
			making.Go(func() { k.write(leader, fmt.Sprint("k", i)) })
			time.Sleep(25 * time.Millisecond)
		}
		k.powerOff(leader)
		making.Wait()
		for i := range keys {
			k.mustWrite(k.machines[3], fmt.Sprint("k", i))
		}
	})
}

func TestADirectoryOnOldDisksIsNotTakenForIntact(t *testing.T) {
	onKeys(t, 6, func(_ *testing.T, k *keyed) {
		restored, a, f := k.machines[:5], k.machines[0], k.machines[5]
		k.mustWrite(a, "bob")
		var old []*crashdisk.Disk
		for _, m := range restored {
			old = append(old, m.disk.Clone())
		}
		k.mustWrite(f, "ada")
		for _, m := range k.machines {
			k.powerOff(m)
		}
		for i, m := range restored {
			m.disk = old[i]
			k.boot(m)
		}
		for range 2 { // A later restart that loses nothing proves nothing.
			k.awaitOpen()
			k.expectRefused(a, "ada")
			k.crashTogether(restored...)
		}
	})
}

// Each disk has the proof of a clean stop, and its holders and the catalog are on disks of the same moment.
func TestADirectoryOnSnapshotsOfStoppedMachinesIsNotTakenForIntact(t *testing.T) {
	for _, gap := range []time.Duration{0, 3 * time.Second} {
		t.Run(fmt.Sprint(gap, " between boots"), func(t *testing.T) { restoreStoppedMachines(t, gap) })
	}
}

func restoreStoppedMachines(t *testing.T, gap time.Duration) {
	onKeys(t, 6, func(_ *testing.T, k *keyed) {
		restored, a, f := k.machines[:5], k.machines[0], k.machines[5]
		k.mustWrite(a, "bob")
		var stopping sync.WaitGroup
		for _, m := range restored {
			m.isShuttingDown.Store(true)
			stopping.Go(func() { m.stop(); <-m.stopped })
		}
		stopping.Wait()
		var old []*crashdisk.Disk
		for _, m := range restored {
			m.isShuttingDown.Store(false)
			k.powerOff(m)
			old = append(old, m.disk.Clone())
		}
		oldRecord, _ := k.registry.Service(serviceName)
		for _, m := range restored {
			k.boot(m)
		}
		k.mustWrite(f, "ada")
		for _, m := range k.machines {
			k.powerOff(m)
		}
		k.registry.update(func(r *catalog.Service) bool { *r = oldRecord; return true })
		for i, m := range restored {
			m.disk = old[i]
			k.boot(m)
			time.Sleep(gap)
		}
		k.awaitRedundant()
		time.Sleep(time.Minute)
		k.expectRefused(a, "ada")
	})
}

// The members cannot show that their disks have not gone back while the power was off.
func TestNewKeysAreMadeAfterAPowerCutThatAnotherNodeDoesNotSurvive(t *testing.T) {
	if testkit.KnownBug(t, "the new key was refused") {
		return
	}
	onKeys(t, 5, func(t *testing.T, k *keyed) {
		for _, m := range k.machines {
			k.powerOff(m)
		}
		for _, m := range k.machines[:4] {
			k.boot(m)
		}
		k.awaitOpen()
		time.Sleep(time.Minute)
		if !k.write(k.machines[0], "new") {
			t.Error("the new key was refused")
		}
	})
}
