package mover

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/id"
)

func (w *world) relieve(off, target id.Node) (refusal string) {
	w.Plan, refusal = w.Relieve(*w.at(off), *w.at(target), "it is crowded")
	return refusal
}

func TestARelievedNodeGivesUpItsPartAndNoOtherDoes(t *testing.T) {
	for _, c := range []struct {
		off, target id.Node
		shape       string
	}{
		{"a1", "a2", "a2:P b1:V c1:W"},
		{"a1", "b1", "a1:V b1:P c1:W"},
		{"a1", "c1", "b1:V c1:P d1:W"},
		{"b1", "b2", "a1:P b2:V c1:W"},
		{"b1", "d1", "a1:P b1:W d1:V"},
	} {
		for _, copies := range []int{2, 3, 5} {
			w := newWorld(t, 1, "a1", "a2", "b1", "b2", "c1", "d1")
			w.MaxCopies = copies
			w.settle()
			if refusal := w.relieve(c.off, c.target); refusal != "" {
				t.Fatalf("%+v: %s", c, refusal)
			}
			w.expect(c.shape)
		}
	}
}

func TestNoNodeIsRelievedOntoASiteThatHasACopy(t *testing.T) {
	w := newWorld(t, 1, "a1", "a2", "b1", "b2", "c1")
	w.settle()
	for off, target := range map[id.Node]id.Node{"a1": "b2", "b1": "a2", "c1": "a2"} {
		if w.relieve(off, target) == "" {
			t.Errorf("%s may give its part to %s", off, target)
		}
	}
}

func TestAGroupEndsRedundantWhicheverNodeIsLostDuringARelief(t *testing.T) {
	names := []id.Node{"a1", "a2", "b1", "b2", "c1", "d1", "e1", "f1"}
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t, rapid.IntRange(1, 2).Draw(t, "f"), names...)
		w.MaxCopies = w.F + rapid.IntRange(1, 3).Draw(t, "spare copies")
		w.settle()
		w.relieve(rapid.SampledFrom([]id.Node{"a1", "b1"}).Draw(t, "off"), rapid.SampledFrom(names).Draw(t, "target"))
		for range rapid.IntRange(0, 12).Draw(t, "steps") {
			w.step()
			if rapid.Bool().Draw(t, "catches up") {
				w.catchUp()
			}
		}
		if lost := rapid.SampledFrom(names).Draw(t, "lost"); lost != w.Primary {
			w.at(lost).Down = ForgetCopyAfter
		}
		w.settle()
		if !w.Redundant() || w.Plan != (Plan{}) || w.count(Node.isFull) > w.MaxCopies {
			t.Fatalf("the group is %q with plan %+v, after %q", w.shape(), w.Plan, w.steps)
		}
	})
}

func TestANewBackupPassesOverACrowdedNodeOnlyForOneNearEnough(t *testing.T) {
	for toll, shape := range map[time.Duration]string{
		10 * time.Millisecond: "a1:P b1:V c1:W", 30 * time.Millisecond: "a1:P b1:W c1:V",
	} {
		w := newWorld(t, 1, "a1", "b1", "c1")
		w.Crowding = func(node id.Node) time.Duration { return map[id.Node]time.Duration{"b1": toll}[node] }
		w.expect(shape)
	}
	w := newWorld(t, 1, "a1", "b1", "c1")
	w.Crowding = func(id.Node) time.Duration { return time.Hour }
	w.expect("a1:P b1:V c1:W")
}

func TestAReliefPassesTheLimitOnCopiesOnlyIfThatAllowsNoSpare(t *testing.T) {
	w := newWorld(t, 1, "a1", "a2", "b1", "c1", "d1")
	w.MaxCopies = 3
	w.ask(AddCopyAt, "d")
	w.expect("a1:P b1:V c1:W d1:C")
	if w.relieve("a1", "a2") == "" {
		t.Error("a fourth copy may begin")
	}
	if refusal := w.relieve("a1", "b1"); refusal != "" {
		t.Errorf("a handover is refused: %s", refusal)
	}
}
