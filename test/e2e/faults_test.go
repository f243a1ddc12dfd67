package e2e_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// maxInFlight keeps the clients of all parallel tests within one process's open files, through an outage.
const maxInFlight = 400

// siege is a service under load, and the means to break it.
type siege struct {
	*faults.Nemesis
	cluster *rig.Cluster
	service *rig.Service
	clients *rig.Load
}

// besiege deploys spec on as many sites as it needs, so that no spare can stand in for a member.
func besiege(t *testing.T, spec rig.Spec) siege {
	return besiegeFrom(t, spec, faults.ColdState(t, 256<<10))
}

func besiegeFrom(t *testing.T, spec rig.Spec, state string) siege {
	spec = rig.Spec{"f": 1, "limits": rig.Spec{"request_timeout": "5s"}}.With(spec)
	sites := []string{"london", "paris", "madrid", "oslo", "vienna"}[:max(3, 2*spec["f"].(int)+1)]
	c := rig.Up(t, rig.Sites(10*time.Millisecond, sites...))
	service := c.Deploy(spec, "--import", state)
	clients := service.Load(load.Config{Rate: 300, MaxInFlight: maxInFlight})
	return siege{faults.New(service, clients, rand.Uint64()), c, service, clients}
}

func (s siege) judge() {
	s.cluster.T.Helper()
	s.clients.Writes(100)
	s.clients.Check(check.Options{})
	s.service.Verify()
}

func TestEachFaultAlone(t *testing.T) {
	t.Parallel()
	const primary, backup, witness = status.RolePrimary, status.RoleBackup, status.RoleWitness
	type blow struct {
		fault faults.Fault
		at    status.Role
	}
	live := rig.Spec{"readers": "live"}
	for _, test := range []struct {
		name  string
		spec  rig.Spec
		blows []blow
	}{
		{"partitions", rig.Quaystall().With(live), []blow{
			{faults.Pause, primary}, {faults.Isolate, primary}, {faults.Mute, primary}, {faults.Deafen, primary},
			{faults.CutLink, primary}, {faults.SlowLinks, primary}, {faults.ClockStep, primary}, {faults.ClockStep, backup},
		}},
		{"crashes", rig.Hostile("mmap").With(live).With(rig.Spec{"consistency": "session"}), []blow{
			{faults.Kill, primary}, {faults.PowerLoss, primary}, {faults.Restart, primary}, {faults.PowerLoss, witness}, {faults.Blackout, primary},
		}},
		{"apps", rig.Hostile("slow").With(rig.Spec{"consistency": "sequential"}), []blow{
			{faults.AppCrash, primary}, {faults.AppHang, primary}, {faults.RottenImage, primary}, {faults.PowerLoss, primary},
		}},
		{"failing disks", rig.Hostile("journal").With(rig.Spec{"consistency": "bounded-staleness", "staleness": "1s"}), []blow{
			// The witness goes first, for it may be given a copy while another disk is full.
			{faults.FailingDisk, witness}, {faults.FullDisk, primary}, {faults.FullDiskAtRest, backup}, {faults.FailingDisk, primary},
		}},
		{"lost disks", rig.Hostile("renames").With(rig.Spec{"consistency": "causal"}), []blow{
			{faults.EmptyDisk, primary}, {faults.OldDisk, primary}, {faults.EmptyDisk, witness}, {faults.OldDisk, witness},
		}},
		{"rotten logs", rig.Hostile("cached").With(rig.Spec{"consistency": "read-your-writes"}), []blow{
			{faults.RottenLog, primary}, {faults.RottenLogAtRest, witness}, {faults.RottenLogAtRest, backup}, {faults.Vandalism, primary},
		}},
		{"rotten state", rig.Quaystall().With(rig.Spec{"consistency": "eventual"}), []blow{
			{faults.RottenState, primary}, {faults.RottenStateAtRest, backup},
		}},
		{"f=0", rig.Hostile("bolt").With(rig.Spec{"f": 0}), []blow{
			{faults.Kill, primary}, {faults.PowerLoss, primary}, {faults.FailingDisk, primary}, {faults.Restart, primary},
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			s := besiege(t, test.spec)
			for _, b := range test.blows {
				s.Alone(b.fault, b.at)
			}
			s.judge()
		})
	}
}

func TestTwoMembersAreLostAtOnceWithFOfTwo(t *testing.T) {
	t.Parallel()
	s := besiege(t, rig.Hostile("blobs").With(rig.Spec{"f": 2}))
	for _, pair := range [][2]faults.Fault{{faults.EmptyDisk, faults.EmptyDisk}, {faults.PowerLoss, faults.Isolate}} {
		s.clients.Writes(50)
		primary, backup := s.Member(status.RolePrimary), s.Member(status.RoleBackup)
		blows := []*faults.Blow{s.Strike(pair[0], primary), s.Strike(pair[1], backup)}
		s.clients.Writes(50)
		for _, b := range blows {
			b.Mend()
			b.AwaitBite()
		}
		s.Settle()
	}
	s.judge()
}

func TestNodesRestartAndFailOverWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	s := besiege(t, rig.Quaystall())
	catalog := s.Strike(faults.CatalogGone, s.Member(status.RolePrimary))
	catalog.AwaitBite()
	for _, fault := range []faults.Fault{faults.PowerLoss, faults.Restart, faults.Kill} {
		b := s.Strike(fault, s.Member(status.RolePrimary))
		s.clients.Writes(50)
		b.Mend()
		b.AwaitBite()
		s.service.Verify()
	}
	s.Settle()
	s.judge()
}

// Only the witness's log still has the last writes. The backup and the empty node are a quorum without it.
func TestADiskIsLostInABlackout(t *testing.T) {
	t.Parallel()
	s := besiege(t, rig.Quaystall())
	primary := s.Member(status.RolePrimary)
	behind := s.Strike(faults.Isolate, s.Member(status.RoleBackup))
	behind.AwaitBite()
	s.clients.Writes(50)
	blackout := s.Strike(faults.Blackout, primary)
	s.Strike(faults.EmptyDisk, primary)
	behind.Mend()
	blackout.Mend()
	blackout.AwaitBite()
	s.Settle()
	s.judge()
}
