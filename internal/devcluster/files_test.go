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

func TestTooManyNodesForTheLimitOnFilesAreRefusedAtOnce(t *testing.T) {
	var files unix.Rlimit
	testkit.Check(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &files))
	topology := Topology{Sites: []Site{{Name: "london", Nodes: maxNodes}}}
	_, err := newPlan(Options{Topology: topology})
	if refused := err != nil && strings.Contains(err.Error(), "ulimit -n"); refused != (topology.RelayFiles() > files.Max) {
		t.Errorf("with a limit of %d files: %v", files.Max, err)
	}
}
