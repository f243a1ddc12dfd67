package e2e_test

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

func TestKioskGetsItsGraceWhenItsNodeShutsDown(t *testing.T) {
	for _, f := range []int{1, 0} { // With f = 1 it passes.
		t.Run(fmt.Sprint("f=", f), func(t *testing.T) {
			c := rig.Up(t, threeSites())
			s := c.Deploy(kioskSpec("kiosk").With(rig.Spec{"f": f, "stop_grace": "20s"}).WithEnv("LINGER", "1s"), "--primary", "london")
			c.Must(c.Stop(t.Context(), "london-1"))
			c.Must(c.Start(t.Context(), "london-1"))
			s.AwaitRedundant()
			if answer := s.Send("london-1", "GET /files/farewell", ""); answer.Outcome() != "200" {
				t.Errorf("what the app writes after SIGTERM is missing: %s", answer.Outcome())
			}
		})
	}
}
