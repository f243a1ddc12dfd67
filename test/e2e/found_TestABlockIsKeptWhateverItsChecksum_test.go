package e2e_test

import (
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

func TestABlockIsKeptWhateverItsChecksum(t *testing.T) {
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	s := c.Deploy(stateFiler(), "--primary", "london")
	files := map[string]string{"ordinary": strings.Repeat("f", 4096), "chosen": stateBlockEndingIn(stateHoleTail)}
	for name, content := range files {
		s.Expect("200", "paris-1", "PUT /files/"+name, content)
		stateExpectFile(t, s, "at once", name, content)
	}
	s.Verify()
	c.Run("move", s.Name, "--primary", stateSiteOf(nodeWithRole(s, status.RoleBackup)))
	for name, content := range files {
		stateExpectFile(t, s, "after a move", name, content)
	}
}
