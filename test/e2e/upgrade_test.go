//go:build upgrade

package e2e_test

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/packaging"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var oldBinary = flag.String("old-binary", "", "the program of the release to upgrade from, which `make upgrade` builds")

func TestAnUpgradeNodeByNodeFailsNoRequest(t *testing.T) {
	installed := filepath.Join(t.TempDir(), "driftwell")
	testkit.Check(t, os.Symlink(*oldBinary, installed))
	c := mixedCluster{rig.UpWith(t, devcluster.Options{Binary: installed, Topology: rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo", "paris")}), installed}
	hadReadersByDefault := runsUnnumbered(c.Cluster)
	byDefault := rig.Quaystall().With(rig.Spec{"name": "defaults", "consistency": "session"})
	delete(byDefault, "readers")
	services := []*rig.Service{
		c.Deploy(rig.Quaystall(), "--primary", "london"),
		c.Deploy(rig.Quaystall().With(rig.Spec{"name": "sessions", "consistency": "session", "readers": "live"}), "--primary", "tokyo"),
		c.Deploy(byDefault, "--primary", "newyork"),
	}
	var runs []*rig.Load
	for _, service := range services {
		runs = append(runs, service.Load(load.Config{Rate: 200, Mix: balanced()}))
	}

	c.install(testkit.Must(rig.Binary()))
	for _, node := range c.Nodes() {
		for _, clients := range runs {
			clients.Writes(50)
			clients.Notef("upgrade %s", node.Name)
		}
		c.Must(c.Stop(t.Context(), node.Name))
		c.Must(c.Start(t.Context(), node.Name))
		c.Run("nodes", "--wait")
		c.Run("move", services[0].Name, "--primary", node.Site) // old and new nodes copy and hand over to each other
	}

	for i, clients := range runs {
		clients.Writes(50)
		expectNoFailure(t, clients)
		services[i].Verify()
	}
	var nodes []admin.NodeStatus
	c.Must(c.TryJSON(&nodes, "nodes"))
	for _, node := range nodes {
		if !strings.HasPrefix(node.Version, packaging.Version()) {
			t.Errorf("%s runs %s", node.Name, node.Version)
		}
	}
	if report := string(c.Run("status", "defaults")); strings.Contains(report, release.ReadersNotice) != hadReadersByDefault {
		t.Errorf("the status must say that readers have to be asked for if and only if they were the default (%v):\n%s", hadReadersByDefault, report)
	}
}

// runsUnnumbered reports whether a cluster that has yet to be upgraded is from before 0.2.0.
func runsUnnumbered(c *rig.Cluster) bool {
	var nodes []admin.NodeStatus
	c.Must(c.TryJSON(&nodes, "nodes"))
	return catalog.Node{Version: nodes[0].Version}.Unnumbered()
}
