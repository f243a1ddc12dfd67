//go:build upgrade

package e2e_test

import (
	"flag"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/upgrade"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/node/datadir"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
	"github.com/driftwell/driftwell/test/rig"
)

// oldProgramsVariable takes the flag to the process of an expected failure.
const oldProgramsVariable = "DRIFTWELL_OLD_PROGRAMS"

var oldPrograms = flag.String("old-programs", os.Getenv(oldProgramsVariable),
	"the programs of earlier releases, which `make upgrade` builds: the previous one first, with spaces between")

func previousProgram() string { return strings.Fields(*oldPrograms)[0] }

// programAt returns the program of one of the earlier releases.
func programAt(commit string) string {
	return filepath.Join(filepath.Dir(previousProgram()), "driftwell-"+commit)
}

func newProgram() string { return testkit.Must(rig.Binary()) }

// mixedCluster begins with an old program at every node. Commands run whichever program is installed.
type mixedCluster struct {
	*rig.Cluster
	installed string
}

// mixedUp starts three sites on the previous release.
func mixedUp(t *testing.T) mixedCluster {
	return upOn(t, previousProgram(), 4*time.Millisecond, "london", "paris", "rome")
}

func upOn(t *testing.T, program string, rtt time.Duration, sites ...string) mixedCluster {
	return upAt(t, program, rig.Sites(rtt, sites...))
}

func upAt(t *testing.T, program string, topology devcluster.Topology) mixedCluster {
	t.Parallel()
	installed := filepath.Join(t.TempDir(), "driftwell")
	testkit.Check(t, os.Symlink(program, installed))
	c := rig.UpWith(t, devcluster.Options{Binary: installed, Topology: topology})
	return mixedCluster{c, installed}
}

// runsUnnumbered reports whether the cluster's program is so old that it has no version number, queues or `disposable`.
func (c mixedCluster) runsUnnumbered() bool {
	var nodes []admin.NodeStatus
	c.Must(c.TryJSON(&nodes, "nodes"))
	return nodes[0].Version == "(devel)" || strings.HasPrefix(nodes[0].Version, "v0.0.0-")
}

// Deploy leaves out what the old program does not know.
func (c mixedCluster) Deploy(spec rig.Spec, flags ...string) *rig.Service {
	if c.runsUnnumbered() {
		spec = maps.Clone(spec)
		delete(spec, "disposable")
	}
	return c.Cluster.Deploy(spec, flags...)
}

// install sets the program with which nodes next start.
func (c mixedCluster) install(program string) {
	c.Must(os.Remove(c.installed))
	c.Must(os.Symlink(program, c.installed))
}

// restartWith takes nodes through the loop of docs/upgrading.md.
func (c mixedCluster) restartWith(program string, nodes ...string) {
	c.install(program)
	for _, node := range nodes {
		c.Must(c.Stop(c.T.Context(), node))
		c.Must(c.Start(c.T.Context(), node))
		c.Run("nodes", "--wait")
	}
}

// finishUpgrade needs every node to be up, and to run the new program.
func (c mixedCluster) finishUpgrade() {
	c.install(newProgram())
	c.expectFormat(version.Oldest)
	var s upgrade.Status
	c.Must(c.TryJSON(&s, "upgrade", "finish"))
	if s.Version != version.Newest || len(s.Unaware) > 0 {
		c.T.Fatalf("the upgrade has not finished: %+v", s)
	}
	c.expectFormat(version.Newest)
}

func (c mixedCluster) expectFormat(want version.Cluster) {
	c.T.Helper()
	for _, node := range c.Nodes() {
		if got := testkit.Must(datadir.Format(node.Dir)); got != want {
			c.T.Errorf("the directory of %s is in format %d, and not %d", node.Name, got, want)
		}
	}
}
