package inprocess

import (
	"slices"
	"testing"
	"time"
)

// The catalog and the present group are never harmed. The former members are restored with the old list of nodes,
// and lose power a few times before they are connected again. The present group must be the one that goes on.
func TestASecondGroupDoesNotDisplaceThePresentOne(t *testing.T) {
	for name, powerLosses := range map[string]int{"after eight power losses": 8, "control, after none": 0} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 6)
				c.leaveOldDisksBehind()
				former, present := c.machines[:3], c.machines[3:]
				c.consensusBook(present[0], "saved")
				for _, m := range former {
					m.oldNodes = c.registry.nodes[:3]
					c.separate(m, present...)
					c.boot(m)
				}
				for i := range powerLosses {
					time.Sleep(15 * time.Second)
					c.powerOff(former[i%3])
					c.boot(former[i%3])
				}
				time.Sleep(15 * time.Second)

				c.consensusMend()
				for _, m := range former {
					m.oldRecord.Store(nil)
				}
				time.Sleep(time.Minute)
				if customers := c.consensusCustomers(present[0]); !slices.Contains(customers, "saved") {
					record, _ := c.registry.Service(serviceName)
					t.Errorf("an acknowledged write is lost: the bookings are %q, and the catalog lists the voters %v", customers, record.Voting.Voters)
				}
			})
		})
	}
}
