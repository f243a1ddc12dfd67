package e2e_test

import (
	"testing"
)

// These are the controls: Driftwell knows that such work is under way.
func TestAReaderShowsNoHalfOfWorkThatDriftwellCanSee(t *testing.T) {
	s := purseDeploy(t, purseSpec())
	for _, how := range []string{"", "chunks", "locked-job", "dying"} {
		purseStaysWhole(s, func() { s.Send("london-1", "POST /move?pause=2s&how="+how, "") })
	}
	purseStaysWhole(s, func() { s.Cluster.Run("move", s.Name, "--primary", "newyork") })
}
