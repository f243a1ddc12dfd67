package placement_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
)

// Sites with the same first letter are neighbours. Each has one node, of its name.
var network = placement.NewNetwork([]id.Site{"a1", "a2", "b1", "b2", "c1", "c2"}, func(a, b id.Site) time.Duration {
	if a[0] == b[0] {
		return 10 * time.Millisecond
	}
	return 150 * time.Millisecond
})

var (
	strongCrowd = map[id.Site]placement.Demand{"b1": {Writes: 200, PrimaryReads: 800}}
	roomy       = placement.Resources{DiskBytes: 100, MemoryBytes: 100, CPUs: 8}
)

type world struct {
	t *testing.T
	placement.Situation
	planner placement.Planner
	// delay is what each request waits beyond its round trip.
	delay time.Duration
	// streamsAt is what each site's gateway says is open there.
	streamsAt map[id.Site]int
}

// newWorld has its primary at the first of the copies.
func newWorld(t *testing.T, copies ...id.Node) *world {
	w := &world{t: t, Situation: placement.Situation{
		Now: time.Unix(1e9, 0).UTC(), Network: network, History: &placement.History{}, F: 1, MaxCopies: 5, Primary: copies[0],
		Needs: placement.Resources{DiskBytes: 10, MemoryBytes: 10, CPUs: 2},
	}}
	for _, name := range []id.Node{"a1", "a2", "b1", "b2", "c1", "c2"} {
		w.Nodes = append(w.Nodes, placement.Node{Name: name, Site: id.Site(name), Usable: true, Free: roomy})
	}
	for _, name := range copies {
		w.node(name).Holds = placement.Ready
	}
	return w
}

func (w *world) node(name id.Node) *placement.Node {
	return &w.Nodes[slices.IndexFunc(w.Nodes, func(n placement.Node) bool { return n.Name == name })]
}

// run sends demand until a step is due, or for a time. It does not take the step.
func (w *world) run(demand map[id.Site]placement.Demand, limit time.Duration) (step placement.Step, outlook placement.Outlook) {
	for end, due := w.Now.Add(limit), false; !due && w.Now.Before(end); step, due = outlook.Due() {
		w.Now = w.Now.Add(time.Second)
		for site, count := range demand {
			w.History.Add(w.Now, site, time.Second, placement.Count{
				Demand: count, Delay: count.Total() * w.delay.Seconds(), Streams: w.streamsAt[site],
			})
		}
		outlook = w.planner.Look(w.Situation)
	}
	return step, outlook
}

func (w *world) expect(demand map[id.Site]placement.Demand, kind placement.Kind, node id.Node) placement.Step {
	w.t.Helper()
	step, outlook := w.run(demand, 2*time.Minute)
	if step.Kind != kind || step.Node != node {
		w.t.Fatalf("want %q at %q, got %+v", kind, node, outlook.Steps)
	}
	return step
}

func TestReadsAtACopyMoveNoPrimary(t *testing.T) {
	demand := map[id.Site]placement.Demand{"a1": {Writes: 100}, "b1": {CopyReads: 5000}}
	w := newWorld(t, "a1", "a2")
	w.expect(demand, placement.AddCopy, "b1")
	w.node("b1").Holds = placement.Ready
	w.expect(demand, "", "")
}

func TestAMoveSaysWhy(t *testing.T) {
	step := newWorld(t, "a1", "a2", "b1").expect(strongCrowd, placement.Move, "b1")
	want := "b1 and the sites near it have sent 100% of requests for 2s; mean wait 152 → 10 ms"
	if step.Reason != want || step.Plan().Reason != want {
		t.Errorf("the reason is %q", step.Reason)
	}
}

func TestACopyGoesOnlyWhereItFits(t *testing.T) {
	for name, spoil := range map[string]func(*placement.Node){
		"disk":   func(n *placement.Node) { n.Free.DiskBytes = 9 },
		"memory": func(n *placement.Node) { n.Free.MemoryBytes = 9 },
		"cpu":    func(n *placement.Node) { n.Free.CPUs = 1 },
		"down":   func(n *placement.Node) { n.Usable = false },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "a1", "a2")
			spoil(w.node("b1"))
			w.expect(strongCrowd, placement.AddCopy, "b2")
		})
	}
	w := newWorld(t, "a1", "a2")
	w.Nodes = slices.DeleteFunc(w.Nodes, func(n placement.Node) bool { return n.Site[0] == 'b' })
	w.expect(strongCrowd, "", "")
}

