package inprocess

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
)

// docs/guarantees.md says that a primary without the catalog "still adds copies and voters, but takes no vote away".
// The backup has restarted since the catalog's last record, so it may remove no voter when the primary is lost.
func TestALostCopyIsReplacedWhileARemovalWaitsForTheCatalog(t *testing.T) {
	for name, catalogDown := range map[string]bool{"without the catalog": true, "control, with it": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 5)
				c.create(consensusSpec(""))
				primary := c.awaitRedundant()
				s := c.consensusRedundantAt(primary)
				backup := c.machines[s.Members[slices.IndexFunc(s.Members, func(m status.MemberStatus) bool { return m.Role == status.RoleBackup })].Node[0]-'a']
				for range 2 { // one restart is enough once the log's floor has risen
					c.powerOff(backup)
					c.boot(backup)
					time.Sleep(5 * time.Second)
					c.awaitRedundant()
				}
				record, _ := c.registry.Service(serviceName)
				for _, m := range c.machines {
					if catalogDown {
						m.oldRecord.Store(&record)
					}
				}
				c.powerOff(primary)
				time.Sleep(10 * time.Minute)
				if copies, _ := c.consensusLiveCopies(backup); copies < 2 {
					t.Errorf("ten minutes after one failure there is %d copy, and three other nodes are up", copies)
				}
			})
		})
	}
}
