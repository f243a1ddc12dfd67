package sim

import (
	"flag"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed; 0 picks one at random")
	seeds     = flag.Uint64("seeds", 60, "how many seeds to run")
	trace     = flag.Bool("trace", false, "print each fault and event; use with -seeds 1")
)

// explore runs many seeds in parallel, and returns the sum of their counts.
func explore(t *testing.T, open Opener) map[string]int {
	first := *firstSeed
	if first == 0 {
		first = rand.Uint64N(1 << 40)
	}
	t.Logf("-seed %d -seeds %d", first, *seeds)
	var (
		runs   errgroup.Group
		mu     sync.Mutex
		counts = map[string]int{}
	)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+*seeds; seed++ {
		runs.Go(func() error {
			config := Config{Seed: seed, Open: open}
			if *trace {
				config.Trace = os.Stdout
			}
			result, err := Run(config)
			if err != nil {
				t.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			for kind, n := range result.Counts {
				counts[kind] += n
			}
			return nil
		})
	}
	_ = runs.Wait()
	t.Log(counts)
	return counts
}

func TestGroupKeepsItsPromisesUnderRandomFaults(t *testing.T) {
	counts := explore(t, OpenChain)
	if *seeds < 60 {
		return
	}
	for _, kind := range []string{
		"applied", "confirmed", "truncated", "replaced", "recovered", "resumed", "handover", "fetching", "removed",
		"old disk", "empty disk", "disk error",
	} {
		if counts[kind] == 0 {
			t.Errorf("no run got as far as %q", kind)
		}
	}
}

func TestASeedReplays(t *testing.T) {
	for range 3 {
		config := Config{Seed: rand.Uint64(), Open: OpenChain}
		first, _ := Run(config)
		if second, _ := Run(config); first.Fingerprint != second.Fingerprint {
			t.Errorf("two runs of seed %d sent different messages", config.Seed)
		}
	}
}
