package e2e_test

import (
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// The owner widens `state` to cover a second directory. The files then lie one level above where the
// app expects them, so it finds none of them and begins afresh. Only names that do not exist are looked up.
func TestKioskIsNotReleasedOnAnEmptyStoreWhenStateIsWidened(t *testing.T) {
	c := rig.Up(t, threeSites())
	spec := kioskSpec("kiosk").With(rig.Spec{"state": "/srv/db"}).WithEnv("KIOSK_DIR", "/srv/db")
	s := c.Deploy(spec, "--primary", "london")
	s.Expect("200", "london-1", "PUT /files/note", "saved")
	if _, err := c.Try("deploy", c.WriteSpec(spec.With(rig.Spec{"state": "/elsewhere"}))); err == nil {
		t.Fatal("the control: a release that never looks at its state was accepted")
	}
	_, err := c.Try("deploy", c.WriteSpec(spec.With(rig.Spec{"state": "/srv"})))
	if answer := s.Send("london-1", "GET /files/note", ""); answer.Outcome() != "200" {
		t.Errorf("a saved write now gets %s, after a deploy without --force whose error was %v", answer.Outcome(), err)
	}
}
