package threads

import "testing"

func TestThreadsComeQuicklyAndGoSlowly(t *testing.T) {
	g := governor{least: 2, most: 32, threads: 32}
	hold := func(cores float64, intervals, want int) {
		t.Helper()
		for range intervals {
			g.observe(min(cores, float64(g.threads)), 0)
		}
		if g.threads != want {
			t.Fatalf("%d threads after %d intervals that wanted %v cores; want %d", g.threads, intervals, cores, want)
		}
	}
	hold(0.1, patience, 2)
	hold(100, 4, 32)
	hold(6, patience-1, 32)
	hold(6, 1, 12)
	hold(6, 3*patience, 12)
	hold(0, patience-1, 12)
	hold(0, 1, 2)
}

func TestARaisedFloorTakesEffectAtOnce(t *testing.T) {
	g := governor{least: 8, most: 32, threads: 2}
	if got := g.observe(0.1, 0); got != 8 {
		t.Fatalf("%d threads; want 8", got)
	}
}

// A process that gets little of a crowded machine looks idle, while its heartbeats wait behind its other work.
func TestWaitingGoroutinesGetMoreThreads(t *testing.T) {
	g := governor{least: 2, most: 32, threads: 2}
	if got := g.observe(0.5, 2*maxWait); got != 4 {
		t.Fatalf("%d threads; want 4", got)
	}
}

// A thread that waits for the disk would otherwise leave the core idle.
func TestOneCoreGetsASecondThread(t *testing.T) {
	g := newGovernor(2, 1)
	if got := g.observe(0.1, 0); got != 2 {
		t.Fatalf("%d threads; want 2", got)
	}
}

func TestASmallMachineHasMoreThreadsThanCoresOnlyWhileGoroutinesWait(t *testing.T) {
	g := newGovernor(2, 2)
	for range patience {
		g.observe(1.1, 2*maxWait)
	}
	if g.threads != leastCeiling {
		t.Fatalf("%d threads under load; want %d", g.threads, leastCeiling)
	}
	for range patience {
		g.observe(0.3, 0)
	}
	if g.threads != 2 {
		t.Fatalf("%d threads afterwards; want 2", g.threads)
	}
}
