package e2e_test

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// The write has waited for a few seconds of its twelve, and only one of its two holders is lost.
func TestAQueuedWriteOutlivesTheNodeThatAcceptedIt(t *testing.T) {
	for name, lost := range map[string]string{"control": "seoul-1", "its gateway is lost": "tokyo-1"} {
		t.Run(name, func(t *testing.T) {
			c := opsUp(t, "tokyo", "seoul")
			s := c.Deploy(opsSpec(opsQueued).With(rig.Spec{"idempotency": rig.Spec{"keys": "24s"}}), "--primary", "london")
			opsCutOff(s, "tokyo", "seoul")
			opsAgeLedger(s)
			opsAwait(s, "202", "tokyo-1", "POST /queued", "fresh", "Idempotency-Key", "fresh")
			c.Must(c.Wipe(t.Context(), lost))
			c.Must(c.Heal(t.Context()))
			if !opsWithin(20*time.Second, func() bool { return slices.Contains(opsNotes(s, "london-1"), "fresh") }) {
				t.Errorf("the write never ran, and the queue has %+v", opsListing(s).Ended)
			}
		})
	}
}
