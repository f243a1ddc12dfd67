//go:build upgrade

package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

func TestAServiceGetsItsLayerAtItsFirstDeployAfterAnUpgrade(t *testing.T) {
	c := mixedUp(t)
	spec := drawerSpec().With(rig.Spec{"state": "/data"})
	s := c.Deploy(spec, "--primary", "london")
	s.Expect("200", "london-1", "PUT /file/data/index", "saved")
	for _, node := range c.Nodes() {
		c.restartWith(newProgram(), node.Name)
	}
	withScratch := spec.With(rig.Spec{"scratch": []string{"/var/log"}})
	expectRefusal(c.Cluster, deployArgs(c.Cluster, withScratch), "upgrade finish")
	c.finishUpgrade()
	s.Await("a warning", func(seen status.Service) bool {
		return strings.Contains(fmt.Sprint(seen.Warnings), "Deploy it again")
	})

	c.Deploy(spec)
	s.Expect("200", "london-1", "PUT /file/uploads/a", "saved")
	c.Run("restart", s.Name)
	expectFiles(s, "a restart", map[string]string{"/uploads/a": "saved", "/data": "index", "/data/index": "saved"})
	s.Await("no warning", func(seen status.Service) bool { return len(seen.Warnings) == 0 })
	s.Verify()
}
