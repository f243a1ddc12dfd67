package status

import (
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

func TestACopyThatLacksItsImageIsNotRedundancy(t *testing.T) {
	for _, lacks := range []bool{false, true} {
		c := Reports{Best: "a", Reports: map[id.Node]Report{}}
		c.Record.Spec.F = 1
		var members []driver.MemberStatus
		for node, kind := range map[id.Node]driver.Kind{"a": driver.Full, "b": driver.Full, "c": driver.Witness} {
			members = append(members, driver.MemberStatus{Member: group.Member{Node: node, Site: id.Site(node), Kind: kind, Voter: true}, CaughtUp: true})
		}
		for _, m := range members {
			r := Report{Running: true, LacksImage: lacks && m.Node == "b"}
			r.Group.Members, r.Group.Admitted, r.Group.HasCopy = members, true, m.Kind == driver.Full
			c.Reports[m.Node] = r
		}
		if got := c.Status().Redundant; got == lacks {
			t.Errorf("with lacks = %t, redundant = %t", lacks, got)
		}
	}
}
