package e2e_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

// stateFiler is the spec of an app that keeps plain files.
func stateFiler() rig.Spec {
	return rig.Quaystall().With(rig.Spec{"name": "filer", "image": images.App{Name: "filer", Package: "./test/apps/filer"}, "readers": "none", "sleep": "never"})
}

func stateSites() []string { return []string{"london", "paris", "rome"} }

func stateSiteOf(node string) string { return strings.TrimSuffix(node, "-1") }

func stateExpectFile(t *testing.T, s *rig.Service, when, name, want string) {
	t.Helper()
	if got := s.Expect("200", "paris-1", "GET /files/"+name, "").Body; got != want {
		t.Errorf("%s, %s has %d bytes that begin %.8q, and was saved as %d that begin %.8q", when, name, len(got), got, len(want), want)
	}
}

// statePeakBytes returns the most memory that a node's own process has had.
func statePeakBytes(c *rig.Cluster, node string) (bytes int64) {
	machines, err := c.Status(c.T.Context())
	c.Must(err)
	text, err := os.ReadFile(fmt.Sprint("/proc/", machines.Node(node).Pid, "/status"))
	c.Must(err)
	_, peak, _ := strings.Cut(string(text), "VmHWM:")
	_, err = fmt.Sscan(peak, &bytes)
	c.Must(err)
	return bytes << 10
}
