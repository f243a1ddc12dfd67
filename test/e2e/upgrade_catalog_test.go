//go:build upgrade

package e2e_test

import (
	"os"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

func TestACatalogThatIsRebuiltInMidUpgradeWaitsForNodesOfEitherProgram(t *testing.T) {
	c := mixedUp(t)
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "rome")
	c.restartWith(newProgram(), "london-1", "paris-1")
	c.install(newProgram())
	at := c.At("london-1")
	at.Deploy(kioskSpec("before"), "--primary", "london") // An upgrade by itself seals nothing.

	s.AwaitRedundant()
	c.Must(c.Stop(t.Context(), "rome-1"))
	opsWithCatalogDown(c.Cluster, os.RemoveAll)
	awaitSealed(at, "rome-1")
	for _, node := range []string{"london-1", "paris-1"} {
		s.Expect("200", node, "PUT /files/note", "saved")
	}
	expectFailure(at, deployArgs(at, kioskSpec("after")), "sealed", "rome-1")

	c.restartWith(previousProgram(), "rome-1")
	c.install(newProgram())
	at.Deploy(kioskSpec("after"), "--primary", "london")
	c.restartWith(newProgram(), "rome-1")
	c.finishUpgrade()
	opsAwait(&rig.Service{Cluster: c.Cluster, Name: "before"}, "200", "rome-1", "PUT /files/note", "saved")
}
