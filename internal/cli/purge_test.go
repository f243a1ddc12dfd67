package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/purge"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestPurgeErasesOnlyUnderTheNameThatItIsGiven(t *testing.T) {
	sh := newShell(t)
	cluster := sh.withCluster()
	sh.run("purge", exitOK, "No node")
	cluster.Host.Edit(func(s *admintest.State) {
		s.Aside = []id.Service{{Name: "shop", Incarnation: 1}, {Name: "blog", Incarnation: 1}}
	})
	if table := sh.run("purge", exitOK); !strings.Contains(table, "blog") || !strings.Contains(table, "tokyo") {
		t.Errorf("it lists %q", table)
	}
	var found purge.Report
	testkit.Check(t, json.Unmarshal([]byte(sh.run("purge shop --dry-run --node paris --json", exitOK)), &found))
	if len(found.Items) != 1 || found.Items[0].Node != "paris" || found.Items[0].Name != "shop" {
		t.Errorf("it lists %+v", found)
	}
	sh.run("purge shop --node oslo", exitNotFound, "oslo")
	sh.run("purge sh*p", exitUsage)
	sh.run("purge shop blog", exitUsage)
	if left := cluster.Host.State().Aside; len(left) != 2 {
		t.Fatalf("only %v are left", left)
	}

	cluster.Nodes["tokyo"].Kill()
	cluster.Network.Await("london", "tokyo", false)
	cluster.Network.Await("paris", "tokyo", false)
	sh.run("purge shop", exitUnavailable, "Erased 2 of 2", "tokyo")
	if left := cluster.Host.State().Aside; len(left) != 1 || left[0].Name != "blog" {
		t.Errorf("%v are left", left)
	}
}
