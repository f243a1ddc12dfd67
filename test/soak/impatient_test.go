package soak_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// TestStormsWithImpatientClients has clients that abandon attempts and retry
// elsewhere, and that send five times as much for three seconds in every twenty.
func TestStormsWithImpatientClients(t *testing.T) {
	t.Parallel()
	soak(t, roundWithImpatientClients, faults.All)
}

func roundWithImpatientClients(t *testing.T, seed uint64) (map[string]faults.Tally, *check.Report) {
	random := rand.New(rand.NewPCG(seed, seed))
	spec := drawSpec(random)
	topology := drawTopology(random, spec["f"].(int))
	t.Logf("spec %v\ntopology %+v", spec, topology)

	usual := 300 / float64(len(topology.Sites))
	surging := func(_ string, at time.Duration) float64 {
		if at%(20*time.Second) > 17*time.Second {
			return 5 * usual
		}
		return usual
	}
	service := rig.Up(t, topology).Deploy(spec, "--import", faults.ColdState(t, 1<<20))
	clients := service.Load(load.Config{Demand: surging, Impatient: true, Seed: seed, MaxInFlight: maxInFlight})
	nemesis := faults.New(service, clients, seed)
	for struck := 0; struck < *perRound; {
		struck += nemesis.Storm(faults.All)
	}
	clients.Writes(100)
	return nemesis.Tallies(), clients.Check(check.Options{})
}
