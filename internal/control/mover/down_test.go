package mover

import (
	"testing"

	"github.com/driftwell/driftwell/internal/id"
)

func TestAServiceThatIsDownCopiesWhereItCanSoonest(t *testing.T) {
	w := newWorld(t, 1, "a", "b", "c")
	expect := func(want id.Node) {
		t.Helper()
		if got, _ := w.repairCopy(); got.Name != want {
			t.Errorf("the copy goes to %q, and not to %q", got.Name, want)
		}
	}
	w.IsDown, w.Crowded = true, []id.Node{"b"}
	expect("c")
	w.Crowded = []id.Node{"b", "c"}
	expect("b")

	b := w.at("b")
	b.Member, b.Full, b.Down = true, true, ReplaceLearnerAfter
	expect("c")
	w.IsDown = false
	expect("")
}
