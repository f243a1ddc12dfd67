package e2e_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

// Sleep, which comes by default after five idle minutes, erases acknowledged writes while `status` says that all is well.
func TestDataOutsideTheStateIsNoticed(t *testing.T) {
	for name, env := range map[string][]string{
		"control":                         {"NOTES", "/srv/notes"},
		"in a directory named tmp":        {"NOTES", "/tmp/notes"},
		"beside one file under the state": {"NOTES", "/srv/notes", "AUDIT", "/data/last-write"},
	} {
		t.Run(name, func(t *testing.T) {
			c := opsUp(t)
			s := c.Deploy(opsSpec(rig.Spec{"sleep": "3s"}).WithEnv(env...), "--primary", "london")
			for i := range 3 {
				time.Sleep(time.Second)
				opsNote(s, "london-1", fmt.Sprint("note-", i))
			}
			reported := s.Await("sleep or a warning", func(r status.Service) bool { return r.Asleep || len(r.Warnings) > 0 })
			if notes := opsNotes(s, "london-1"); len(notes) != 3 {
				t.Errorf("%d of 3 acknowledged writes are left after sleep, with redundant = %v and the warnings %q", len(notes), reported.Redundant, reported.Warnings)
			}
		})
	}
}
