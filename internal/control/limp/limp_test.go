package limp

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// fleet simulates one node at each of some sites. The busy one stands for a primary, and moves on if it limps.
type fleet struct {
	random      *rand.Rand
	now         time.Duration
	judges      []Judge
	busy, moves int
	limped      map[int]bool
	stalled     func(node int) float64
	lost        func(from, to int) float64
}

func newFleet(t *testing.T, nodes int) *fleet {
	const seed = 1
	t.Logf("seed %d", seed)
	return &fleet{
		random: rand.New(rand.NewPCG(seed, seed)), judges: make([]Judge, nodes), limped: map[int]bool{},
		stalled: func(int) float64 { return 0 }, lost: func(int, int) float64 { return 0 },
	}
}

func siteOf(node int) id.Site { return id.Site(rune('a' + node)) }

func (f *fleet) draw(trials int64, chance float64) Count {
	c := Count{All: trials}
	for range trials {
		if f.random.Float64() < chance {
			c.Bad++
		}
	}
	return c
}

func (f *fleet) measure(node int) Second {
	second, packets := Second{Stalls: f.draw(20, f.stalled(node)), Losses: map[id.Site]Count{}}, int64(20)
	if node == f.busy {
		packets = 200
	}
	for to := range f.judges {
		if to != node {
			second.Losses[siteOf(to)] = f.draw(packets, f.lost(node, to))
		}
	}
	return second
}

func (f *fleet) run(length time.Duration) {
	for end := f.now + length; f.now < end; f.now += time.Second {
		for node := range f.judges {
			judge := &f.judges[node]
			if judge.Observe(f.now, f.measure(node)) {
				var peers []Signs
				for peer := range f.judges {
					if peer != node {
						peers = append(peers, f.judges[peer].Signs(f.now, siteOf(node)))
					}
				}
				judge.Compare(f.now, peers)
			}
			if judge.Why(f.now) != "" {
				f.limped[node] = true
			}
		}
		if f.judges[f.busy].Why(f.now) != "" {
			f.judges[f.busy].NoteFlight()
			f.busy, f.moves = (f.busy+1)%len(f.judges), f.moves+1
		}
	}
}

func when(condition bool, share float64) float64 {
	if condition {
		return share
	}
	return 0
}

func (f *fleet) stall(node int, share float64) {
	f.stalled = func(n int) float64 { return when(n == node, share) }
}

func (f *fleet) lose(node int, share float64) {
	f.lost = func(from, to int) float64 { return when(from == node || to == node, share) }
}

func TestOnlyTheNodeInTroubleLimpsAndItRecovers(t *testing.T) {
	for name, c := range map[string]struct {
		strike func(*fleet, int, float64)
		share  float64
		within time.Duration
	}{
		"heavy loss":   {(*fleet).lose, 0.15, 5 * time.Second},
		"light loss":   {(*fleet).lose, 0.03, time.Minute},
		"long stalls":  {(*fleet).stall, 0.5, 5 * time.Second},
		"short stalls": {(*fleet).stall, 0.15, time.Minute},
	} {
		for _, nodes := range []int{3, 7} {
			t.Run(fmt.Sprint(name, " among ", nodes), func(t *testing.T) {
				f := newFleet(t, nodes)
				f.run(time.Minute)
				c.strike(f, 0, c.share)
				f.run(c.within)
				if !f.limped[0] {
					t.Fatalf("it does not limp after %v", c.within)
				}
				f.run(5 * time.Minute)
				c.strike(f, 0, 0)
				f.run(RecoverAfter + 5*time.Second)
				if len(f.limped) > 1 || f.judges[0].Why(f.now) != "" {
					t.Errorf("%v have limped, and the first still says %q", f.limped, f.judges[0].Why(f.now))
				}
			})
		}
	}
}

func TestNobodyLimpsUnlessAMoveWouldHelp(t *testing.T) {
	cases := map[string]func(*fleet){
		"one bad link": func(f *fleet) { f.lost = func(from, to int) float64 { return when(from+to == 1, 0.2) } },
		"short bursts": func(f *fleet) {
			f.stalled = func(node int) float64 { return when(node == 0 && f.now%(20*time.Second) < 3*time.Second, 1) }
			f.lost = func(from, _ int) float64 { return f.stalled(from) }
		},
	}
	for _, share := range []float64{0.02, 0.05, 0.1, 0.3} {
		cases[fmt.Sprint(share, " everywhere")] = func(f *fleet) {
			f.stalled, f.lost = func(int) float64 { return share }, func(int, int) float64 { return share }
		}
	}
	for name, strike := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 3)
			strike(f)
			f.run(time.Hour)
			if len(f.limped) > 0 {
				t.Errorf("%v have limped", f.limped)
			}
		})
	}
}

