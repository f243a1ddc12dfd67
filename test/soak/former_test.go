package soak_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// TestStormsWithFormerMembers has rounds in which the service leaves all its nodes
// before each storm, and those come back together on old or empty disks.
func TestStormsWithFormerMembers(t *testing.T) {
	t.Parallel()
	soak(t, roundWithFormerMembers, append(slices.Clone(faults.All), faults.FormerMembers))
}

func roundWithFormerMembers(t *testing.T, seed uint64) (map[string]faults.Tally, *check.Report) {
	random := rand.New(rand.NewPCG(seed, seed))
	spec := drawSpec(random)
	// Two whole groups must fit.
	sites := make([]string, 4*spec["f"].(int)+2+random.IntN(2))
	for i := range sites {
		sites[i] = fmt.Sprintf("site%d", i)
	}
	topology := rig.Sites(draw(random, 4*time.Millisecond, 30*time.Millisecond, 150*time.Millisecond), sites...)
	t.Logf("spec %v\ntopology %+v", spec, topology)

	service := rig.Up(t, topology).Deploy(spec, "--import", faults.ColdState(t, 1<<20))
	clients := service.Load(load.Config{Rate: 200, Seed: seed, MaxInFlight: maxInFlight})
	nemesis := faults.New(service, clients, seed)
	for struck := 0; struck < *perRound; {
		struck += nemesis.ReturnFormerMembers() + nemesis.Storm(faults.All)
	}
	clients.Writes(100)
	report := clients.Check(check.Options{})
	return nemesis.Tallies(), report
}
