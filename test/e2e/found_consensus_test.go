package e2e_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// consensusForgetNodes makes a node's cache of the catalog what it would be if it had been saved before some nodes joined.
func consensusForgetNodes(c *rig.Cluster, at devcluster.Machine, later []string) {
	path := filepath.Join(at.Dir, "catalog-cache", "records")
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(string(testkit.Must(os.ReadFile(path))))), func(line string) bool {
		return slices.ContainsFunc(later, func(node string) bool { return strings.Contains(line, " node."+node+" ") })
	})
	c.Must(os.WriteFile(path, []byte(strings.Join(lines, "")), 0o600))
}

// consensusSoon reports whether a node shows the service as wanted within a time.
func consensusSoon(s *rig.Service, node string, patience time.Duration, wanted func(status.Service) bool) (reported status.Service, ok bool) {
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		reported = status.Service{}
		_ = s.Cluster.At(node).TryJSON(&reported, "status", s.Name) // it fails while the service has a problem
		if wanted(reported) {
			return reported, true
		}
	}
	return reported, false
}
