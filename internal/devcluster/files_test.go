package devcluster

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

// A node may wait a minute for long writes before it even begins to give its apps their stop_grace.
func TestAStoppingNodeGetsAsLongAsItsUnitWouldGiveIt(t *testing.T) {
	unit := regexp.MustCompile(`TimeoutStopSec=(\d+)`).FindSubmatch(testkit.Must(os.ReadFile("../../packaging/systemd/driftwell-node.service")))
	if allowed := testkit.Must(time.ParseDuration(string(unit[1]) + "s")); stopTimeout < allowed {
		t.Errorf("a node is killed after %v, and may need %v", stopTimeout, allowed)
	}
}

func TestNoNumberOfNodesNeedsManyOpenFiles(t *testing.T) {
	const mostFiles = 8192
	var files unix.Rlimit
	testkit.Check(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &files))
	for _, nodes := range []int{mostRelayedNodes, mostRelayedNodes + 1, maxNodes} {
		topology := Topology{Sites: []Site{{Name: "london", Nodes: nodes}}}
		_, err := newPlan(Options{Topology: topology})
		refused := err != nil && strings.Contains(err.Error(), "ulimit -n")
		if needed := topology.RelayFiles(); needed > mostFiles || refused != (needed > files.Max) {
			t.Errorf("%d nodes need %d files, with a limit of %d: %v", nodes, needed, files.Max, err)
		}
	}
}
