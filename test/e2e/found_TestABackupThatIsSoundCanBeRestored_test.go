package e2e_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
)

// An app may pass resources.disk by up to 64 MiB, and that is committed.
func TestABackupThatIsSoundCanBeRestored(t *testing.T) {
	for name, mebibytes := range map[string]int{"control": 10, "the app has passed its quota": 24} {
		t.Run(name, func(t *testing.T) {
			c := opsUp(t)
			acme := c.Tenant("acme", "--disk", "16MiB")
			s, file := acme.Deploy(opsSpec(nil), "--primary", "london"), filepath.Join(t.TempDir(), "backup")
			opsNote(s, "london-1", "kept")
			t.Log("the large write got", s.Send("london-1", fmt.Sprint("POST /files/report?bytes=", mebibytes<<20), "").Outcome())
			acme.Run("backup", s.Name, file)
			acme.Run("restore", file, "--check")
			if _, err := acme.Try(deployArgs(acme, s.Spec.WithEnv("A", "b"))...); err != nil {
				t.Log("nor does it take a release:", err)
			}
			acme.Run("delete", s.Name, "--yes")
			if _, err := acme.Try("restore", file); err != nil {
				t.Fatalf("`backup` and `restore --check` succeeded, and then: %v", err)
			}
			if notes := opsNotes(s, "london-1"); !slices.Equal(notes, []string{"kept"}) {
				t.Errorf("the notes are %q", notes)
			}
		})
	}
}
