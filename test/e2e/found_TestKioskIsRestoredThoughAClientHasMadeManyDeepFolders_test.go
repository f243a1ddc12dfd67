package e2e_test

import (
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// Only the reader of an archive counts the paths of directories, so nothing is said until the backup is needed.
func TestKioskIsRestoredThoughAClientHasMadeManyDeepFolders(t *testing.T) {
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "london")
	s.Expect("200", "london-1", "PUT /files/note", "saved")
	s.Expect("200", "london-1", "POST /spread", "")
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", s.Name, backup)
	c.Run("restore", backup, "--check")
	tail := func(err error) string { text := err.Error(); return text[max(0, len(text)-100):] }
	if _, err := c.Try("restore", backup, "--name", "restored"); err != nil {
		t.Errorf("a backup that passed --check cannot be restored: %s", tail(err))
	}
	if _, err := c.Try("export", s.Name, filepath.Join(t.TempDir(), "state")); err != nil {
		t.Errorf("the state cannot be exported: %s", tail(err))
	}
}
