//go:build upgrade

package e2e_test

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// After each node's upgrade, a primary that runs the new program is killed and one that runs the old takes over, and then the reverse.
func TestAnUpgradeThroughFailoversLosesNothing(t *testing.T) {
	c := mixedUp(t)
	newBinary := newProgram()
	services := []*rig.Service{
		c.Deploy(rig.Quaystall(), "--primary", "london"),
		c.Deploy(rig.Quaystall().With(rig.Spec{"name": "sessions", "consistency": "session", "readers": "live"}), "--primary", "london"),
		c.Deploy(rig.Hostile("journal").Queueing(), "--primary", "london"),
	}
	mixes := []load.Mix{load.DefaultMix, load.DefaultMix, load.QueueMix}
	var runs []*rig.Load
	for i, s := range services {
		runs = append(runs, s.Load(load.Config{Rate: 100, Mix: mixes[i]}))
	}
	progress := func(format string, args ...any) {
		for _, clients := range runs {
			clients.Writes(30)
			clients.Notef(format, args...)
		}
	}
	// failOver kills from, and starts it again with its program.
	failOver := func(from, program, to string) {
		for _, s := range services {
			c.keepCopiesAt(s, from, to)
		}
		progress("kill %s", from)
		c.Must(c.Kill(t.Context(), from))
		for _, s := range services {
			s.Await("a failover to "+to, func(now status.Service) bool { return string(now.Primary.Node) == to })
		}
		progress("start %s", from)
		c.install(program)
		c.Must(c.Start(t.Context(), from))
		c.Run("nodes", "--wait")
	}

	nodes := []string{"london-1", "paris-1", "rome-1"}
	for i, node := range nodes {
		progress("upgrade %s", node)
		c.restartWith(newBinary, fmt.Sprint("catalog-", i+1), node)
		next, itsProgram := nodes[0], newBinary
		if i+1 < len(nodes) {
			next, itsProgram = nodes[i+1], previousProgram()
		} else {
			c.finishUpgrade()
		}
		failOver(node, newBinary, next)
		failOver(next, itsProgram, node)
	}

	progress("end")
	for i, clients := range runs {
		t.Log(clients.Check(check.Options{}).Summary)
		services[i].Verify()
	}
}

// The members must agree on what their disks hold, whichever program wrote it, and whichever reads it.
func TestAnUpgradeOfNodesThatAllWentDownLosesNothing(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"stopped", "powered off"} {
		t.Run(fault, func(t *testing.T) {
			c := mixedUp(t)
			services := []*rig.Service{
				c.Deploy(rig.Quaystall(), "--primary", "london"),
				c.Deploy(rig.Quaystall().With(rig.Spec{"name": "alone", "f": 0}), "--primary", "paris"),
			}
			var runs []*rig.Load
			for _, s := range services {
				runs = append(runs, s.Load(load.Config{Rate: 100}))
			}
			goDown, nodes := c.Stop, []string{"london-1", "paris-1", "rome-1"}
			if fault == "powered off" {
				goDown = c.PowerOff
			}
			for _, upgraded := range []int{1, 2, 3, 3} {
				for _, clients := range runs {
					clients.Writes(50)
					clients.Notef("all are %s, and %d return with the new program", fault, upgraded)
				}
				for _, node := range nodes {
					c.Must(goDown(t.Context(), node))
				}
				c.install(newProgram())
				for i, node := range nodes {
					if i == upgraded {
						c.install(previousProgram())
					}
					c.Must(c.Start(t.Context(), node))
				}
				c.Run("nodes", "--wait")
			}
			for i, clients := range runs {
				clients.Writes(50)
				t.Log(clients.Check(check.Options{}).Summary)
				services[i].Verify()
			}
		})
	}
}

// keepCopiesAt leaves a service with no full copies but those two.
func (c mixedCluster) keepCopiesAt(s *rig.Service, primary, backup string) {
	if s.AwaitRedundant().Member(id.Node(backup)).Role == status.RoleWitness {
		c.Run("move", s.Name, "--primary", stateSiteOf(backup))
	}
	c.Run("move", s.Name, "--primary", stateSiteOf(primary))
	for _, m := range s.AwaitRedundant().Members {
		if m.Role == status.RoleBackup && string(m.Node) != backup {
			c.Run("copy", "remove", s.Name, "--site", string(m.Site))
		}
	}
	s.Await(fmt.Sprintf("copies at %s and %s", primary, backup), func(now status.Service) bool {
		return now.Redundant && string(now.Primary.Node) == primary && now.Member(id.Node(backup)).Role == status.RoleBackup
	})
}
