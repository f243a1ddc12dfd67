package inprocess

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

// The surviving backup has five writes in its log and not yet in its checkpoint. One read fails, once.
// The recovery may fail and be repeated, but it must not succeed without them.
func TestRecoverKeepsTheLogsTailDespiteOneFailedRead(t *testing.T) {
	for _, fails := range []bool{false, true} {
		t.Run(fmt.Sprint("fails=", fails), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				primary, backup, witness := c.machines[0], c.machines[1], c.machines[2]
				c.create(disksSpec("never", ""))
				saved := c.disksBookMany(backup, "saved", 5)
				time.Sleep(200 * time.Millisecond)
				for _, m := range c.machines {
					c.powerOff(m)
				}
				primary.disk, witness.disk = crashdisk.New(1), crashdisk.New(2)
				for _, m := range c.machines {
					c.boot(m)
				}
				time.Sleep(20 * time.Second)

				if fails {
					backup.disk.SetFault(disksFailOneLogRead())
				}
				if err := c.disksRecover(primary); err != nil {
					time.Sleep(20 * time.Second)
					testkit.Check(t, c.disksRecover(primary))
				}
				if lost := c.disksMissing(primary, saved); len(lost) > 0 {
					t.Errorf("recover succeeded, and %d of %d writes that this node had are lost", len(lost), len(saved))
				}
			})
		})
	}
}
