package gateway

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAFewRequestsOnABusyNodeAreNoFlood(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s := saturation{runQueue: func() int { return longRunQueue }}
		for i := range 1000 {
			if <-time.After(5 * ms); s.saturated() {
				t.Fatalf("request %d, at 200 a second, was taken for a flood", i)
			}
		}
	})
}

func TestANodeThatCatchesUpAfterEachStallIsNotSaturated(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const stallMillis, runMillis, perMilli = 60, 40, 2
		var runQueue int
		s := saturation{runQueue: func() int { return runQueue }}
		arrive := func(requests int) {
			for range requests {
				if s.saturated() {
					t.Fatal("the node was taken to be saturated")
				}
			}
		}
		for range 100 {
			<-time.After(stallMillis * ms)
			runQueue = longRunQueue
			arrive(stallMillis * perMilli)
			runQueue = 0
			for range runMillis {
				<-time.After(ms)
				arrive(perMilli)
			}
		}
	})
}
