package e2e_test

import (
	"testing"
	"time"
)

// One member's disk fails slowly, and a fourth site is free. In the last half minute of a minute and a half, writes must be prompt again.
func TestAVerySlowDiskIsReplaced(t *testing.T) {
	for _, role := range []string{"primary", "backup"} {
		t.Run(role, func(t *testing.T) {
			c := opsUp(t, "oslo")
			s := c.Deploy(opsSpec(shortLog), "--primary", "london")
			primary, backup, witness := opsRoles(s)
			opsStall(c, map[string]string{"primary": primary, "backup": backup}[role])
			outcomes, slowest := map[string]int{}, time.Duration(0)
			began := time.Now()
			for pace := time.Tick(200 * time.Millisecond); time.Since(began) < 90*time.Second; <-pace {
				sent := time.Now()
				a := s.Send(witness, "POST /files/same?bytes=2000000", "")
				if sent.Sub(began) > time.Minute {
					outcomes[a.Outcome()]++
					slowest = max(slowest, time.Since(sent))
				}
			}
			if len(outcomes) != 1 || outcomes["200"] == 0 || slowest > 3*time.Second {
				t.Errorf("in the last 30 s writes got %v, and took up to %v:\n%s", outcomes, slowest, c.Run("status", s.Name))
			}
		})
	}
}
