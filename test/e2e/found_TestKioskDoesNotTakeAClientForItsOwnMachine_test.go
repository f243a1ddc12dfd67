package e2e_test

import (
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// Many images keep pages for their own machine, as Debian's Apache does with /server-status.
// Under Docker no client's connection comes from the container's loopback.
func TestKioskDoesNotTakeAClientForItsOwnMachine(t *testing.T) {
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "london")
	for _, node := range []string{"london-1", "rome-1"} {
		if answer := s.Send(node, "GET /admin", ""); answer.Outcome() != "403" {
			t.Errorf("a stranger at %s got %s, want 403: %s", node, answer.Outcome(), answer.Body)
		}
	}
}
