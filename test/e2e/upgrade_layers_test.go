//go:build upgrade

package e2e_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

func TestAServiceGetsItsLayerAtItsFirstDeployAfterAnUpgrade(t *testing.T) {
	c := upOn(t, programAt("d08790f1"), 4*time.Millisecond, opsEurope...)
	spec := drawerSpec().With(rig.Spec{"state": "/data"})
	s := c.Deploy(spec, "--primary", "london")
	s.Expect("200", "london-1", "PUT /file/data/index", "saved")
	c.stopAllAndUpgrade()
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
