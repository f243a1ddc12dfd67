package inprocess

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestANewKeyIsMadeElsewhereIfTheNearestDiskIsUnfit(t *testing.T) {
	for name, spoil := range map[string]func(*crashdisk.Disk){
		"full":   func(d *crashdisk.Disk) { d.SetCapacity(d.Used() + 50<<20) },
		"failed": func(d *crashdisk.Disk) { d.SetFault(func(crashdisk.Op, string) error { return syscall.EIO }) },
	} {
		t.Run(name, func(t *testing.T) {
			onKeys(t, 6, func(_ *testing.T, k *keyed) {
				at := k.machines[5]
				spoil(at.disk)
				time.Sleep(15 * time.Second)
				k.mustWrite(at, "ada")
				at.disk.SetFault(nil)
				at.disk.SetCapacity(1 << 40)
			})
		})
	}
}

// The nearest site would get each key's second copy.
func TestANewKeyDoesNotWaitForACopyOnAFailedDisk(t *testing.T) {
	onKeys(t, 6, func(t *testing.T, k *keyed) {
		neighbour := k.machines[4]
		neighbour.disk.SetFault(func(crashdisk.Op, string) error { return syscall.EROFS })
		for _, key := range []string{"ada", "bob"} {
			if !k.write(k.machines[5], key) {
				t.Errorf("the first write to %s was refused", key)
			}
		}
		neighbour.disk.SetFault(nil)
		k.mustWrite(k.machines[5], "eve")
		record, _ := k.machines[5].records.Service(serviceName + "/eve")
		if !slices.Contains(record.Members, neighbour.Name) {
			t.Errorf("the disk has been mended, and a new key's members are %v", record.Members)
		}
	})
}

// A census finds an instance by any f+1 of the 2f+1 sites that it had before it first answered.
func TestANewKeyIsMadeWhileOneOfThreeSitesIsDown(t *testing.T) {
	if testkit.KnownBug(t, "the new key was refused") {
		return
	}
	onKeys(t, 3, func(t *testing.T, k *keyed) {
		k.powerOff(k.machines[2])
		time.Sleep(time.Minute)
		if !k.write(k.machines[0], "new") {
			t.Error("the new key was refused")
		}
		k.boot(k.machines[2])
	})
}
