package applog_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/applog"
)

func TestSeenAgreesWithASetOfNumbers(t *testing.T) {
	for seed := range uint64(100) {
		random, seen, model := rand.New(rand.NewPCG(seed, 0)), applog.Seen{}, make([]bool, 110)
		for range 60 {
			first := 1 + random.Uint64N(100)
			r := applog.Range{First: first, Last: first + random.Uint64N(5)}
			if seen.Has("a", r) == slices.Contains(model[r.First:r.Last+1], false) || seen.Has("b", r) {
				t.Fatalf("seed %d: %v is wrong about %v", seed, seen, r)
			}
			for seen.Add("a", r); r.First <= r.Last; r.First++ {
				model[r.First] = true
			}
		}
	}
}

func TestAClockThatIsSetBackDoesNotReorderASeries(t *testing.T) {
	line := func(series string, number uint64, second int64) applog.Line {
		return applog.Line{Series: series, Number: number, Time: time.Unix(second, 0)}
	}
	want := []applog.Line{line("b", 1, 1), line("a", 1, 2), line("b", 2, 900), line("b", 3, 3), line("a", 2, 4)}
	got := slices.Clone(want)
	slices.Reverse(got)
	applog.Sort(got)
	if !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
