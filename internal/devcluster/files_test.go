package devcluster

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestTooManyNodesForTheLimitOnFilesAreRefusedAtOnce(t *testing.T) {
	var files unix.Rlimit
	testkit.Check(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &files))
	topology := Topology{Sites: []Site{{Name: "london", Nodes: maxNodes}}}
	_, err := newPlan(Options{Topology: topology})
	if refused := err != nil && strings.Contains(err.Error(), "ulimit -n"); refused != (topology.RelayFiles() > files.Max) {
		t.Errorf("with a limit of %d files: %v", files.Max, err)
	}
}
