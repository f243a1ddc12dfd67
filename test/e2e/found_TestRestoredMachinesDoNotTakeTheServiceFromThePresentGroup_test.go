package e2e_test

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/rig"
)

// The service leaves a, b and c for d, e and f. The first three are restored from disks that were saved before the others
// joined, while the catalog is down, and are killed a few times. No disk of the catalog or of the present group is touched.
func TestRestoredMachinesDoNotTakeTheServiceFromThePresentGroup(t *testing.T) {
	t.Parallel()
	topology := rig.Sites(30*time.Millisecond, "a", "b", "c", "d", "e", "f")
	rtt := topology.RTTMillis
	rtt["a"]["b"], rtt["a"]["c"], rtt["b"]["c"], rtt["d"]["e"], rtt["d"]["f"], rtt["e"]["f"] = 5, 9, 9, 5, 9, 9
	c, ctx := rig.Up(t, topology), t.Context()
	s := c.Deploy(rig.Quaystall().With(rig.Spec{"placement": "manual"}), "--primary", "a")
	former, present := []string{"c-1", "b-1", "a-1"}, []string{"d-1", "e-1", "f-1"}
	s.Await("members at a, b and c", func(reported status.Service) bool {
		return len(reported.Members) == 3 && reported.Member("b-1").Voter && reported.Member("c-1").Voter && reported.Redundant
	})
	faults.Together(c, c.SaveDisk, former...)
	faults.Abandon(s, former...)
	for _, node := range former {
		c.Run("node", "drain", "--undo", node)
	}
	book(s, "d-1", 1, "saved")

	faults.Together(c, c.RestoreDisk, former...)
	for _, node := range c.Nodes() {
		if slices.Contains(former, node.Name) {
			consensusForgetNodes(c, node, present)
			for _, other := range present {
				c.Must(c.Cut(ctx, node.Name, other, false))
			}
		}
	}
	c.Must(c.Stop(ctx, devcluster.Catalog))
	faults.Together(c, c.Start, former...)
	redundant := func(reported status.Service) bool { return reported.Redundant && reported.Problem == "" }
	for i := range 10 {
		if _, formed := consensusSoon(s, former[i%3], 20*time.Second, redundant); !formed {
			break
		}
		c.Must(c.Kill(ctx, former[i%3]))
		c.Must(c.Start(ctx, former[i%3]))
		time.Sleep(time.Second)
	}

	c.Must(c.Heal(ctx))
	c.Must(c.Start(ctx, devcluster.Catalog))
	time.Sleep(15 * time.Second)
	reported, _ := consensusSoon(s, "d-1", 20*time.Second, redundant)
	if bookings := countBookings(s, "d-1", 1); bookings != 1 {
		t.Errorf("an acknowledged write is lost: there are %d bookings, and the primary is %s", bookings, reported.Primary.Node)
	}
}
