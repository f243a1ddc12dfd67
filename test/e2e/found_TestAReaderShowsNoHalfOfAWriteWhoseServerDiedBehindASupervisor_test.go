package e2e_test

import (
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

func TestAReaderShowsNoHalfOfAWriteWhoseServerDiedBehindASupervisor(t *testing.T) {
	s := purseDeploy(t, purseSpec().With(rig.Spec{"command": []string{"/purse", "supervised"}}))
	purseStaysWhole(s, func() { s.Expect("502", "london-1", "POST /move?how=dying", "") })
}