func TestAMoveDoesNotWaitForACopyInTransit(t *testing.T) {
	w := newWorld(t, "a1", "a2", "b2")
	w.node("b1").Holds = placement.Arriving
	w.Nodes = append(w.Nodes, placement.Node{Name: "a witness to be", Site: "b1", Usable: true, Free: roomy})
	w.expect(strongCrowd, placement.Move, "b2")
}

func TestAtTheLimitRoomIsMadeFirst(t *testing.T) {
	w := newWorld(t, "a1", "a2", "c1")
	w.MaxCopies = 3
	if step := w.expect(strongCrowd, placement.DropCopy, "a2"); step.Copy.Node != "b1" || step.Copy.Replaces != "a2" {
		t.Errorf("the permit is %+v", step.Copy)
	}
	w.node("c1").Holds = placement.Lost
	w.expect(strongCrowd, placement.DropCopy, "c1")

	w = newWorld(t, "a1", "a2")
	w.MaxCopies = 2
	w.expect(strongCrowd, "", "")
}

func TestRoomGoesToTheCopyThatItWasMadeFor(t *testing.T) {
	w := newWorld(t, "a1", "a2", "c1")
	w.MaxCopies = 3
	if plan := w.expect(strongCrowd, placement.DropCopy, "a2").Plan(); plan.Drop != "a2" || plan.Add != "b1" {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestRepairsAndOperatorsComeFirst(t *testing.T) {
	for words, obstruct := range map[string]func(*world){
		"repair": func(w *world) { w.Obstacle = "a repair" },
		"paused": func(w *world) { w.planner.Memory.Orders.Paused = true },
		"holds":  func(w *world) { w.planner.Memory.Orders = placement.Orders{}.Moved(w.Now, "a1") },
	} {
		w := newWorld(t, "a1", "a2", "b1")
		obstruct(w)
		if _, outlook := w.run(strongCrowd, placement.HoldFor-time.Second); !strings.Contains(outlook.Steps[0].Waiting, words) {
			t.Errorf("%s: the steps are %+v", words, outlook.Steps)
		}
		if words == "holds" {
			w.expect(strongCrowd, placement.Move, "b1")
		}
	}
}

func TestAPinOutranksDemand(t *testing.T) {
	w := newWorld(t, "a1", "a2", "b1")
	w.planner.Memory.Orders = placement.Order{Verb: placement.Pin, Site: "c1"}.Apply(placement.Orders{Paused: true})
	w.expect(nil, placement.AddCopy, "c1")
	w.node("c1").Holds = placement.Ready
	w.expect(nil, placement.Move, "c1")
	w.Primary = "c1"
	w.expect(strongCrowd, "", "")
}

func TestAnOperatorsCopyIsNeverGivenBack(t *testing.T) {
	w := newWorld(t, "a1", "a2", "b1")
	w.planner.Memory.Orders = placement.Orders{}.Copied(w.Now, "b1", true)
	if step, _ := w.run(nil, time.Hour); step.Kind != placement.DropCopy || step.Node != "a2" {
		t.Fatalf("got %v", step)
	}
	w.node("a2").Holds = placement.Nothing
	if step, _ := w.run(nil, time.Hour); step.Kind != "" {
		t.Fatalf("got %v with only two copies left", step)
	}
}

func TestRegretOutlivesItsPlanner(t *testing.T) {
	w := newWorld(t, "a1", "b1")
	var waits []time.Duration
	for _, to := range []id.Node{"b1", "a1", "b1", "a1", "b1"} {
		began := w.Now
		step := w.expect(map[id.Site]placement.Demand{id.Site(to): {PrimaryReads: 1000}}, placement.Move, to)
		w.planner.Took(w.Now, step)
		waits, w.Primary = append(waits, w.Now.Sub(began)), to

		logged, err := json.Marshal(w.planner.Memory)
		w.planner = placement.Planner{}
		if err != nil || json.Unmarshal(logged, &w.planner.Memory) != nil {
			t.Fatalf("%s: %v", logged, err)
		}
	}
	// The planner is as patient as it gets from the first swing back, and no successor is less so.
	if waits[1] <= 2*waits[0] || waits[2] <= waits[1] || !slices.IsSorted(waits) {
		t.Errorf("moves that were each undone at once waited %v", waits)
	}
}

func TestNoMoveIsMadeForTwoMilliseconds(t *testing.T) {
	w := newWorld(t, "a1", "a2")
	if step, _ := w.run(map[id.Site]placement.Demand{"a2": {Writes: 1000, CopyReads: 4000}}, time.Hour); step.Kind != "" {
		t.Errorf("got %v", step)
	}
}

func TestAMoveIsPricedAtWhatTheLastOneCost(t *testing.T) {
	nextMoveAfter := func(backlog time.Duration) time.Duration {
		w := newWorld(t, "a1", "b1", "b2")
		w.MaxCopies, w.delay, w.WeakReads = 3, 20*time.Millisecond, true
		w.planner.Took(w.Now, w.expect(strongCrowd, placement.Move, "b1"))
		w.Primary, w.delay = "b1", w.delay+backlog
		w.run(strongCrowd, 3*time.Second)
		w.delay -= backlog
		w.run(strongCrowd, time.Minute)
		began := w.Now
		w.expect(map[id.Site]placement.Demand{"b2": strongCrowd["b1"]}, placement.Move, "b2")
		return w.Now.Sub(began)
	}
	if cheap, dear := nextMoveAfter(0), nextMoveAfter(time.Second); cheap > 15*time.Second || dear < time.Minute {
		t.Errorf("a move worth 10 ms came after %v when the last was cheap, and after %v when it was dear", cheap, dear)
	}
}

func TestOpenStreamsMakeAMoveDearer(t *testing.T) {
	moveAfter := func(streams int) time.Duration {
		w := newWorld(t, "a1", "b1")
		w.MaxCopies, w.Streams = 2, streams
		began := w.Now
		w.expect(strongCrowd, placement.Move, "b1")
		return w.Now.Sub(began)
	}
	if none, many := moveAfter(0), moveAfter(15_000); many < none+10*time.Second {
		t.Errorf("the move came after %v without streams, and after %v with many", none, many)
	}
}

func TestChanceAloneMovesNoPrimary(t *testing.T) {
	const seed = 1
	w, random := newWorld(t, "a1", "b1"), rand.New(rand.NewPCG(seed, seed))
	w.MaxCopies = 2
	for range 3600 {
		demand := map[id.Site]placement.Demand{}
		for range 30 {
			site := []id.Site{"a1", "b1"}[random.IntN(2)]
			demand[site] = demand[site].Plus(placement.Demand{PrimaryReads: 1})
		}
		if step, _ := w.run(demand, time.Second); step.Kind != "" {
			t.Fatalf("seed %d: %v", seed, step)
		}
	}
}

func TestARegionsFirstCopyGoesBeforeAnothersSecond(t *testing.T) {
	w := newWorld(t, "a1", "a2", "b1")
	w.Primary = "b1"
	w.expect(map[id.Site]placement.Demand{"b1": {Writes: 1000}, "b2": {CopyReads: 3000}, "c1": {CopyReads: 60}}, placement.AddCopy, "c1")
}

func TestTwoRegionsEarnTheirCopiesTogether(t *testing.T) {
	w := newWorld(t, "a1", "a2")
	demand := map[id.Site]placement.Demand{"a1": {Writes: 100}, "b1": {CopyReads: 20}, "c1": {CopyReads: 18}}
	w.planner.Took(w.Now, w.expect(demand, placement.AddCopy, "b1"))
	w.node("b1").Holds = placement.Arriving
	first := w.Now
	w.expect(demand, placement.AddCopy, "c1")
	if w.Now.Sub(first) > 2*time.Second {
		t.Errorf("the second copy came %v after the first", w.Now.Sub(first))
	}
}

func TestACopyWithoutAPermitEarnsItsPriceAgain(t *testing.T) {
	asksAgainAfter := func(reads float64) time.Duration {
		w, demand := newWorld(t, "a1", "a2"), map[id.Site]placement.Demand{"b1": {CopyReads: reads}}
		w.expect(demand, placement.AddCopy, "b1")
		w.planner.Denied(w.Now, placement.Refused)
		refused := w.Now
		w.expect(demand, placement.AddCopy, "b1")
		return w.Now.Sub(refused)
	}
	if crowd, trickle := asksAgainAfter(1000), asksAgainAfter(5); trickle < 5*crowd {
		t.Errorf("a crowd asked again after %v, and a trickle after %v", crowd, trickle)
	}
}

func TestASiteThatHandsThePrimaryBackIsTriedLessAndLess(t *testing.T) {
	w := newWorld(t, "a1", "a2", "b1")
	w.node("b2").Votes = true
	tries := 0
	for end := w.Now.Add(time.Hour); w.Now.Before(end); {
		step, _ := w.run(strongCrowd, end.Sub(w.Now))
		w.planner.Took(w.Now, step)
		switch step.Kind {
		case placement.Move:
			tries++
		case placement.AddCopy:
			w.node(step.Node).Holds = placement.Arriving
		}
	}
	if tries < 2 || tries > 10 {
		t.Errorf("%d tries in an hour", tries)
	}
}

func TestGatewaysAddUpWheneverTheyReport(t *testing.T) {
	w := newWorld(t, "a1", "a2")
	for i := range 600 {
		// Two gateways at a1 take turns, and b1 reports just after the planner looks.
		w.History.Add(w.Now.Add(time.Duration(i%2)*time.Millisecond), "b1", time.Second, placement.Count{Demand: placement.Demand{Writes: 100}})
		for range 2 {
			w.Now = w.Now.Add(time.Second / 2)
			w.History.Add(w.Now, "a1", time.Second, placement.Count{Demand: placement.Demand{Writes: 50}})
		}
	}
	for site, demand := range w.planner.Look(w.Situation).Demand {
		if math.Abs(demand.Writes-100) > 8 {
			t.Errorf("%s sends 100 writes a second, not %v", site, demand.Writes)
		}
	}
}

func FuzzMemory(f *testing.F) {
	f.Add([]byte(`{"orders":{"pin":"b1","keep":["x"]},"centre":"gone","move_cost":-1,"regrets":99,"paid":{"a1":"2001-09-09T01:46:40Z"}}`))
	f.Add([]byte(`{"regrets":-5,"regretted":"9999-01-01T00:00:00Z"}`))
	f.Fuzz(func(t *testing.T, logged []byte) {
		w := newWorld(t, "a1", "a2", "c1")
		if json.Unmarshal(logged, &w.planner.Memory) == nil {
			step, _ := w.run(strongCrowd, 10*time.Second)
			w.planner.Took(w.Now, step)
		}
	})
}

func TestNoCopyIsDroppedBecauseOfANeighbourThatIsDown(t *testing.T) {
	w := newWorld(t, "a1", "b1", "b2", "c1")
	w.MaxCopies, w.node("b1").Holds, w.node("b1").Usable = 4, placement.Arriving, false
	demand := map[id.Site]placement.Demand{"a1": {Writes: 1000}, "a2": {CopyReads: 1000}, "b1": {CopyReads: 1000}, "c1": {CopyReads: 1000}}
	if step, _ := w.run(demand, time.Minute); step.Node == "b2" {
		t.Errorf("got %v", step)
	}
}

func TestACrowdKeepsItsOnlyCopyWhileABetterOneIsMade(t *testing.T) {
	w := newWorld(t, "a1", "a2", "b1")
	w.MaxCopies, w.StateBytes = 3, 1<<30
	w.expect(map[id.Site]placement.Demand{"a1": {Writes: 100}, "a2": {CopyReads: 300}, "b2": {CopyReads: 3000}}, placement.DropCopy, "a2")
}

func TestTheNearestGatewayReportingFirstIsNoSwing(t *testing.T) {
	w := newWorld(t, "a1", "a2")
	w.run(map[id.Site]placement.Demand{"a1": {Writes: 100}}, time.Second)
	demand := map[id.Site]placement.Demand{"a1": {Writes: 100}, "b1": {Writes: 600, CopyReads: 2400}, "c1": {CopyReads: 300}}
	w.planner.Took(w.Now, w.expect(demand, placement.AddCopy, "b1"))
	w.node("b1").Holds = placement.Arriving
	w.expect(demand, placement.AddCopy, "c1")
}

func TestAClockThatWasAheadHoldsUpNoLaterPlanner(t *testing.T) {
	for name, remember := range map[string]func(*placement.Memory, time.Time){
		"an operator's move": func(m *placement.Memory, then time.Time) { m.Orders = m.Orders.Moved(then, "a1") },
		"an avoided site":    func(m *placement.Memory, then time.Time) { m.Avoided, m.AvoidUntil = "b1", then },
	} {
		w := newWorld(t, "a1", "b1")
		w.node("b2").Usable, w.WeakReads = false, true
		remember(&w.planner.Memory, w.Now.AddDate(0, 0, 200))
		if step, outlook := w.run(strongCrowd, 2*time.Hour); step.Kind != placement.Move {
			t.Errorf("after %s the steps are %+v", name, outlook.Steps)
		}
	}

	w := newWorld(t, "a1", "a2", "b1")
	ahead := w.Now.AddDate(0, 0, 200)
	w.planner.Memory.Paid = map[id.Site]time.Time{"a2": ahead, "b1": ahead}
	if step, _ := w.run(nil, time.Hour); step.Kind != placement.DropCopy {
		t.Errorf("an idle copy is not given back: %v", step)
	}
}

// The bound is that of the scenario swing in test/promises.
func TestDemandThatSwingsEveryFiveSecondsIsChasedOnlyBriefly(t *testing.T) {
	for _, stay := range []int{5, 3, 4, 6, 7} {
		for _, writes := range [][2]float64{{400, 400}, {100, 400}, {400, 100}, {100, 100}, {350, 400}, {400, 350}} {
			const swings = 16
			w, changes := newWorld(t, "a1", "a2"), []string{}
			for second := range stay * swings {
				side := second / stay % 2
				step, outlook := w.run(map[id.Site]placement.Demand{[]id.Site{"b1", "a1"}[side]: {Writes: writes[side]}}, time.Second)
				if _, due := outlook.Due(); !due || step.Kind != placement.AddCopy && step.Kind != placement.Move {
					continue
				}
				w.planner.Took(w.Now, step)
				w.node(step.Node).Holds = placement.Ready
				if step.Kind == placement.Move {
					w.Primary = step.Node
				}
				changes = append(changes, fmt.Sprintf("at %d s: %s at %s", second, step.Kind, step.Node))
			}
			if len(changes) > swings/4 {
				t.Errorf("%d moves and new copies in %d swings of %d s, with %v writes a second: %q", len(changes), swings, stay, writes, changes)
			}
		}
	}
}

func TestAFewFirstRequestsGetNoCopy(t *testing.T) {
	w, visit := newWorld(t, "a1", "a2"), map[id.Site]placement.Demand{"b1": {Writes: 1}}
	if step, _ := w.run(visit, 5*time.Second); step.Kind != "" {
		t.Errorf("five requests lead to: %v", step)
	}
	w.expect(visit, placement.AddCopy, "b1")
}

func TestDemandThatHasStoppedGetsNoCopy(t *testing.T) {
	for _, requests := range []float64{1, 2, 5, 50} {
		w, visit := newWorld(t, "a1", "a2"), map[id.Site]placement.Demand{"b1": {Writes: requests}}
		w.run(visit, time.Second)
		if step, _ := w.run(nil, 10*time.Minute); step.Kind != "" {
			t.Errorf("%v requests and then none lead to: %v", requests, step)
		}
	}
	w, visit := newWorld(t, "a1", "a2"), map[id.Site]placement.Demand{"b1": {Writes: 50}}
	w.run(visit, time.Second)
	w.run(nil, 30*time.Second)
	if step, outlook := w.run(visit, time.Second); step.Kind != placement.AddCopy {
		t.Errorf("the demand is back, and the steps are %+v", outlook.Steps)
	}
}
