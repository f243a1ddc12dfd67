package threads

import "testing"

func TestThreadsComeQuicklyAndGoSlowly(t *testing.T) {
	g := governor{most: 32, threads: 32}
	hold := func(cores float64, intervals, want int) {
		t.Helper()
		for range intervals {
			g.observe(min(cores, float64(g.threads)))
		}
		if g.threads != want {
			t.Fatalf("%d threads after %d intervals that wanted %v cores; want %d", g.threads, intervals, cores, want)
		}
	}
	hold(0.1, patience, least)
	hold(100, 2, 32)
	hold(6, patience-1, 32)
	hold(6, 1, 12)
	hold(0, patience/2, 12)
	hold(6, 1, 12)
	hold(0, patience-1, 12)
	hold(0, 1, least)
}
