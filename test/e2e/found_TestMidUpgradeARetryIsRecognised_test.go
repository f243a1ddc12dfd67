//go:build upgrade

package e2e_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

func TestMidUpgradeARetryIsRecognised(t *testing.T) {
	c := mixedUp(t)
	services := []*rig.Service{
		c.Deploy(rig.Quaystall().With(rig.Spec{"name": "plain"}), "--primary", "london"),
		c.Deploy(rig.Quaystall().With(rig.Spec{"name": "hosted", "hosts": []string{"shop.example"}}), "--primary", "london"),
	}
	c.restartWith(testkit.Must(rig.Binary()), "london-1")
	for _, s := range services {
		c.Run("move", s.Name, "--primary", "london")
		s.AwaitRedundant()
		s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "once")
	}
	c.Must(c.Kill(t.Context(), "london-1"))
	for _, s := range services {
		again := s.Send("rome-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "once")
		if again.Outcome() != "201" {
			t.Errorf("%s: the retry of a saved write got %s: %s", s.Name, again.Outcome(), again.Body)
		}
	}
}
