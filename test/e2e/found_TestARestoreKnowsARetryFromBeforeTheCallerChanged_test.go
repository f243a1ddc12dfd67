package e2e_test

import (
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// docs/deploying.md: "A retry of a write that is in the backup gets its saved answer."
func TestARestoreKnowsARetryFromBeforeTheCallerChanged(t *testing.T) {
	c := rig.Up(t, threeSites())
	s := c.Deploy(errandSpec(), "--primary", "london")
	write := func() rig.Answer {
		return s.Send("london-1", "POST /noise/1", "", "Idempotency-Key", "order-1", "Cookie", "login=alice")
	}
	write()
	c.Deploy(errandSpec().With(rig.Spec{"idempotency": map[string]any{"caller": []string{"cookie:login"}}}))
	if got := write(); got.Status != 200 {
		t.Fatalf("before the backup, a retry got %s", got.Outcome())
	}
	path := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", s.Name, path)
	c.Run("delete", s.Name, "--yes")
	c.Run("restore", path, "--primary", "london")
	if got := write(); got.Status != 200 {
		t.Errorf("after the restore, a retry got %s: %s", got.Outcome(), got.Body)
	}
}
