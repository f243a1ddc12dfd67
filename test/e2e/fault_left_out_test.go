package e2e_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/rig"
)

// A member's machine is left out of a restore, and the service is then deleted. That machine returns, with a restart that the deletion did not know of.
func TestAMachineThatWasLeftOutOfARestoreBringsNoDeletedServiceBack(t *testing.T) {
	t.Parallel()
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

	c.Eventually("the machine to give the service up", func() error {
		if left := testkit.Must(filepath.Glob(filepath.Join(testkit.Must(c.Status(ctx)).Node("c-1").Dir, "services", "*"))); len(left) > 0 {
			return fmt.Errorf("it still has %q", left)
		}
		return nil
	})
	c.Eventually("a new service of that name", func() error { _, err := c.Try(deployArgs(c, spec)...); return err })
}
