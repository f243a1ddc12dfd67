package lineage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
)

// history is a log's configurations.
type history []Lineage

func (h history) last() Lineage { return h[len(h)-1] }

func (h history) with(rng *rand.Rand, restart bool) history {
	from := h.last()
	next := Lineage{from.Index + 1 + id.Index(rng.IntN(5)), from.Term + id.Term(rng.IntN(2)), from.Restarts}
	if restart {
		next.Term++
		next.Restarts = from.Restarts.With(Restart{rng.Uint64(), next.Term, from.Index, from.Term})
	}
	return append(slices.Clip(h), next)
}

func (h history) grown(rng *rand.Rand, steps int) history {
	for range steps {
		h = h.with(rng, rng.IntN(3) == 0)
	}
	return h
}

func TestOneHistoryIsInOrder(t *testing.T) {
	h := history{{}, {Index: 1, Term: 1}}.grown(rand.New(rand.NewPCG(1, 0)), 10*MaxRestarts)
	for i, a := range h {
		if Compare(a, a) != Same || !a.Restarts.Valid() {
			t.Fatalf("%+v is not itself, or is not valid", a)
		}
		for _, b := range h[i+1:] {
			if Compare(a, b) != Earlier || Compare(b, a) != Later || TooOld(b, a) || TooOld(a, b) && b.Restarts.Count-a.Restarts.Count < MaxRestarts {
				t.Fatalf("%+v does not precede %+v", a, b)
			}
		}
	}
}

// Whatever two groups do after they have parted, neither passes for the other's successor.
func TestTwoHistoriesAreNeverInOrder(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		shared := history{{Index: 1, Term: 1}}.grown(rng, rng.IntN(5*MaxRestarts))
		present := shared.grown(rng, 1+rng.IntN(5*MaxRestarts))
		second := shared.with(rng, true).grown(rng, rng.IntN(5*MaxRestarts))
		for _, a := range present[len(shared):] {
			for _, b := range second[len(shared):] {
				if order := Compare(a, b); order != Forked {
					t.Fatalf("seed %d: %+v and %+v are in the order %d", seed, a, b, order)
				}
			}
		}
	}
}

func TestAHistoryKnowsWhatItHasForgotten(t *testing.T) {
	rng, h := rand.New(rand.NewPCG(1, 0)), history{{Index: 1, Term: 1}}
	for range MaxRestarts + MaxOutlines + 10 {
		h = h.with(rng, true)
	}
	for i, a := range h[:len(h)-1] {
		if Compare(a, h.last()) != Earlier || !a.Restarts.Valid() || Forgotten(a, h.last()) != (i <= 10) {
			t.Fatalf("after %d restarts, the order is %d and forgotten %v", i, Compare(a, h.last()), Forgotten(a, h.last()))
		}
	}
}
