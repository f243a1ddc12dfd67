package inprocess

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

func TestOnlyATenantsServiceAvoidsANodeThatRefusesTenants(t *testing.T) {
	t.Parallel()
	for name, owner := range map[string]id.Tenant{"the operator's": "", "a tenant's": "acme"} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 4, func(from, to byte) time.Duration {
					return time.Duration(max(from, to)-'a') * 10 * time.Millisecond
				})
				nearest := c.machines[1]
				c.tenant = owner
				c.registry.editNode(1, func(n *catalog.Node) { n.NoTenants = "its containers have no limits" })
				c.create(awakeSpec(""))
				if used := c.awaitRedundantAt(c.machines[0]).Member(nearest.Name).Up; used != (owner == "") {
					t.Errorf("for the owner %q, the node's being a member is %v", owner, used)
				}
			})
		})
	}
}
