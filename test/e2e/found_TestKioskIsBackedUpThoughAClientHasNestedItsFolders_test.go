package e2e_test

import (
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

func TestKioskIsBackedUpThoughAClientHasNestedItsFolders(t *testing.T) {
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "london")
	c.Run("backup", s.Name, filepath.Join(t.TempDir(), "backup")) // the control
	s.Expect("200", "london-1", "POST /nest", "")
	if _, err := c.Try("verify", s.Name); err != nil {
		t.Errorf("the copies cannot be compared: %.300v", err)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	if _, err := c.Try("backup", s.Name, backup); err != nil {
		t.Fatalf("no backup can be made: %.300v", err)
	}
	c.Run("restore", backup, "--name", "restored")
}
