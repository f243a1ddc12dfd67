package inprocess

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
)

// The witness restarts, and is lost for good before it has its vote back. That is one failure. Meanwhile the backup's
// node is drained to its neighbour, whose promotion the group refuses. That must not keep the witness from being replaced.
func TestARefusedStepDoesNotHoldUpARepair(t *testing.T) {
	for name, restartsFirst := range map[string]bool{"the witness restarts first": true, "control, it is lost at once": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 5, func(from, to byte) time.Duration {
					return map[byte]time.Duration{'b': 2, 'e': 2, 'c': 3, 'd': 4}[max(from, to)] * time.Millisecond
				})
				primary, witness, neighbour := c.machines[0], c.machines[2], c.machines[4]
				neighbour.stop()
				<-neighbour.stopped
				neighbour.Site, c.registry.nodes[4].Site = "b", "b"
				time.Sleep(5 * time.Second)
				c.create(consensusSpec(""))
				c.boot(neighbour)
				if s := c.consensusRedundantAt(primary); s.Member("b").Role != status.RoleBackup || s.Member(witness.Name).Role != status.RoleWitness {
					t.Fatalf("want the backup at b and the witness at c: %+v", s)
				}
				time.Sleep(10 * time.Second)

				c.powerOff(witness)
				if restartsFirst {
					c.boot(witness)
					testkit.Polling{Every: time.Millisecond, For: patience}.Await(t, "a new ID", func() bool { return c.count("replaced") > 0 })
					c.powerOff(witness)
				}
				synctest.Wait()
				c.registry.nodes[1].Draining = true
				time.Sleep(5 * time.Minute)
				if _, voters := c.consensusLiveCopies(primary); voters < 3 {
					t.Errorf("five minutes after one failure there are %d voters, though the site d is free", voters)
				}
			})
		})
	}
}
