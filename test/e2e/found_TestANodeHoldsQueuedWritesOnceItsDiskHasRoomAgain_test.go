package e2e_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// A node opens its log of queued writes when it is first offered one, and never tries again if the directory could not be made.
func TestANodeHoldsQueuedWritesOnceItsDiskHasRoomAgain(t *testing.T) {
	for name, heldBefore := range map[string]bool{"control": true, "its first offer met a full disk": false} {
		t.Run(name, func(t *testing.T) {
			c := opsUp(t)
			s := c.Deploy(opsSpec(opsQueued), "--primary", "london")
			if heldBefore {
				opsAwait(s, "202", "paris-1", "POST /queued", "earlier")
			}
			c.Must(c.FillDisk(t.Context(), "paris-1", 0))
			opsAwait(s, "202", "paris-1", "POST /queued", "first")
			c.Must(c.FreeDisk(t.Context(), "paris-1"))
			s.AwaitRedundant()
			c.Must(c.Kill(t.Context(), "rome-1"))
			opsNote(s, "paris-1", "ordinary")
			var last rig.Answer
			if !opsWithin(30*time.Second, func() bool { last = s.Send("paris-1", "POST /queued", "second"); return last.Status == 202 }) {
				t.Errorf("two sites are up, with room, and a queued write gets %s: %s", last.Outcome(), last.Body)
			}
		})
	}
}
