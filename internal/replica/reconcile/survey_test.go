package reconcile

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

type allAlive struct{}

func (allAlive) Alive(id.Node) bool        { return true }
func (allAlive) RTT(id.Node) time.Duration { return time.Millisecond }

func TestACopyThatHoldsTheLogBackIsReplaced(t *testing.T) {
	for _, filling := range []bool{false, true} {
		f := Facts{Self: "a", Spec: &spec.Spec{F: 1, Copies: 5}, LogFilling: filling, Revoked: func(id.Node) bool { return false }, Peers: allAlive{}}
		for node, kind := range map[id.Node]driver.Kind{"a": driver.Full, "b": driver.Full, "c": driver.Witness} {
			f.Nodes = append(f.Nodes, catalog.Node{Name: node, Site: id.Site(node)})
			f.Members = append(f.Members, driver.MemberStatus{
				Member: group.Member{Node: node, Site: id.Site(node), Kind: kind, Voter: true}, Up: true, HasCopy: kind == driver.Full, CaughtUp: node != "b",
			})
		}
		s, began := Surveyor{DownSince: map[id.Node]time.Time{}}, time.Now()
		if step := mover.Next(s.Survey(began, f)); step.Action != mover.Wait {
			t.Errorf("at first the step is %+v", step)
		}
		step := mover.Next(s.Survey(began.Add(mover.ReplaceCopyAfter), f))
		if replaced := step.Action == mover.AddCopy && step.Node.Name == "c"; replaced != filling {
			t.Errorf("with filling = %t, the step is %+v", filling, step)
		}
	}
}
