package e2e_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

func TestABackupOfAFullServiceCanBeRestored(t *testing.T) {
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	s := c.Deploy(stateFiler().With(rig.Spec{"resources": map[string]any{"disk": "64MiB"}}), "--primary", "london")
	s.Expect("200", "paris-1", "PUT /files/a", "saved")
	s.Expect("200", "paris-1", fmt.Sprint("POST /fill?name=first&bytes=", 50<<20), "")
	// The spec's page says that an app may be told of its limit up to 64 MiB late.
	t.Log("the write that passes the limit got ", s.Send("paris-1", fmt.Sprint("POST /fill?name=second&bytes=", 15<<20), "").Outcome())
	file := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", s.Name, file)
	c.Run("restore", file, "--check")
	c.Run("delete", s.Name, "--yes")
	c.Run("restore", file)
	stateExpectFile(t, s, "after the restore", "a", "saved")
}
