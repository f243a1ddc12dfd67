package soak_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// TestStormsWithStalledDisks has rounds in which about a third of the blows are hung or very slow disks.
func TestStormsWithStalledDisks(t *testing.T) {
	t.Parallel()
	soak(t, roundWithStalls, slices.Concat(faults.All, faults.Stalls))
}

func roundWithStalls(t *testing.T, seed uint64) (map[string]faults.Tally, *check.Report) {
	return roundWithSlowFaults(t, seed, faults.Stalls, nil)
}

// roundWithSlowFaults adds some faults that take seconds to bite. lossPercent is the topology's.
func roundWithSlowFaults(
	t *testing.T, seed uint64, slow []faults.Fault, lossPercent *float64,
) (map[string]faults.Tally, *check.Report) {
	random := rand.New(rand.NewPCG(seed, seed))
	spec := drawSpec(random)
	topology := drawTopology(random, spec["f"].(int))
	topology.LossPercent = lossPercent
	t.Logf("spec %v\ntopology %+v", spec, topology)

	service := rig.Up(t, topology).Deploy(spec, "--import", faults.ColdState(t, 1<<20))
	clients := service.Load(load.Config{Rate: 300, Seed: seed, MaxInFlight: maxInFlight})
	nemesis := faults.New(service, clients, seed)
	for struck := 0; struck < *perRound; {
		// A storm is often over before such a fault has bitten, so each begins with one that has.
		first := draw(random, slow...).InACalmCluster()
		if struck > 0 {
			<-time.After(first.Calm())
		}
		struck += nemesis.StormAfter(first, slices.Concat(faults.All, slices.Repeat(slow, 4)))
	}
	clients.Writes(100)
	return nemesis.Tallies(), clients.Check(check.Options{})
}
