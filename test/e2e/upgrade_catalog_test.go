//go:build upgrade

package e2e_test

import (
	"os"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

func TestACatalogThatIsRebuiltInMidUpgradeOpensOnceAllNodesAreUpgraded(t *testing.T) {
	c := mixedUp(t)
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "rome")
	c.restartWith(newProgram(), "london-1", "paris-1")
	c.install(newProgram())
	at := c.At("london-1")
	at.Deploy(kioskSpec("before"), "--primary", "london") // An upgrade by itself seals nothing.

	opsWithCatalogDown(c.Cluster, os.RemoveAll)
	awaitSealed(at, "rome-1")
	for _, node := range c.Nodes() {
		s.Expect("200", node.Name, "PUT /files/note", "saved")
	}
	expectFailure(at, deployArgs(at, kioskSpec("after")), "sealed", "rome-1", "upgrade")

	c.restartWith(newProgram(), "rome-1")
	at.Deploy(kioskSpec("after"), "--primary", "london")
	c.finishUpgrade()
	opsAwait(&rig.Service{Cluster: c.Cluster, Name: "before"}, "200", "rome-1", "PUT /files/note", "saved")
}
