package inprocess

import (
	"testing"
	"time"
)

// Former members that can reach neither the catalog nor a node that knows of the move must not acknowledge a write.
func TestFormerMembersAcknowledgeNothingWithoutTheCatalog(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 6)
		c.leaveOldDisksBehind()
		for _, m := range c.machines[:3] {
			m.oldNodes = c.registry.nodes[:3]
			c.separate(m, c.machines[3:]...)
			c.boot(m)
		}
		time.Sleep(30 * time.Second)
		if s, _ := c.machines[0].operator.Status(t.Context(), serviceName); s.Primary.Node != "" {
			t.Errorf("the former members have elected %s", s.Primary.Node)
		}
	})
}
