package driver

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (n *testNode) noteArrival(last group.Position, _ time.Time) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.arrived = last.Index
}

// These drivers never speculate, like one whose copy is behind.
func TestOnlyAFollowerWithACopyReportsArrivals(t *testing.T) { testkit.Bubble(t, reportArrivals) }

func reportArrivals(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.form(1)
	c.write(10, 100)
	c.whole()
	primary := c.primary()
	last := primary.driver.Status().Last
	c.mu.Lock()
	defer c.mu.Unlock()
	replica, witness := c.nodes[1], c.nodes[2]
	if primary.arrived != 0 || replica.arrived != last || witness.arrived != 0 {
		t.Errorf("of %d entries, the primary, replica and witness reported %d, %d and %d",
			last, primary.arrived, replica.arrived, witness.arrived)
	}
}
