package inprocess

import (
	"fmt"
	"testing"
	"time"
)

func TestAPartitionBesideALostVoterNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, distrusts := range []bool{false, true} {
		for lost := range 3 {
			t.Run(fmt.Sprintf("distrusts memory: %t, lost: %d", distrusts, lost), func(t *testing.T) {
				inBubble(t, func(t *testing.T) {
					c := newCluster(t, 1, 3)
					c.distrustsMemory = distrusts
					for _, m := range c.machines {
						c.powerOff(m)
						c.boot(m)
					}
					time.Sleep(time.Second)
					c.create(awakeSpec(""))
					c.awaitRedundant()
					c.powerOff(c.machines[lost])
					survivor := c.machines[(lost+1)%3]
					c.book(survivor, "before")
					c.isolate(survivor, true)
					time.Sleep(2 * time.Second)
					c.isolate(survivor, false)
					healed := time.Now()
					c.book(survivor, "after")
					t.Logf("writes went on after %v", time.Since(healed))
				})
			})
		}
	}
}
