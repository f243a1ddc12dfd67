package cli

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAJoinedMachineNeedsNoFlags(t *testing.T) {
	dir := controltest.NewCluster(t, 0).Issue("oslo-1")
	testkit.Check(t, credentials.Settings{Site: "oslo", Advertise: "192.0.2.4", Catalog: []string{"192.0.2.1"}, Domain: "apps.example"}.Save(dir))
	complete := func(f nodeFlags) nodeFlags {
		f.credentialsDir, f.Peer = dir, ":"+peerPort
		testkit.Check(t, f.complete(new(cobra.Command)))
		return f
	}
	var given nodeFlags
	if f := complete(given); f.Site != "oslo" || f.Advertise != "192.0.2.4:7400" || f.Domain != "apps.example" || !slices.Equal(f.Catalog, []string{"192.0.2.1:7402"}) {
		t.Errorf("with no flags: %+v", f.Config)
	}
	given.Advertise, given.Catalog = "192.0.2.9", []string{"192.0.2.2"}
	if f := complete(given); f.Advertise != "192.0.2.9:7400" || !slices.Equal(f.Catalog, []string{"192.0.2.2:7402"}) {
		t.Errorf("with flags: %+v", f.Config)
	}
}

func TestOperatorsMistakes(t *testing.T) {
	sh := shell{t, t.TempDir()}
	sh.run("credentials --dir $DIR/ours a="+controltest.FreeAddr(t), exitOK)
	sh.run("credentials --dir $DIR/theirs a=host", exitOK)
	const invite, node = "node invite b --site oslo --config $DIR/ours/config.yaml", "node --site s --catalog c --advertise h --credentials $DIR/ours/nodes/a"
	line := strings.TrimPrefix(sh.run(invite, exitOK), "driftwell ")
	sh.run(line+" --credentials $DIR/theirs/nodes/a", exitUsage, `holds the credentials of node "a" already`)
	sh.run(line+" --credentials $DIR/new", exitFailed, "no node could grant")
	sh.run(invite+" --authority $DIR/theirs/authority", exitUsage, "not the one of the cluster")
	sh.run(invite+" --authority $DIR", exitUsage, "--authority")
	sh.run("node revoke a --config $DIR/ours/config.yaml", exitUsage, "the only endpoint")
	sh.run("join dwjoin1_cutshort --credentials $DIR/new", exitUsage, "not a whole token")
	sh.run(node+" --acme", exitUsage, "need --https")
	sh.run(node+" --https :443", exitUsage, "--https needs")
	sh.run(node+" --public-ip 192.0.2.1,192.0.2.2", exitUsage, "one of each")
	sh.run(node+" --dns :53 --dns-networks $DIR/ours/config.yaml", exitUsage, "line 1")
	sh.run(node+" --log-format xml", exitUsage, "neither text nor json")

	sh.run("files upstart $DIR/units", exitUsage)
	sh.run("files systemd $DIR/units", exitOK, "Wrote")
	testkit.Check(t, os.WriteFile(sh.path("units/driftwell-node.service"), []byte("edited"), 0o600))
	sh.run("files systemd $DIR/units", exitOK, "Kept")
	if text, _ := os.ReadFile(sh.path("units/driftwell-node.service")); string(text) != "edited" {
		t.Error("an edited unit was overwritten")
	}
}
