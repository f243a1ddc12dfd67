//go:build upgrade

package e2e_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// mixedCluster begins with the old program at every node.
type mixedCluster struct {
	*rig.Cluster
	installed string
}

func mixedUp(t *testing.T) mixedCluster {
	installed := filepath.Join(t.TempDir(), "driftwell")
	testkit.Check(t, os.Symlink(*oldBinary, installed))
	c := rig.UpWith(t, devcluster.Options{Binary: installed, Topology: rig.Sites(4*time.Millisecond, "london", "paris", "rome")})
	return mixedCluster{c, installed}
}

// restartWith takes nodes through the loop of docs/operating.md.
func (c mixedCluster) restartWith(program string, nodes ...string) {
	c.Must(os.Remove(c.installed))
	c.Must(os.Symlink(program, c.installed))
	for _, node := range nodes {
		c.Must(c.Stop(c.T.Context(), node))
		c.Must(c.Start(c.T.Context(), node))
		c.Run("nodes", "--wait")
	}
}
