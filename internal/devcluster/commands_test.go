package devcluster

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Scripts depend on these commands and on the names in their output.
func TestTheCommandLine(t *testing.T) {
	t.Parallel()
	work := t.TempDir()
	cluster, err := Open(filepath.Join(work, "cluster"))
	check(t, err)
	t.Cleanup(func() { check(t, cluster.Down()) })
	dev := func(line string) []byte {
		t.Helper()
		var complaint strings.Builder
		cmd := exec.Command(binary, strings.Fields("dev "+line+" --dir cluster")...)
		cmd.Dir, cmd.Stderr = work, &complaint
		output, err := cmd.Output()
		if err != nil {
			t.Fatalf("dev %s: %v: %s", line, err, &complaint)
		}
		return output
	}
	check(t, os.WriteFile(filepath.Join(work, "sites.yaml"), []byte("sites: [{name: a, nodes: 2}, {name: b}]"), 0o600))
	dev("up --topology sites.yaml")
	for _, line := range []string{
		"isolate a", "isolate --outbound b-1", "cut a-1 catalog --one-way", "slow a b --delay 5ms --jitter 1ms --mbit 20", "heal",
		"pause a-1", "resume a-1", "fill-disk a-1 --leave 1MiB", "free-disk a-1", "save-disk a-1", "fail-disk a-1",
		"power-off a-1", "restore-disk a-1", "start a-1 --node-flag=--drain=0s", "stop a-1", "wipe a-1", "kill a-1",
	} {
		dev(line)
	}
	var status struct{ Nodes, Links []map[string]any }
	check(t, json.Unmarshal(dev("status --json"), &status))
	if len(status.Nodes) != 3 || len(status.Links) != 2 || status.Nodes[0]["up"] != false || status.Nodes[1]["up"] != true {
		t.Fatalf("the status is %v", status)
	}
	for fields, object := range map[string]map[string]any{"name site gateway pid dir": status.Nodes[0], "from to bytes": status.Links[0]} {
		for field := range strings.FieldsSeq(fields) {
			if object[field] == nil {
				t.Errorf("%v has no %q", object, field)
			}
		}
	}
	dev("down")
	dev("down")
	testCluster{Cluster: cluster, t: t}.wantNothingLeft()
}
