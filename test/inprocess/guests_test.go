package inprocess

import (
	"testing"
	"time"
)

// A restore of a guest's memory breaks its sessions just as a partition does. It must still keep its votes.
func TestAPartitionBesideALostVoterNeedsNoOperator(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		for _, m := range c.machines {
			c.powerOff(m)
			m.distrustsMemory = true
			c.boot(m)
		}
		time.Sleep(time.Second)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		c.powerOff(c.machines[0])
		for _, survivor := range c.machines[1:] {
			c.book(survivor, "before the partition of "+string(survivor.Name))
			c.isolate(survivor, true)
			time.Sleep(2 * time.Second)
			c.isolate(survivor, false)
			c.book(survivor, "after the partition of "+string(survivor.Name))
		}
	})
}
