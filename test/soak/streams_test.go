package soak_test

import (
	"math/rand/v2"
	"testing"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// TestStormsWithStreams has rounds in which some clients keep a WebSocket or server-sent events open.
func TestStormsWithStreams(t *testing.T) {
	t.Parallel()
	soak(t, roundWithStreams, faults.All)
}

func roundWithStreams(t *testing.T, seed uint64) (map[string]faults.Tally, *check.Report) {
	service := deployTestApp(t, seed, func(spec rig.Spec) rig.Spec { return spec })
	clients := service.Load(load.Config{Rate: 150, Seed: seed, MaxInFlight: maxInFlight, Streams: load.DefaultStreams})
	nemesis := faults.New(service, clients, seed)
	for struck := 0; struck < *perRound; {
		clients.AwaitStreams()
		struck += nemesis.Storm(faults.All)
	}
	clients.AwaitStreams()
	clients.Writes(100)
	report := clients.Check(check.Options{MinMessages: 500})
	t.Logf("streams: %+v", report.Streams)
	return nemesis.Tallies(), report
}

// deployTestApp draws a cluster and a service as [round] does, but never Quaystall, which has no streams and no second route for bookings.
func deployTestApp(t *testing.T, seed uint64, adjust func(rig.Spec) rig.Spec) *rig.Service {
	random := rand.New(rand.NewPCG(seed, seed))
	spec := drawSpec(random)
	for spec["image"].(images.App).Name != images.Hostile.Name {
		spec = drawSpec(random)
	}
	topology := drawTopology(random, spec["f"].(int))
	t.Logf("spec %v\ntopology %+v", spec, topology)
	return rig.Up(t, topology).Deploy(adjust(spec), "--import", faults.ColdState(t, 1<<20))
}
