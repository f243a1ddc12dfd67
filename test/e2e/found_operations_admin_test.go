package e2e_test

import (
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/test/rig"
)

func opsRecover(s *rig.Service) (plan operator.Recovery) {
	c := s.Cluster
	c.T.Helper()
	c.Eventually("a plan", func() error { return c.TryJSON(&plan, "recover", s.Name, "--dry-run") })
	c.Run("recover", s.Name, "--yes")
	return plan
}
