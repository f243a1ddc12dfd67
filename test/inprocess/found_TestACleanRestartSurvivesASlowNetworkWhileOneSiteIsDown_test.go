package inprocess

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// One of three sites is lost for good. Another node is then restarted cleanly, and its network
// comes up a few seconds after it does. The proof of its clean stop is still with the third.
func TestACleanRestartSurvivesASlowNetworkWhileOneSiteIsDown(t *testing.T) {
	for name, late := range map[string]time.Duration{"the network is 3 s late": 3 * time.Second, "control, it is on time": 0} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				primary, backup, witness := c.machines[0], c.machines[1], c.machines[2]
				c.create(consensusSpec(""))
				c.powerOff(witness)
				c.consensusBook(primary, "saved")

				backup.stop()
				<-backup.stopped
				time.Sleep(30 * time.Second)
				c.isolate(backup, true)
				c.boot(backup)
				time.Sleep(late)
				c.isolate(backup, false)
				time.Sleep(10 * time.Minute)
				if s := testkit.Must(primary.operator.Status(t.Context(), serviceName)); s.Primary.Node == "" {
					t.Errorf("one member has failed, and ten minutes later there is no primary: %s", s.Problem)
				}
			})
		})
	}
}
