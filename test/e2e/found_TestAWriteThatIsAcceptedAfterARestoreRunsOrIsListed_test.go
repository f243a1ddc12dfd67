package e2e_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// `delete && restore` is the documented way to go back in data, and to change f. Sites that are cut off meanwhile go on giving 202.
func TestAWriteThatIsAcceptedAfterARestoreRunsOrIsListed(t *testing.T) {
	c := opsUp(t, "tokyo", "seoul")
	s, file := c.Deploy(opsSpec(opsQueued), "--primary", "london"), filepath.Join(t.TempDir(), "backup")
	opsCutOff(s, "tokyo", "seoul")
	london := c.At("london-1")
	london.Run("backup", s.Name, file)
	london.Run("delete", s.Name, "--yes")
	london.Run("restore", file, "--primary", "london")

	accepted := s.Send("tokyo-1", "POST /queued", "after-the-restore", "Idempotency-Key", "k")
	if accepted.Status != 202 {
		return // a refusal loses nothing
	}
	c.Must(c.Heal(t.Context()))
	opsNotes(s, "tokyo-1")
	time.Sleep(5 * time.Second)
	if listing := opsAwaitSettledQueue(s); len(listing.Ended) == 0 && !slices.Contains(opsNotes(s, "london-1"), "after-the-restore") {
		t.Errorf("a write got 202 after `restore` had returned. It has not run and is not listed, and its Location gives %s",
			s.Send("tokyo-1", "GET "+accepted.Header.Get("Location"), "").Outcome())
	}
}
