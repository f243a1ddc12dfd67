package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/rig"
)

// A member's machine is left out of a restore, and the service is then deleted. That machine returns, with a restart that the deletion did not know of.
func TestAMachineThatWasLeftOutOfARestoreBringsNoDeletedServiceBack(t *testing.T) {
	t.Parallel()
	returnAfterADeletion(t, func(c *rig.Cluster, name string) {
		awaitContested(c, name, "a-1", "b-1", "c-1", "d-1")
		c.Eventually("the deletion to be confirmed", func() error {
			_, err := c.Try("delete", name, "--yes", "--force")
			return err
		})
	})
}

func TestAServiceThatWasDeletedAfterARestoreStaysDeletedByItself(t *testing.T) {
	t.Parallel()
	if slowKnownBug(t, "the machine to give the service up") {
		return
	}
	returnAfterADeletion(t, func(*rig.Cluster, string) {})
}

// returnAfterADeletion calls operate once the machine that was left out has returned.
func returnAfterADeletion(t *testing.T, operate func(c *rig.Cluster, name string)) {
	c, ctx := rig.Up(t, rig.Sites(10*time.Millisecond, "a", "b", "c", "d")), t.Context()
	spec := rig.Quaystall().With(rig.Spec{"placement": "manual", "sites": []string{"a", "b", "c"}})
	s := c.Deploy(spec, "--primary", "a")
	all, restored := []string{"a-1", "b-1", "c-1", "d-1"}, []string{"a-1", "b-1", "d-1"}
	book(s, "a-1", 1, "deleted")
	saveCatalog(c)
	faults.Together(c, c.PowerOff, all...)
	faults.Together(c, c.SaveDisk, restored...)
	faults.Together(c, c.Start, all...)
	s.AwaitRedundant()
	book(s, "a-1", 1, "given up")
	c.Must(c.Stop(ctx, "c-1"))

	everything := append(slices.Clone(restored), devcluster.Catalog)
	faults.Together(c, c.PowerOff, everything...)
	restoreCatalog(c)
	faults.Together(c, c.RestoreDisk, restored...)
	faults.Together(c, c.Start, everything...)
	c.Eventually("the deletion", func() error { _, err := c.At("a-1").Try("delete", s.Name, "--yes", "--force"); return err })
	c.Must(c.Start(ctx, "c-1"))

	operate(c, s.Name)
	c.Eventually("the machine to give the service up", func() error {
		if left := testkit.Must(filepath.Glob(filepath.Join(testkit.Must(c.Status(ctx)).Node("c-1").Dir, "services", "*"))); len(left) > 0 {
			return fmt.Errorf("it still has %q", left)
		}
		return nil
	})
	c.Eventually("a new service of that name", func() error { _, err := c.Try(deployArgs(c, spec)...); return err })
}

// A restore undoes a deletion, and the service then moves to a new machine, of which d, being off, hears nothing.
// While that machine is down, the catalog alone is restored to after the deletion, and d returns.
func TestANodeWithAnOldRecordEndsNoServiceThatHasMovedToANewMachine(t *testing.T) {
	t.Parallel()
	returnWithAnOldRecord(t, func(c *rig.Cluster, s *rig.Service) {
		awaitContested(c, s.Name, "new-1")
		s.Cluster.Eventually("the choice", func() error {
			_, err := s.Cluster.Try("recover", s.Name, "--from", "new-1", "--yes")
			return err
		})
	})
}

func TestAServiceThatHasMovedToANewMachineOutlivesAnOldRecordByItself(t *testing.T) {
	t.Parallel()
	if slowKnownBug(t, "the service to go on by itself") {
		return
	}
	returnWithAnOldRecord(t, func(c *rig.Cluster, s *rig.Service) {
		c.Eventually("the service to go on by itself", func() error {
			outcome := s.Send("new-1", "GET /stalls/1", "").Outcome()
			if outcome != "200" {
				return fmt.Errorf("a read gives %s", outcome)
			}
			return nil
		})
	})
}

// returnWithAnOldRecord calls resume once the new machine has returned too.
func returnWithAnOldRecord(t *testing.T, resume func(*rig.Cluster, *rig.Service)) {
	c, ctx := rig.Up(t, rig.Sites(10*time.Millisecond, "a", "d", "new")), t.Context()
	old := []string{"a-1", "d-1"}
	everything, members := append(slices.Clone(old), devcluster.Catalog), testkit.Must(c.Status(ctx)).Catalog
	faults.Together(c, c.PowerOff, append(slices.Clone(everything), "new-1")...)
	faults.Together(c, c.Wipe, old...) // so that nobody has heard of the new machine
	for _, member := range members {
		c.Must(os.RemoveAll(member.Dir))
	}
	faults.Together(c, c.Start, everything...)
	at := c.At("a-1")
	c.Eventually("an open catalog", func() error { _, err := at.Try("catalog", "unseal", "--yes"); return err })
	s := at.Deploy(rig.Quaystall().With(rig.Spec{"f": 0, "placement": "manual"}), "--primary", "a")
	saveCatalog(c)
	faults.Together(c, c.PowerOff, old...)
	faults.Together(c, c.SaveDisk, old...)
	faults.Together(c, c.Start, old...)
	c.Eventually("the deletion", func() error { _, err := at.Try("delete", s.Name, "--yes"); return err })

	faults.Together(c, c.PowerOff, everything...)
	for _, member := range members {
		c.Must(os.CopyFS(member.Dir+".deleted", os.DirFS(member.Dir)))
	}
	restoreCatalog(c)
	faults.Together(c, c.RestoreDisk, old...)
	faults.Together(c, c.Start, everything...)
	book(s, "d-1", 1, "restored")
	time.Sleep(3 * time.Second) // for the restart to be published
	c.Must(c.Stop(ctx, "d-1"))
	c.Must(c.Start(ctx, "new-1"))
	c.Eventually("the move", func() error { _, err := at.Try("move", s.Name, "--primary", "new"); return err })
	c.Eventually("the drain", func() error { _, err := at.Try("node", "drain", "a-1"); return err })
	c.Must(c.Wipe(ctx, "a-1")) // A former member keeps its log.
	c.Must(c.Start(ctx, "a-1"))
	book(s, "a-1", 2, "moved")

	c.Must(c.Stop(ctx, "new-1"))
	c.Must(c.PowerOff(ctx, devcluster.Catalog))
	for _, member := range members {
		c.Must(os.Rename(member.Dir+".deleted", member.Dir+savedSuffix))
	}
	restoreCatalog(c)
	faults.Together(c, c.Start, devcluster.Catalog, "d-1")
	awaitContested(c, s.Name, "a-1", "d-1")
	c.Must(c.Start(ctx, "new-1"))
	resume(c, s)
	book(s, "new-1", 3, "still served")
	if restored, moved := countBookings(s, "d-1", 1), countBookings(s, "d-1", 2); restored != 1 || moved != 1 {
		t.Errorf("the stalls have %d and %d bookings, want one each", restored, moved)
	}
}

// awaitContested waits until each of some nodes refuses a service's requests, and says how an operator may choose.
func awaitContested(c *rig.Cluster, name string, nodes ...string) {
	c.T.Helper()
	for _, node := range nodes {
		there := &rig.Service{Cluster: c.At(node), Name: name}
		there.Await("the name to be contested", func(reported status.Service) bool {
			return strings.Contains(reported.Problem, "--from") && strings.Contains(reported.Problem, "--force")
		})
		there.Expect("503 unavailable", node, "GET /stalls/1", "")
	}
}
