package inprocess

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/testkit"
)

// With f = 0, one bit of the primary's log rots, and its copy is sound. Another copy has been off for a while.
func TestRecoverPrefersTheNewerCopyToTheSounderLog(t *testing.T) {
	for name, staleCopyIsUp := range map[string]bool{"a stale copy is up": true, "control, it stays off": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 2)
				primary, stale := c.machines[0], c.machines[1]
				c.create(consensusSpec("f: 0\n"))
				c.consensusAsk(primary, mover.AddCopyAt, stale.Site)
				time.Sleep(10 * time.Second)
				c.powerOff(stale)
				for i := range 20 {
					c.consensusBook(primary, fmt.Sprint("saved ", i))
				}
				primary.stop()
				<-primary.stopped
				for _, path := range primary.disk.Files() {
					if strings.HasSuffix(path, ".wal") {
						testkit.Check(t, primary.disk.FlipBit(path, 2000, 0))
					}
				}
				c.boot(primary)
				if staleCopyIsUp {
					c.boot(stale)
				}
				c.consensusRecover(primary)
				if customers := c.consensusCustomers(primary); len(customers) != 20 {
					t.Errorf("%d of 20 acknowledged writes are left, though a sound copy had them all", len(customers))
				}
			})
		})
	}
}
