//go:build upgrade

package e2e_test

import (
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

func TestAnUpgradeGivesADeployedServiceTheDefaultGrace(t *testing.T) {
	c := mixedUp(t)
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "london")
	c.restartWith(newProgram(), "london-1", "paris-1", "rome-1")
	c.Run("move", s.Name, "--primary", "london")
	s.Expect("200", "london-1", "GET /healthz", "") // It may have come back asleep.
	c.Run("move", s.Name, "--primary", "paris")
	s.Expect("200", "paris-1", "GET /files/farewell", "")

	signalled := kioskSpec("kiosk").With(rig.Spec{"stop_signal": "SIGINT"})
	expectFailure(c.Cluster, deployArgs(c.Cluster, signalled), "stop_signal", "upgrade finish")
	killed := kioskSpec("kiosk").With(rig.Spec{"stop_grace": "0s"})
	expectFailure(c.Cluster, deployArgs(c.Cluster, killed), "stop_grace", "upgrade finish")
	c.Deploy(killed.With(rig.Spec{"stop_grace": "1ms"}))
	c.finishUpgrade()
	c.Deploy(signalled)
	c.Deploy(killed)
}
