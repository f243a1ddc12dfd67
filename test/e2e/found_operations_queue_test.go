package e2e_test

import (
	"fmt"

	"github.com/driftwell/driftwell/test/rig"
)

// opsAgeLedger writes until the ledger has forgotten a key.
func opsAgeLedger(s *rig.Service) {
	s.Cluster.T.Helper()
	first := []string{"Idempotency-Key", "first"}
	opsAwait(s, "200", "london-1", "POST /files/age?bytes=1", "", first...)
	s.Cluster.Eventually("the ledger to forget a key", func() error {
		s.Send("london-1", "POST /files/age?bytes=2", "")
		if a := s.Send("london-1", "POST /files/age?bytes=1", "", first...); a.Outcome() != "200" || a.Header.Get("Idempotent-Replayed") != "" {
			return fmt.Errorf("a retry gives %s", a.Outcome())
		}
		return nil
	})
}
