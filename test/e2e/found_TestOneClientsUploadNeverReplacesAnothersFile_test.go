package e2e_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

func TestOneClientsUploadNeverReplacesAnothersFile(t *testing.T) {
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	s := c.Deploy(stateFiler(), "--primary", "london")
	victim := strings.Repeat("v", 4096)
	s.Expect("200", "paris-1", "PUT /files/upload-1", "")
	s.Expect("200", "paris-1", "PUT /files/victim", victim)
	s.Expect("200", "paris-1", "PUT /files/upload-2", strings.Repeat(stateBlockEndingIn(stateTwinTail), 200))
	time.Sleep(7 * time.Second) // for a checkpoint
	// Each move is to the node with no copy. From the second on, that node has retained one.
	for move := range 3 {
		old := s.Primary()
		c.Run("move", s.Name, "--primary", stateSiteOf(nodeWithRole(s, status.RoleWitness)))
		c.Run("copy", "remove", s.Name, "--site", stateSiteOf(old))
		stateExpectFile(t, s, fmt.Sprint("after move ", move+1), "victim", victim)
	}
	for _, e := range c.Events(s.Name) {
		if e.Kind == "copied" || e.Kind == "copy-damaged" {
			t.Log(e.Node, e.Kind, e.Message)
		}
	}
}
