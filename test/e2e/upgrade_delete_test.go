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

// An upgraded node forces a deletion, while the only member is cut off and takes a write. That member has put dates in
// its log if it ran the previous release, and either release may be the one that reads of the deletion.
func TestAWriteAfterAForcedDeletionIsKeptInTheMiddleOfAnUpgrade(t *testing.T) {
	t.Parallel()
	for name, upgradedFirst := range map[string]bool{"the old release hears": false, "the new one hears": true} {
		t.Run(name, func(t *testing.T) {
			c, ctx := upOn(t, previousProgram(), 20*time.Millisecond, "london", "paris", "rome", "tokyo"), t.Context()
			s := c.Deploy(opsSpec(rig.Spec{"f": 0, "sites": []string{"tokyo"}}))
			opsNote(s, "tokyo-1", "old")
			c.install(newProgram())
			upgrade := func(node string) { c.Must(c.Stop(ctx, node)); c.Must(c.Start(ctx, node)) }
			upgrade("london-1")
			c.Run("nodes", "--wait")

			london := c.At("london-1")
			expectFailure(london, deployArgs(london, s.Spec.With(rig.Spec{"require_framing": true})), "upgrade finish")
			c.Must(c.Isolate(ctx, "tokyo", false))
			london.Run("delete", s.Name, "--yes", "--force")
			opsNote(s, "tokyo-1", "late")
			if upgradedFirst {
				upgrade("tokyo-1")
			}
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

			upgrade("tokyo-1")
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
