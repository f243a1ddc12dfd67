package placement_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
)

func TestACrowdWithNoNearCopyGetsOneAtItsFirstReport(t *testing.T) {
	for reads, atOnce := range map[float64]bool{1000: true, 30: false} {
		w := newWorld(t, "a1", "a2")
		step, _ := w.run(map[id.Site]placement.Demand{"b1": {CopyReads: reads}}, time.Second)
		if (step.Kind == placement.AddCopy) != atOnce {
			t.Errorf("%v reads lead to %+v", reads, step)
		}
	}
}

func TestSwingsHoldUpNoReplacementOfARegionsOnlyCopy(t *testing.T) {
	readers := func(site id.Site) map[id.Site]placement.Demand {
		return map[id.Site]placement.Demand{site: {CopyReads: 1000}}
	}
	for _, hasAnother := range []bool{false, true} {
		w := newWorld(t, "a1", "a2", "b1")
		w.run(readers("a1"), time.Minute)
		w.run(readers("b1"), time.Minute)
		w.planner.Memory.LastCopy = w.Now
		if hasAnother {
			w.Nodes = append(w.Nodes, placement.Node{Name: "b2-2", Site: "b2", Usable: true, Holds: placement.Ready})
		}
		w.Nodes = append(w.Nodes, placement.Node{Name: "b1-2", Site: "b1", Usable: true, Free: roomy})
		lost := w.node("b1")
		lost.Holds, lost.Usable, lost.Away = placement.Arriving, false, true
		if step, outlook := w.run(readers("b1"), 5*time.Second); (step.Node == "b1-2") == hasAnother {
			t.Errorf("with another copy in the region (%t), the steps are %+v", hasAnother, outlook.Steps)
		}
	}
}

func TestABusyServicesCopyIsBuiltBesideItsNearVoterAndNotOnIt(t *testing.T) {
	for busy, want := range map[bool]id.Node{true: "a2-2", false: "a2"} {
		w := newWorld(t, "a1", "b1")
		w.Nodes = append(w.Nodes, placement.Node{Name: "a2-2", Site: "a2", Usable: true, Free: roomy})
		w.Busy, w.node("a2").Holds, w.node("a2").Votes = busy, placement.Log, true
		w.expect(map[id.Site]placement.Demand{"a1": {Writes: 1000}, "a2": {CopyReads: 1000}}, placement.AddCopy, want)
	}
}
