package mover

import (
	"testing"

	"github.com/driftwell/driftwell/internal/id"
)

// movingOverseas has y and z as a continent of their own. z is to get the primary, and a copy is on its way to y1.
func movingOverseas(t *testing.T, more ...id.Node) *world {
	w := newWorld(t, 1, append([]id.Node{"a1", "b1", "c1", "y1", "z1"}, more...)...)
	w.expect("a1:P b1:V c1:W")
	*w.at("z1") = Node{Name: "z1", Site: "z", Member: true, Full: true, HasCopy: true, CaughtUp: true}
	*w.at("y1") = Node{Name: "y1", Site: "y", Member: true, Full: true}
	w.Plan = Plan{Primary: "z1", Reason: "demand"}
	return w
}

// settleWithout takes steps while all members but one catch up.
func (w *world) settleWithout(slow id.Node) {
	for range 30 {
		w.step()
		for i := range w.Nodes {
			w.Nodes[i].CaughtUp = w.Nodes[i].Member && w.Nodes[i].Name != slow
		}
	}
}

func TestAMoveGetsANearVoterBesideACopyInTransit(t *testing.T) {
	w := movingOverseas(t, "y2")
	w.settleWithout("y1")
	if w.Primary != "z1" || !w.hasVoterAt("y") {
		t.Fatalf("meanwhile the group is %q", w.shape())
	}
	w.expect("a1:V b1:C y1:V z1:P")
}

func TestAMoveWaitsForTheCopyOfItsOnlyNearVoter(t *testing.T) {
	w := movingOverseas(t)
	w.settleWithout("y1")
	if w.shape() != "a1:P b1:V c1:W y1:C z1:C" {
		t.Fatalf("meanwhile the group is %q", w.shape())
	}
	w.expect("a1:C b1:C c1:W y1:V z1:P")
}

func TestAPrimaryThatMustLeaveWaitsForNoNearVoter(t *testing.T) {
	w := movingOverseas(t)
	w.at("a1").Draining = true
	w.settleWithout("y1")
	if w.Primary != "z1" {
		t.Fatalf("the group is %q", w.shape())
	}
}

func TestThePlannersMoveIsAbandonedIfItsNearVoterNeverCatchesUp(t *testing.T) {
	w := movingOverseas(t)
	w.at("y1").Full = false
	w.settleWithout("y1")
	w.TransfereeWaited = ArrangeFor
	w.settleWithout("y1")
	if w.Primary != "a1" || w.Plan != (Plan{}) {
		t.Fatalf("the group is %q, with the plan %+v", w.shape(), w.Plan)
	}
}

func TestASuccessorSoonHasAVoterBesideTheLostPrimary(t *testing.T) {
	w := movingOverseas(t, "z2")
	w.expect("a1:C b1:C c1:W y1:V z1:P")
	w.Primary, w.at("z1").Down = "y1", ReplaceNearVoterAfter
	w.settleWithout("z1")
	if !w.hasVoterAt("z") || w.count(Node.isVoter) != 3 {
		t.Fatalf("the group is %q", w.shape())
	}
}

func TestASuccessorSoonHasAVoterBesideACopyInTransit(t *testing.T) {
	w := movingOverseas(t, "y2")
	w.at("z1").Voter, w.at("b1").Voter = true, false
	w.Primary, w.Plan, w.at("a1").Down = "z1", Plan{}, ReplaceNearVoterAfter
	w.settleWithout("y1")
	if !w.hasVoterAt("y") || w.count(Node.isVoter) != 3 {
		t.Fatalf("the group is %q", w.shape())
	}
}

// A move leaves the near voter unrecorded. Four voters would need a far one for each commit.
func TestFarVotersAreExchangedOnlyOnceBothStepsCanFollowAtOnce(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "m1", "z1")
	w.at("m1").Draining = true
	w.expect("a1:P b1:V z1:W")
	w.at("m1").Draining, w.at("m1").Unrecorded, w.at("b1").Unrecorded = false, true, true
	w.expect("a1:P b1:V m1:w z1:W")
	w.at("b1").Unrecorded = false
	w.expect("a1:P b1:V m1:W")

	w.at("b1").Unrecorded, w.at("z1").Unrecorded, w.at("m1").Down = true, true, ReplaceVoterAfter
	w.settle()
	if !w.at("z1").Voter {
		t.Errorf("a repair waits for the catalog: the group is %q", w.shape())
	}
}
