package e2e_test

import (
	"testing"
)

// No request runs and nothing fails. The new primary is not healthy yet, and so would show nobody its files.
func TestAReaderShowsNoHalfOfANewPrimarysStartUp(t *testing.T) {
	s := purseDeploy(t, purseSpec())
	s.Expect("200", "london-1", "POST /move-at-start", "")
	purseStaysWhole(s, func() { s.Cluster.Run("move", s.Name, "--primary", "newyork") })
}
