package soak_test

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
)

// TestStormsWithLimpingNodes has rounds in which about a third of the blows are lossy links or noisy hosts.
// In half of the rounds, every link also loses 1% of its packets throughout.
func TestStormsWithLimpingNodes(t *testing.T) {
	t.Parallel()
	soak(t, func(t *testing.T, seed uint64) (map[string]faults.Tally, *check.Report) {
		return roundWithSlowFaults(t, seed, faults.Limps, new(float64(seed%2)))
	}, slices.Concat(faults.All, faults.Limps))
}
