package e2e_test

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// On a full disk an app can replace its pid file, since the old one frees what the new one needs.
// A state goes past its quota by whatever was cached, so there the app can make no file, and never starts again.
func TestKioskPastItsQuotaWakesAndTakesADelete(t *testing.T) {
	c := rig.Up(t, threeSites())
	s := kioskPastQuota(c, rig.Spec{"sleep": "3s"})
	c.Eventually("sleep", func() error {
		for _, e := range c.Events(s.Name) {
			if e.Kind == "asleep" {
				return nil
			}
		}
		return fmt.Errorf("it is awake")
	})
	if answer := s.Send("london-1", "DELETE /files/report", ""); answer.Outcome() != "200" {
		t.Fatalf("the DELETE that would make room got %s: %s\n%s", answer.Outcome(), answer.Body, c.Run("status", s.Name))
	}
	s.Expect("200", "london-1", "GET /files/note", "")
}
