package e2e_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

// The nearest site has room for the state, and none for the image. Oslo has room for both.
func TestARepairPassesOverANodeThatCannotStoreTheImage(t *testing.T) {
	for name, freeMiB := range map[string]int64{"control": 1000, "the witness has no room for the image": 400} {
		t.Run(name, func(t *testing.T) {
			c := opsUp(t, "oslo")
			ballast := make([]byte, 30<<20)
			_, _ = rand.Read(ballast) // never fails
			s := c.Deploy(c.Extended(opsSpec(rig.Spec{"sleep": "never"}), map[string]string{"ballast": string(ballast)}), "--primary", "london")
			_, backup, witness := opsRoles(s)
			c.Must(c.FillDisk(t.Context(), witness, freeMiB<<20))
			c.Must(c.Wipe(t.Context(), backup))
			c.Run("node", "revoke", backup, "--yes") // which spares the minute that a repair waits
			var reported status.Service
			if !opsWithin(100*time.Second, func() bool { return c.TryJSON(&reported, "status", s.Name) == nil && reported.Redundant }) {
				t.Errorf("the service still has one copy after 100 s:\n%s", c.Run("status", s.Name))
			}
		})
	}
}
