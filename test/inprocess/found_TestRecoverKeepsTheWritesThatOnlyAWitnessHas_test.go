package inprocess

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
)

// All nodes lose power, and one never returns. The two sound disks hold every acknowledged write between them (I7).
func TestRecoverKeepsTheWritesThatOnlyAWitnessHas(t *testing.T) {
	for name, backupLags := range map[string]bool{"the backup was behind": true, "control, it was not": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				primary, backup, witness := c.machines[0], c.machines[1], c.machines[2]
				c.create(consensusSpec(""))
				if s := c.consensusRedundantAt(primary); s.Member(witness.Name).Role != status.RoleWitness {
					t.Fatalf("want the witness at c: %+v", s)
				}
				c.sever(primary, backup, backupLags)
				c.consensusBook(primary, "saved")
				for _, m := range c.machines {
					c.powerOff(m)
				}
				c.boot(backup)
				c.boot(witness)
				c.consensusRecover(backup)
				if customers := c.consensusCustomers(backup); !slices.Contains(customers, "saved") {
					t.Errorf("an acknowledged write is lost, though the witness had it: the bookings are %q", customers)
				}
			})
		})
	}
}
