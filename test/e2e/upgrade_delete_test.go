//go:build upgrade

package e2e_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// A node of one release forces a deletion, while the only member, which runs the other, is cut off and takes a write.
// That member then changes its release before it reads of the deletion. The previous one has put dates in its log.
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
			expectFailure(london, deployArgs(london, s.Spec.With(rig.Spec{"require_framing": true})), "upgrade finish")
			for _, keys := range []rig.Spec{{"uses": []string{"other"}}, {"ports": []rig.Spec{{"name": "a", "port": 1}}}} {
				expectFailure(london, deployArgs(london, s.Spec.With(keys)), "`ports` or `uses`", "upgrade finish")
			}
			c.Must(c.Isolate(ctx, "tokyo", false))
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

// An old witness finds no dates in an upgraded leader's entries, and an old holder erases all its writes.
func TestNoDeletionInTheMiddleOfAnUpgradeLeavesOldNodesToEraseLaterWrites(t *testing.T) {
	asia := []string{"tokyo", "seoul", "osaka"}
	c := upOn(t, previousProgram(), 20*time.Millisecond, slices.Concat(opsEurope, asia)...)
	s := c.Deploy(opsSpec(rig.Spec{"sites": asia}), "--primary", "tokyo")
	queued := c.Deploy(opsSpec(opsQueued).With(rig.Spec{"name": "queued", "f": 0}), "--primary", "london")
	c.Deploy(opsSpec(rig.Spec{"name": "plain", "f": 0}), "--primary", "london")
	c.restartWith(newProgram(), "london-1", "tokyo-1")
	opsCutOff(s, asia...)

	london := c.At("london-1")
	expectFailure(london, []string{"delete", s.Name, "--yes", "--force"}, "[osaka-1 seoul-1]", "node revoke")
	expectFailure(london, []string{"delete", queued.Name, "--yes"}, "[osaka-1 seoul-1]", "node revoke")
	london.Run("delete", "plain", "--yes")
	opsNote(s, "tokyo-1", "late")
	opsAwait(queued, "202", "seoul-1", "POST /queued", "late")
	c.Must(c.Heal(t.Context()))
	opsAwaitSettledQueue(queued)
	for _, s := range []*rig.Service{s, queued} {
		if notes := opsNotes(s, "london-1"); !slices.Equal(notes, []string{"late"}) {
			t.Errorf("%s has %q", s.Name, notes)
		}
		c.Eventually("a deletion", func() error { _, err := london.Try("delete", s.Name, "--yes"); return err })
	}
}
