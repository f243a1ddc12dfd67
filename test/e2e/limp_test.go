package e2e_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// besiegeOverPackets has a network that can lose packets, and a second node at the primary's site.
func besiegeOverPackets(t *testing.T) siege {
	topology := rig.Sites(10*time.Millisecond, "london", "paris", "madrid", "oslo")
	topology.LossPercent, topology.Sites[0].Nodes = new(0.0), 2
	c := rig.Up(t, topology)
	service := c.Deploy(rig.Quaystall().With(rig.Spec{"placement": "manual"}), "--primary", "london")
	service.AwaitRedundant()
	clients := service.Load(load.Config{Rate: 200, MaxInFlight: maxInFlight})
	return siege{faults.New(service, clients, rand.Uint64()), c, service, clients}
}

func (s siege) awaitRemoval(node string) status.Service {
	return s.service.Await("the replacement of "+node, func(now status.Service) bool {
		stays := slices.ContainsFunc(now.Members, func(m status.MemberStatus) bool { return string(m.Node) == node })
		return now.Redundant && !stays
	})
}

func TestALimpingMemberIsReplaced(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fault faults.Fault
		at    status.Role
	}{
		"lossy primary": {faults.LossyLinks, status.RolePrimary},
		"noisy primary": {faults.NoisyHost, status.RolePrimary},
		"lossy backup":  {faults.LossyLinks, status.RoleBackup},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := besiegeOverPackets(t)
			victim := s.Member(test.at)
			blow := s.Strike(test.fault, victim)
			blow.AwaitBite()
			t.Logf("the primary is now %s", s.awaitRemoval(victim).Primary.Node)
			blow.Mend()
			s.judge()
		})
	}
}

func TestNoNodeLimpsWhileAllAreNoisyAndLossy(t *testing.T) {
	t.Parallel()
	s := besiegeOverPackets(t)
	s.cluster.Run("dev", "lose", "5", "--dir", filepath.Dir(s.cluster.ConfigPath()))
	s.cluster.Run("dev", "noise", "40", "--dir", filepath.Dir(s.cluster.ConfigPath()))
	s.clients.Writes(1000) // which takes several times as long as a verdict
	for _, node := range s.cluster.Nodes() {
		if bytes.Contains(testkit.Must(os.ReadFile(node.Log)), []byte("event=node-limping")) {
			t.Errorf("%s was found to limp", node.Name)
		}
	}
	s.judge()
}
