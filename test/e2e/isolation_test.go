package e2e_test

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// Many images keep pages for their own machine, as Debian's Apache does with /server-status.
// Under Docker no client's connection comes from the container's loopback.
func TestKioskDoesNotTakeAClientForItsOwnMachine(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "london")
	for _, node := range []string{"london-1", "rome-1"} {
		if answer := s.Send(node, "GET /admin", ""); answer.Outcome() != "403" {
			t.Errorf("a stranger at %s got %s, want 403: %s", node, answer.Outcome(), answer.Body)
		}
	}
}

// The node is the parent of an app's first process and of each command, and waits only for those. A thread that
// has itself traced by that parent, or a process that is started with CLONE_PARENT, is the node's to wait for too.
// Nothing does, so the kernel never reports the end of the container, and whatever waits for that waits for ever.
func TestAnAppCannotWedgeItsNode(t *testing.T) {
	t.Parallel()
	for _, trial := range []struct {
		name     string
		mischief func(*rig.Service)
	}{
		{"control", func(s *rig.Service) { s.Cluster.Run("exec", s.Name, "--", "/prowler", "child") }},
		{"traceme", func(s *rig.Service) { s.Expect("200", prowlerNode, "POST /traceme", "") }},
		{"clone-parent", func(s *rig.Service) { s.Cluster.Run("exec", s.Name, "--", "/prowler", "sibling") }},
	} {
		t.Run(trial.name, func(t *testing.T) {
			c := prowlerUp(t)
			node := c.Nodes()[0]
			alice, mallory := c.Tenant("alice"), c.Tenant("mallory")
			alice.Deploy(prowlerSpec("diary"))
			trial.mischief(mallory.Deploy(prowlerSpec("wedge")))
			mallory.Run("delete", "wedge", "--force")

			alice.Run("delete", "diary")
			erased := func() bool {
				left, _ := filepath.Glob(filepath.Join(node.Dir, "services", "diary*"))
				return len(left) == 0
			}
			if !prowlerWithin(38*time.Second, erased) { // a container that cannot be killed is given up after 33 s
				t.Error("38 s after another tenant deleted its service, the node still has its files")
			}

			c.Must(syscall.Kill(node.Pid, syscall.SIGTERM))
			if !prowlerWithin(10*time.Second, func() bool { return !c.Nodes()[0].Up }) {
				t.Error("the node does not stop when it is asked to")
				c.Must(c.Kill(t.Context(), prowlerNode))
			}
		})
	}
}
