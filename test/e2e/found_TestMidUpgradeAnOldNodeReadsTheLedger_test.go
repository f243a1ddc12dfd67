//go:build upgrade

package e2e_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

func TestMidUpgradeAnOldNodeReadsTheLedger(t *testing.T) {
	c := mixedUp(t)
	spec := rig.Hostile("journal").With(rig.Spec{"readers": "none", "limits": map[string]any{"ledger": "16MiB"}})
	services := map[*rig.Service]int{
		c.Deploy(spec.With(rig.Spec{"name": "quiet"}), "--primary", "london"): 10,
		c.Deploy(spec.With(rig.Spec{"name": "busy"}), "--primary", "london"):  150,
	}
	c.restartWith(testkit.Must(rig.Binary()), "london-1")
	for s, writes := range services {
		c.Run("move", s.Name, "--primary", "london")
		s.AwaitRedundant()
		for i := range writes {
			s.Expect("200", "london-1", "POST /echo", "", "Idempotency-Key", fmt.Sprint(i), "X-Padding", strings.Repeat("x", 40<<10))
		}
	}
	c.Must(c.Kill(t.Context(), "london-1"))
	for s := range services {
		var answer rig.Answer
		for began := time.Now(); answer.Status != 201 && time.Since(began) < 40*time.Second; time.Sleep(100 * time.Millisecond) {
			answer = s.Send("rome-1", "POST /stalls/1/bookings", aBooking)
		}
		if answer.Status != 201 {
			report, _ := c.Try("status", s.Name)
			t.Errorf("%s did not fail over: %s\n%s", s.Name, answer.Outcome(), report)
		}
	}
}
