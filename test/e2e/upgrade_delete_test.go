//go:build upgrade

package e2e_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/purge"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// A node of one release forces a deletion, while the only member, which runs the other, is cut off and takes a write.
// That member then changes its release before it reads of the deletion.
func TestAWriteAfterAForcedDeletionIsKeptInTheMiddleOfAnUpgrade(t *testing.T) {
	t.Parallel()
	for name, oldHears := range map[string]bool{"the old release hears": true, "the new one hears": false} {
		t.Run(name, func(t *testing.T) {
			c, ctx := upOn(t, previousProgram(), 20*time.Millisecond, "london", "paris", "rome", "tokyo"), t.Context()
			s := c.Deploy(opsSpec(rig.Spec{"f": 0, "sites": []string{"tokyo"}}))
			opsNote(s, "tokyo-1", "old")
			restart := func(program string) {
				c.install(program)
				c.Must(c.Stop(ctx, "tokyo-1"))
				c.Must(c.Start(ctx, "tokyo-1"))
				c.install(newProgram())
			}
			c.restartWith(newProgram(), "london-1")
			london, deleter, hearer := c.At("london-1"), c.At("paris-1"), newProgram()
			if oldHears {
				c.restartWith(newProgram(), "tokyo-1")
				deleter, hearer = london, previousProgram()
			}
			c.Must(c.Isolate(ctx, "tokyo", false))
			if !oldHears {
				c.install(previousProgram())
			}
			deleter.Run("delete", s.Name, "--yes", "--force")
			opsNote(s, "tokyo-1", "late")
			restart(hearer)
			c.Must(c.Heal(ctx))
			var kept []string
			pattern := filepath.Join(testkit.Must(c.Status(ctx)).Node("tokyo-1").Dir, "set-aside", "*", "*")
			c.Eventually("a copy that is set aside", func() error {
				if kept = testkit.Must(filepath.Glob(pattern)); len(kept) != 1 {
					return fmt.Errorf("there are %q", kept)
				}
				return nil
			})
			salvaged := filepath.Join(t.TempDir(), "salvaged")
			c.Run("salvage", kept[0], salvaged)
			again := london.Deploy(opsSpec(rig.Spec{"name": "again", "f": 0}), "--import", salvaged)
			if notes := opsNotes(again, "london-1"); !slices.Equal(notes, []string{"old", "late"}) {
				t.Errorf("the copy has %q", notes)
			}

			restart(newProgram())
			c.Eventually("a purge", func() error {
				_, err := london.Try("purge", s.Name, "--node", "tokyo-1")
				return err
			})
			if kept = testkit.Must(filepath.Glob(pattern)); len(kept) > 0 {
				t.Errorf("the purge has left %q", kept)
			}
		})
	}
}

// Holders that are cut off accept writes after the deletion. Tokyo hears of it on the old program. Seoul goes back to
// that before it hears, and Osaka once it has quarantined its writes.
func TestQueuedWritesAfterADeletionInMidUpgradeAreKeptWhicheverProgramHearsOfIt(t *testing.T) {
	asia := []string{"tokyo", "seoul", "osaka"}
	// The deletion needs its voters in Europe, so no stall may make Asia seem nearer.
	topology := rig.Sites(20*time.Millisecond, slices.Concat(opsEurope, asia)...)
	for _, near := range opsEurope {
		for _, far := range asia {
			topology.RTTMillis[near][far] = 160
		}
	}
	c, ctx := upAt(t, previousProgram(), topology), t.Context()
	s := c.Deploy(opsSpec(opsQueued), "--primary", "london")
	c.restartWith(newProgram(), "london-1", "seoul-1", "osaka-1")
	opsCutOff(s, asia...)
	c.At("london-1").Run("delete", s.Name, "--yes")
	for _, site := range asia {
		opsAwait(s, "202", site+"-1", "POST /queued", site, "Idempotency-Key", site)
	}

	c.install(previousProgram())
	c.Must(c.Stop(ctx, "seoul-1"))
	c.Must(c.Start(ctx, "seoul-1"))
	c.Must(c.Heal(ctx))
	expectQuarantined := func() {
		c.Eventually("two quarantined copies of each write", func() error {
			var report purge.Report
			err, copies := c.At("london-1").TryJSON(&report, "purge"), 0
			for _, item := range report.Items {
				copies += item.Writes
			}
			if err == nil && copies < 2*len(asia) {
				return fmt.Errorf("there are %+v", report)
			}
			return err
		})
	}
	expectQuarantined()
	c.restartWith(previousProgram(), "osaka-1")
	c.restartWith(newProgram(), "tokyo-1", "seoul-1", "osaka-1")
	expectQuarantined()
}

// The tombstones of 0.3.0 do not say whether the service was private.
func TestADeletionBeforeAnUpgradeLetsNoBackupComeBackPublicUnasked(t *testing.T) {
	c := upOn(t, programAt("60fc4d91"), 4*time.Millisecond, "london", "paris", "rome")
	s, file := c.Deploy(opsSpec(nil), "--primary", "london"), filepath.Join(t.TempDir(), "backup")
	c.Run("backup", s.Name, file)
	c.Run(deployArgs(c.Cluster, opsSpec(rig.Spec{"private": true}))...)
	c.Run("delete", s.Name, "--yes")
	c.stopAllAndUpgrade()
	expectFailure(c.Cluster, []string{"restore", file}, "`private`", "--yes")
	c.finishUpgrade()
	c.install(programAt("60fc4d91"))
	expectFailure(c.Cluster, []string{"restore", file}, "no record of its `private`")
	c.install(newProgram())
	c.Run("restore", file, "--yes")
	s.Expect("200", "paris-1", "GET /notes", "")
}
