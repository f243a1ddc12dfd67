package inprocess

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
)

const limping = "its links lose 15% of its packets"

// The clock is the simulation's, so the time that is allowed does not depend on the machine.
func TestALimpingPrimaryHandsOverAtOnceAndIsThenReplaced(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, byAlphabet)
		c.create(awakeSpec(""))
		old := c.awaitRedundant()
		saved := c.bookMany(old, "saved", 5)
		old.host.Limp.Set(limping)
		began := time.Now()
		c.await("another primary", func(s status.Service) bool { return s.Primary.Node != "" && s.Primary.Node != old.Name })
		if took := time.Since(began); took > time.Second {
			t.Errorf("the handover took %v", took)
		}
		c.await("its replacement", func(s status.Service) bool {
			return s.Redundant && !slices.ContainsFunc(s.Members, func(m status.MemberStatus) bool { return m.Node == old.Name })
		})
		if lost := c.missing(old, saved); len(lost) > 0 {
			t.Errorf("%q are lost", lost)
		}
	})
}

func TestALimpingPrimaryGoesToItsNeighbourIfThatIsSound(t *testing.T) {
	for name, sound := range map[string]bool{"sound": true, "limping too": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 5, byAlphabet)
				old, neighbour := c.machines[0], c.machines[4]
				c.relocate(neighbour, old.Site)
				c.create(awakeSpec(""))
				c.awaitRedundant()
				if !sound {
					neighbour.host.Limp.Set(limping)
				}
				old.host.Limp.Set(limping)
				time.Sleep(time.Minute)
				if now := c.awaitRedundant(); now == old || (now == neighbour) != sound {
					t.Errorf("the primary has gone from %s to %s", old.Name, now.Name)
				}
			})
		})
	}
}

func TestAPrimaryStaysWhileEveryNodeLimps(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 5)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		time.Sleep(time.Minute) // until what the nodes said during the deploy is out of date
		changes := func() int { return c.count("handover-started") + c.count("copy-started") }
		before := changes()
		for _, m := range c.machines {
			m.host.Limp.Set(limping)
		}
		if time.Sleep(5 * time.Minute); changes() != before {
			t.Errorf("there were %d handovers and copies", changes()-before)
		}
	})
}
