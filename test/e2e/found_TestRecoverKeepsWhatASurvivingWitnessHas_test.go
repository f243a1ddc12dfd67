package e2e_test

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/control/operator"
)

// Only one disk is lost, and every acknowledged write is in the witness's log. If the lost machine returns empty, the group
// goes on by itself with all of them. If it never returns, `recover` is the only way on, and that throws the witness's log away.
func TestRecoverKeepsWhatASurvivingWitnessHas(t *testing.T) {
	for name, returns := range map[string]bool{"control": true, "the machine never returns": false} {
		t.Run(name, func(t *testing.T) {
			const writes = 20
			c := opsUp(t)
			s := c.Deploy(opsSpec(nil), "--primary", "london")
			primary, backup, witness := opsRoles(s)
			c.Must(c.PowerOff(t.Context(), backup))
			for i := range writes {
				opsNote(s, primary, fmt.Sprint("note-", i))
			}
			c.Must(c.Wipe(t.Context(), primary))
			c.Must(c.Start(t.Context(), backup))
			var plan operator.Recovery
			if returns {
				c.Must(c.Start(t.Context(), primary))
			} else {
				plan = opsRecover(s)
			}
			if kept := len(opsNotes(s, witness)); kept != writes {
				t.Errorf("%d of %d acknowledged writes are left, though %s never stopped and had them all. The plan said: %s", kept, writes, witness, plan.Warning)
			}
		})
	}
}
