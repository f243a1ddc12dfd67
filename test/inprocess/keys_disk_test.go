package inprocess

import (
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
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
