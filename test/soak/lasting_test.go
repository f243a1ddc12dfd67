package soak_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var lasting = flag.Bool("lasting", false, "run TestFaultsThatAreNeverMended, whose rounds each take minutes")

var lastingFaults = []faults.Fault{faults.PowerLoss, faults.FullDisk, faults.FailingDisk, faults.HungDisk, faults.VerySlowDisk}

// While the fault lasts, the service must take writes and become redundant without its victim.
// Package inprocess has the same for f = 2, and for sectors that cannot be read.
func TestFaultsThatAreNeverMended(t *testing.T) {
	if !*lasting {
		t.Skip("each round waits for a copy to be given up; see `make soak-lasting`")
	}
	soak(t, roundWithALastingFault, lastingFaults)
}

func roundWithALastingFault(t *testing.T, seed uint64) (map[string]faults.Tally, *check.Report) {
	random := rand.New(rand.NewPCG(seed, seed))
	spec := drawSpec(random).With(rig.Spec{"f": 1})
	t.Logf("spec %v", spec)
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "rome", "oslo"))
	service := c.Deploy(spec, "--import", faults.ColdState(t, 1<<20))
	clients := service.Load(load.Config{Rate: 100, Seed: seed, MaxInFlight: maxInFlight})
	nemesis := faults.New(service, clients, seed)
	victim := nemesis.Member(draw(random, status.RolePrimary, status.RolePrimary, status.RoleBackup, status.RoleWitness))
	blow := nemesis.Strike(lastingFaults[seed%uint64(len(lastingFaults))], victim)
	defer blow.Mend()

	asked := c.Nodes()[0].Name
	if asked == victim {
		asked = c.Nodes()[1].Name
	}
	testkit.Polling{Every: time.Second, For: 3 * time.Minute}.Await(t, "full redundancy without "+victim, func() bool {
		var s status.Service
		return c.At(asked).TryJSON(&s, "status", service.Name) == nil && s.Redundant &&
			!slices.ContainsFunc(s.Members, func(m status.MemberStatus) bool { return string(m.Node) == victim && m.Voter })
	})
	clients.Writes(100)
	nemesis.Settle() // The checker needs every gateway for its last reads.
	return nemesis.Tallies(), clients.Check(check.Options{})
}
