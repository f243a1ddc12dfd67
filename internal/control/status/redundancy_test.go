package status

import (
	"strings"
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

// Each node is at the site of its first letter. D is down, and u has yet to hear of the last change of voters.
func TestAServiceIsRedundantOnlyIfAQuorumOutlivesAnySite(t *testing.T) {
	for voters, want := range map[string]bool{
		"a b c": true, "a b c d": true, "a b1 b2 c": false, "a b c D": false, "a b u": false,
	} {
		c := Reports{Best: "a", Reports: map[id.Node]Report{}}
		c.Record.Spec.F = 1
		var members []driver.MemberStatus
		for node := range strings.FieldsSeq(voters) {
			members = append(members, driver.MemberStatus{Member: group.Member{Node: id.Node(node), Site: id.Site(node[:1]), Kind: driver.Full, Voter: true}, CaughtUp: true})
			members[len(members)-1].Uninformed = node == "u"
		}
		for _, m := range members {
			r := Report{Running: m.Node != "D"}
			r.Role, r.Group.Members, r.Group.Admitted, r.Group.HasCopy = RolePrimary, members, true, true
			c.Reports[m.Node] = r
		}
		if got := c.Status(); got.Redundant != want || (got.Problem == "") != want {
			t.Errorf("with voters %s, redundant = %t and the problem is %q", voters, got.Redundant, got.Problem)
		}
	}
}

func TestAMemberWhoseDiskIsOnlySlowIsStillRedundancy(t *testing.T) {
	for unfit, want := range map[string]bool{SlowDisk: true, "the node's disk is full": false} {
		c := Reports{Best: "a", Reports: map[id.Node]Report{}}
		c.Record.Spec.F = 1
		var members []driver.MemberStatus
		for _, node := range []id.Node{"a", "b", "c"} {
			m := group.Member{Node: node, Site: id.Site(node), Kind: driver.Full, Voter: true}
			members = append(members, driver.MemberStatus{Member: m, CaughtUp: true})
		}
		for node, why := range map[id.Node]string{"a": "", "b": "", "c": unfit} {
			r := Report{Running: true, Unfit: why}
			r.Role, r.Group.Members, r.Group.Admitted, r.Group.HasCopy = RolePrimary, members, true, true
			c.Reports[node] = r
		}
		if got := c.Status(); got.Redundant != want || len(got.Warnings) != 1 {
			t.Errorf("if %s, redundant = %t, with the warnings %q", unfit, got.Redundant, got.Warnings)
		}
	}
}
