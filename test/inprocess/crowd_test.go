package inprocess

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
)

func TestAMomentWithoutAQuorumThrowsNoStartAway(t *testing.T) {
	t.Parallel()
	for outage, resignations := range map[time.Duration]int{1500 * time.Millisecond: 0, 5 * time.Second: 1} {
		t.Run(outage.String(), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, declared := newCluster(t, 1, 3), specWith("5s", "")
				declared.Env = map[string]string{startEnv: "10s"}
				c.create(declared)
				primary := c.awaitRedundant()
				c.await("sleep", func(s status.Service) bool { return s.Asleep })
				time.Sleep(time.Minute)
				c.processes.Go(func() { c.tryToBook(primary, "waking") })
				time.Sleep(2 * time.Second)

				// Nobody hears anybody, so no other member can be elected either.
				for _, cut := range []bool{true, false} {
					for _, m := range c.machines {
						c.isolate(m, cut)
					}
					time.Sleep(outage)
				}
				c.bookMany(primary, "after", 1)
				cutShort := int(primary.platform.cutShort.Load())
				if c.count("resigned") != resignations || cutShort != resignations {
					t.Errorf("the leader resigned %d times, and %d starts were cut short", c.count("resigned"), cutShort)
				}
			})
		})
	}
}
