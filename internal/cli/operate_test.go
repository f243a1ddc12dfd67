package cli

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/queue"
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

// Nothing can be recovered from a node that has been revoked, and its machine may be handed on.
func TestANodeThatHasSetDataAsideIsNotRemoved(t *testing.T) {
	sh := newShell(t)
	cluster := sh.withCluster()
	sh.run("deploy $DIR/driftwell.yaml --primary london", exitOK)
	cluster.Host.Edit(func(s *admintest.State) { s.SetAsideAt = []id.Node{"tokyo"} })
	sh.run("node remove tokyo", exitFailed, "set aside data of shop", "node revoke tokyo")
}

// unreadQueues stands for the queues of nodes that have each set a log aside.
type unreadQueues struct{ admin.Queue }

func (unreadQueues) DepthsAt(_ context.Context, node id.Node) (map[string]queue.Depth, error) {
	return map[string]queue.Depth{queue.SetAside: {Node: node}}, nil
}

func TestANodeThatCannotReadItsQueueIsNotRemoved(t *testing.T) {
	sh := newShell(t)
	cluster := sh.withCluster()
	sh.write("driftwell.yaml", shopSpec+"writes: [{match: POST /orders, consistency: eventual, queue: always}]\n")
	sh.run("deploy $DIR/driftwell.yaml --primary london", exitOK)
	for _, node := range cluster.Nodes {
		node.Server.Queue = unreadQueues{node.Server.Queue}
	}
	sh.run("node remove tokyo", exitFailed, "queue.unread", "queued writes of shop")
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

// Whoever is shown an invitation can join with it. This machine stands at a node's address, as it can if it controls the network.
func TestAnInvitationIsNotShownToARevokedMachine(t *testing.T) {
	dir := t.TempDir()
	authority := testkit.Must(credentials.OpenAuthority(filepath.Join(dir, "authority")))
	testkit.Check(t, authority.Issue("stolen", filepath.Join(dir, "stolen")))
	var shown atomic.Bool
	thief := &http.Server{
		TLSConfig: testkit.Must(credentials.LoadNode(filepath.Join(dir, "stolen"))).OpenTLS(), ErrorLog: log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/v1/revocations" {
				shown.Store(true)
			}
		}),
	}
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer thief.Close()
	go func() { _ = thief.ServeTLS(listener, "", "") }()

	config := authority.ClientConfig([]credentials.Endpoint{{Node: "a", Address: listener.Addr().String()}})
	for _, test := range []struct {
		revoked []id.Node
		shown   bool
	}{{[]id.Node{"gone", "stolen"}, false}, {[]id.Node{"gone"}, true}} {
		config.Revoked = test.revoked
		testkit.Check(t, config.Save(filepath.Join(dir, "config.yaml")))
		sh := shell{t, t.TempDir()}
		line := sh.run("node invite b --site oslo --config "+filepath.Join(dir, "config.yaml"), exitOK)
		sh.run(strings.TrimPrefix(line, "driftwell ")+" --credentials $DIR/b", exitFailed)
		if shown.Load() != test.shown {
			t.Fatalf("with %v revoked, the machine was shown the invitation: %v", test.revoked, shown.Load())
		}
	}
}
