package e2e_test

import (
	"testing"
)

func TestARecoveredServiceAcknowledgesNothingOnOneDisk(t *testing.T) {
	c := opsUp(t)
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	primary, backup, witness := opsRoles(s)
	c.Must(c.Wipe(t.Context(), primary))
	c.Must(c.Wipe(t.Context(), witness))
	opsRecover(s)
	if a := s.Send(backup, "POST /notes", "alone", "Idempotency-Key", "alone"); a.Status == 200 {
		t.Errorf("a write to a service with f: 1 was acknowledged while %s was the only node that was up", backup)
	}
}
