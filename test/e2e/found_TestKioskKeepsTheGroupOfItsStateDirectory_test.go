package e2e_test

import (
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// The state belongs to root and to the group of the app's worker, with the mode 0770.
func TestKioskKeepsTheGroupOfItsStateDirectory(t *testing.T) {
	c := rig.Up(t, threeSites())
	spec := kioskSpec("kiosk").WithEnv("WORKER_ID", "33")
	s := c.Deploy(spec, "--primary", "london")
	s.Expect("200", "london-1", "PUT /files/note", "saved")
	c.Run("move", s.Name, "--primary", "paris") // The control: the app can start again on this state.
	s.Expect("200", "london-1", "GET /files/note", "")

	backup, exported := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "state")
	c.Run("backup", s.Name, backup)
	c.Run("export", s.Name, exported)
	if _, err := c.Try("restore", backup, "--name", "restored"); err != nil {
		t.Errorf("the backup of a healthy service cannot be restored: %v", err)
	}
	if _, err := c.Try("deploy", c.WriteSpec(spec.With(rig.Spec{"name": "imported"})), "--import", exported); err != nil {
		t.Errorf("the export of a healthy service cannot be imported: %v", err)
	}
}
