package placement_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// Eight instances have their users at a1, and would keep three processors busy. Each node has two.
func TestSomeBusyInstancesLeaveAMachineThatTheyCrowd(t *testing.T) {
	if testkit.KnownBug(t, "8 primaries are at a1") {
		return
	}
	const cores, coresEach, reportEvery = 2, 0.375, 10
	var instances []*world
	for range 8 {
		w := newWorld(t, "a1", "a2")
		w.Instance, w.MaxCopies, w.CPUs = true, 2, coresEach/2
		instances = append(instances, w)
	}
	primaries := map[id.Node]float64{"a1": 8}
	for second := range 300 {
		for i := 0; second%reportEvery == 0 && i < len(instances); i++ {
			for _, node := range []id.Node{"a1", "a2"} {
				instances[i].node(node).Free.CPUs = max(cores-coresEach*primaries[node], 0)
			}
		}
		for _, w := range instances {
			w.delay = 0
			if coresEach*primaries[w.Primary] > cores {
				w.delay = 10 * time.Second
			}
			if step, _ := w.run(map[id.Site]placement.Demand{"a1": {Writes: 50}}, time.Second); step.Kind == placement.Move {
				w.planner.Took(w.Now, step)
				primaries[w.Primary]--
				w.Primary = step.Node
				primaries[w.Primary]++
				t.Logf("after %d s, the primaries are %v", second, primaries)
			}
		}
	}
	for node, count := range primaries {
		if coresEach*count > cores {
			t.Errorf("%v primaries are at %s", count, node)
		}
	}
}
