package e2e_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

func TestADeepDirectoryDoesNotStopBackups(t *testing.T) {
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	s := c.Deploy(stateFiler(), "--primary", "london")
	c.Run("backup", s.Name, filepath.Join(t.TempDir(), "before"))
	s.Expect("200", "paris-1", "POST /nest?depth=17", "")
	for _, command := range []string{"backup", "export"} {
		if _, err := c.Try(command, s.Name, filepath.Join(t.TempDir(), "after")); err != nil {
			text := err.Error()
			t.Errorf("%.60s ... %s", text, text[max(0, len(text)-60):])
		}
	}
}
