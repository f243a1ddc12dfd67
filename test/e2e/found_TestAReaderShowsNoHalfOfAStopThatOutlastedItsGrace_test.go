package e2e_test

import (
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

func TestAReaderShowsNoHalfOfAStopThatOutlastedItsGrace(t *testing.T) {
	s := purseDeploy(t, purseSpec().With(rig.Spec{"stop_grace": "1s"}).WithEnv("MOVE_AT_STOP", "1", "SLOW_RECOVERY", "1"))
	purseStaysWhole(s, func() { s.Cluster.Run("move", s.Name, "--primary", "newyork") })
}
