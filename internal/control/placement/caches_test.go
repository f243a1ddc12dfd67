package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// edgeWorld has full copies at home. Its edges lie on a line, 100 ms away and more, and two of them are neighbours.
type edgeWorld struct {
	Planner
	situation Situation
	edges     []Edge
	changes   int
}

func newEdgeWorld() *edgeWorld {
	at := map[id.Site]int{"home": 0, "near": 10, "far": 100, "beside": 105, "farther": 200}
	sites := []id.Site{"home", "near", "far", "beside", "farther"}
	w := &edgeWorld{situation: Situation{
		Now: time.Unix(1e9, 0), History: new(History), F: 1, MaxCopies: 5, Primary: "home-1",
		Nodes: []Node{{Name: "home-1", Site: "home", Holds: Ready, Usable: true}},
		Network: NewNetwork(sites, func(a, b id.Site) time.Duration {
			return (time.Duration(at[a]-at[b]) * time.Millisecond).Abs()
		}),
	}}
	for _, site := range sites[1:] {
		w.edges = append(w.edges, Edge{Name: id.Node(site), Site: site, HasRoom: true})
	}
	return w
}

func (w *edgeWorld) play(length time.Duration, demand map[id.Site]Demand) []id.Node {
	for range length / time.Second {
		w.situation.Now = w.situation.Now.Add(time.Second)
		for site, d := range demand {
			w.situation.History.Add(w.situation.Now, site, time.Second, Count{Demand: d})
		}
		w.changes += len(w.PlanCaches(w.situation, w.edges))
	}
	return slices.Sorted(slices.Values(w.Memory.Caches))
}

func TestACacheFollowsLastingReadsFromFarAway(t *testing.T) {
	w, reads := newEdgeWorld(), Demand{CopyReads: 20}
	expect := func(when string, got []id.Node, want ...id.Node) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Errorf("%s the caches are %v, want %v", when, got, want)
		}
	}
	expect("near reads and far writes:", w.play(time.Minute, map[id.Site]Demand{"near": reads, "far": {Writes: 50}}))
	w.play(2*time.Second, map[id.Site]Demand{"far": reads})
	expect("after one visit", w.play(time.Minute, nil))
	crowd := map[id.Site]Demand{"far": reads.Times(2), "beside": reads, "farther": reads}
	if got := w.play(time.Minute, crowd); len(got) != 2 || !slices.Contains(got, "farther") {
		t.Errorf("a crowd has the caches %v", got)
	}
	w.Memory.Orders.Paused = true
	if got := w.play(time.Hour, nil); len(got) != 2 {
		t.Errorf("a paused planner has left %v", got)
	}
	w.Memory.Orders.Paused = false
	expect("without demand", w.play(time.Second, nil))
	w.play(time.Minute, crowd)
	w.edges = nil
	expect("with no edge left", w.play(time.Second, crowd))
}

func TestSwingingDemandChangesCachesSeldom(t *testing.T) {
	for seed := range uint64(12) {
		w, random := newEdgeWorld(), rand.New(rand.NewPCG(seed, 0))
		for range 30 {
			demand := map[id.Site]Demand{}
			for _, e := range w.edges {
				demand[e.Site] = Demand{CopyReads: float64(random.IntN(2) * random.IntN(100))}
			}
			if got := w.play(2*time.Minute, demand); slices.Contains(got, "near") || len(got) > 2 {
				t.Fatalf("seed %d: the caches are %v", seed, got)
			}
		}
		if w.changes > 8 {
			t.Errorf("seed %d: %d changes in an hour", seed, w.changes)
		}
	}
}
