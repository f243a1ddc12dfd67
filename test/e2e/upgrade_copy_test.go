//go:build upgrade

package e2e_test

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
)

// Each move is to the node with no copy, so the upgraded node copies from old ones, with a retained copy and without, and they from it.
func TestMidUpgradeCopiesAreMadeInBothDirections(t *testing.T) {
	c := mixedUp(t)
	s := c.Deploy(stateFiler(), "--primary", "london")
	content := strings.Repeat("a line\n", 100_000)
	s.Expect("200", "paris-1", "PUT /files/a", content)
	c.restartWith(newProgram(), nodeWithRole(s, status.RoleWitness))
	for range 4 {
		old := s.Primary()
		c.Run("move", s.Name, "--primary", stateSiteOf(nodeWithRole(s, status.RoleWitness)))
		c.Run("copy", "remove", s.Name, "--site", stateSiteOf(old))
		stateExpectFile(t, s, "after a move", "a", content)
		s.Verify()
	}
}
