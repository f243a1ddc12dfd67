package e2e_test

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

// A backlog is delivered the moment that the app's port opens. What the app turns away with 503 is dropped, and is not listed.
func TestAQueuedWriteThatMeetsA5xxIsSavedOrListed(t *testing.T) {
	for name, warmup := range map[string]string{"control": "0s", "the app warms up for 3s": "3s"} {
		t.Run(name, func(t *testing.T) {
			const writes = 200
			c := opsUp(t, "tokyo", "seoul")
			s := c.Deploy(opsSpec(opsQueued).With(rig.Spec{"sleep": "5s"}).WithEnv("WARMUP", warmup), "--primary", "london")
			opsCutOff(s, "tokyo", "seoul")
			for i := range writes {
				opsAwait(s, "202", "tokyo-1", "POST /queued", fmt.Sprint("event-", i), "Idempotency-Key", fmt.Sprint(i))
			}
			s.Await("sleep", func(reported status.Service) bool { return reported.Asleep })
			c.Must(c.Heal(t.Context()))
			listed := len(opsAwaitSettledQueue(s).Ended)
			if saved := len(opsNotes(s, "london-1")); saved+listed < writes {
				t.Errorf("of %d writes that got 202, the app has %d and `driftwell queue` lists %d", writes, saved, listed)
			}
		})
	}
}
