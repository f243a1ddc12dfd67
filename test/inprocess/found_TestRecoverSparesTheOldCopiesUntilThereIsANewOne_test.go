package inprocess

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/testkit"
)

// After a recovery, the other old copy must stay until the new incarnation has a second one.
func TestRecoverSparesTheOldCopiesUntilThereIsANewOne(t *testing.T) {
	for name, sites := range map[string]int{"there is a spare site": 4, "control, there is none": 3} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, sites, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 40 * time.Millisecond })
				time.Sleep(2 * time.Second)
				c.create(consensusSpec(""))
				c.consensusBook(c.machines[0], "saved")
				time.Sleep(10 * time.Second)
				for _, m := range c.machines {
					c.powerOff(m)
					if m.Name != "c" { // the witness never returns
						c.boot(m)
					}
				}
				c.consensusRecover(c.machines[0])
				var record catalog.Service
				testkit.Polling{Every: time.Millisecond, For: patience}.Await(t, "new members", func() bool {
					record, _ = c.registry.Service(serviceName)
					return len(record.Members) == sites-1
				})
				// The founder is lost while it is being copied.
				founder, other := c.machines[record.Founder[0]-'a'], c.machines['b'-record.Founder[0]]
				c.powerOff(founder)
				time.Sleep(30 * time.Second)
				if _, err := other.operator.PlanRecovery(t.Context(), serviceName); err != nil {
					t.Errorf("the old copy at %s went before a new one was made, which leaves it %q: %v", other.Name, testkit.Must(other.disk.List("services")), err)
				}
			})
		})
	}
}
