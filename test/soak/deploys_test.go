package soak_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// TestStormsWithDeploys has rounds in which about a third of the blows are deploys.
func TestStormsWithDeploys(t *testing.T) {
	t.Parallel()
	soak(t, roundWithDeploys, slices.Concat(faults.All, faults.Deploys))
}

func roundWithDeploys(t *testing.T, seed uint64) (map[string]faults.Tally, *check.Report) {
	random := rand.New(rand.NewPCG(seed, seed))
	spec := drawSpec(random)
	for spec["image"].(images.App).Name != images.Hostile.Name {
		spec = drawSpec(random)
	}
	// A release that is frozen during its trial start holds up writes for as long as it may take to start.
	spec["limits"] = spec["limits"].(rig.Spec).With(rig.Spec{"start_timeout": "15s"})
	topology := drawTopology(random, spec["f"].(int))
	t.Logf("spec %v\ntopology %+v", spec, topology)

	service := rig.Up(t, topology).Deploy(spec.WithEnv(apps.EnvSchema, "first"), "--import", faults.ColdState(t, 1<<20))
	clients, judge := service.Load(load.Config{Rate: 300, Seed: seed, MaxInFlight: maxInFlight}), service.WatchReleases()
	nemesis := faults.New(service, clients, seed)
	for struck := 0; struck < *perRound; {
		struck += nemesis.Storm(slices.Concat(faults.All, slices.Repeat(faults.Deploys, 4)))
	}
	// Whatever the storms have left, the next deploy must succeed.
	service.Releases()
	service.Cluster.Eventually("a last deploy", func() error {
		_, err := service.Cluster.Try("deploy", service.Cluster.WriteSpec(spec.WithEnv(apps.EnvSchema, "last")))
		return err
	})
	if releases := service.Releases(); releases[len(releases)-1].State != release.Current {
		t.Errorf("the releases are %+v", releases)
	}
	clients.Writes(200)
	report := clients.Check(check.Options{})
	t.Logf("%d releases were seen to serve", len(judge()))
	service.Expect("200", service.Primary(), "GET /audit", "")
	return nemesis.Tallies(), report
}
