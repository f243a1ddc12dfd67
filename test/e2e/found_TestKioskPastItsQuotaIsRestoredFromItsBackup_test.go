package e2e_test

import (
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

func TestKioskPastItsQuotaIsRestoredFromItsBackup(t *testing.T) {
	c := rig.Up(t, threeSites())
	s := kioskPastQuota(c, nil)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", s.Name, backup)
	c.Run("restore", backup, "--check")
	if _, err := c.Try("restore", backup, "--name", "restored"); err != nil {
		t.Errorf("a backup that passed --check cannot be restored: %v", err)
	}
}