func troubledByLoad(t *testing.T) []*fleet {
	lossy, stalled := newFleet(t, 5), newFleet(t, 5)
	lossy.lost = func(from, _ int) float64 { return when(from == lossy.busy, 0.1) }
	stalled.stalled = func(node int) float64 { return when(node == stalled.busy, 0.5) }
	return []*fleet{lossy, stalled}
}

func TestTroubleThatFollowsTheLoadMovesItEverMoreRarely(t *testing.T) {
	for _, f := range troubledByLoad(t) {
		for i, until := range []time.Duration{time.Minute, 11 * time.Minute, 71 * time.Minute, 131 * time.Minute} {
			f.run(until - f.now)
			if f.moves != i+1 {
				t.Errorf("the load moved %d times in %v", f.moves, until)
			}
		}
	}
}

// As in a storm, each fault is mended as the next begins. One that strikes alone is found in the same 5 s.
func TestEachOfSeveralLimpsInTurnIsFoundAsSoonAsTheFirst(t *testing.T) {
	if testkit.KnownBug(t, "node 1 does not limp") {
		return
	}
	f := newFleet(t, 5)
	f.run(time.Minute)
	for node := range 3 {
		f.lose(node, 0.15)
		f.run(5 * time.Second)
		if !f.limped[node] {
			t.Fatalf("node %d does not limp", node)
		}
		f.run(20 * time.Second)
	}
}

func TestASecondNodeCanLimpBesideTheFirst(t *testing.T) {
	f := newFleet(t, 5)
	f.stalled = func(node int) float64 { return when(node == 0 || node == 1 && f.now > 20*time.Second, 0.5) }
	f.run(time.Minute)
	if f.busy != 2 {
		t.Errorf("the load is at node %d", f.busy)
	}
}

func TestANodeThatIsMostlyStalledLimpsAmongNoisyPeers(t *testing.T) {
	f := newFleet(t, 5)
	f.stalled = func(node int) float64 { return 0.25 + when(node == 0, 0.45) }
	f.run(20 * time.Second)
	if !f.limped[0] || len(f.limped) != 1 {
		t.Errorf("%v limped", f.limped)
	}
}

func TestTwoLossySitesDoNotHideEachOther(t *testing.T) {
	for _, nodes := range []int{5, 7} {
		f := newFleet(t, nodes)
		f.lost = func(from, to int) float64 { return when(from < 2 || to < 2, 0.15) }
		f.run(15 * time.Second)
		if !f.limped[0] || !f.limped[1] {
			t.Errorf("among %d, only %v limp", nodes, f.limped)
		}
		f.run(10 * time.Minute)
		if len(f.limped) > 2 {
			t.Errorf("among %d, %v have limped", nodes, f.limped)
		}
	}
}

func TestAPrimaryStaysOnTheSmallerSideOfALossyOcean(t *testing.T) {
	f := newFleet(t, 5)
	f.lost = func(from, to int) float64 { return when((from < 2) != (to < 2), 0.15) }
	f.run(10 * time.Minute)
	if len(f.limped) > 0 {
		t.Errorf("%v have limped", f.limped)
	}
}

// Lost acknowledgements cost its own packets nothing, so only its peers count any losses.
func TestANodeThatLosesOnlyWhatIsSentToItLimps(t *testing.T) {
	if testkit.KnownBug(t, "it does not limp") {
		return
	}
	f := newFleet(t, 5)
	f.lost = func(_, to int) float64 { return when(to == 0, 0.15) }
	f.run(2 * time.Minute)
	if !f.limped[0] {
		t.Error("it does not limp")
	}
}

func TestTroubleThatFollowsTheLoadMovesItOnce(t *testing.T) {
	if testkit.KnownBug(t, "the load moved 3 times") {
		return
	}
	for _, f := range troubledByLoad(t) {
		f.run(20 * time.Minute)
		if f.moves != 1 {
			t.Errorf("the load moved %d times", f.moves)
		}
	}
}
