package enrol_test

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/enrol"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/testkit"
)

var (
	check, await = testkit.Check, testkit.Await
	quiet        = slog.New(slog.DiscardHandler)
)

// machine is what outlasts a node's process.
type machine struct {
	credentials, cache, peer, admin string
	lifetime                        time.Duration
}

func newMachine(t *testing.T, credentialsDir string) machine {
	return machine{credentials: credentialsDir, cache: t.TempDir(), peer: controltest.FreeAddr(t), admin: controltest.FreeAddr(t)}
}

func newSigner(t *testing.T, etcd *controltest.Cluster, name id.Node) machine {
	m := newMachine(t, etcd.Issue(name))
	check(t, etcd.Authority.MakeSigner(m.credentials))
	return m
}

// node is the parts of a running node that enrolment touches.
type node struct {
	*enrol.Registrar
	machine
	stop func()
}

func (m machine) start(t *testing.T, etcd *controltest.Cluster) *node {
	held := testkit.Must(credentials.LoadNode(m.credentials))
	name := id.Node(held.Identity().Name)
	config := etcd.Config(catalog.Node{Name: name, Site: id.Site(name), Addr: m.peer, Admin: m.admin, Signer: held.Signer != nil})
	config.Credentials, config.TLS, config.CacheDir = held.Credentials, held.CatalogTLS(), m.cache
	mirror := catalog.Open(config)
	mesh := testkit.Must(peer.New(peer.Config{Credentials: held.Credentials, Listen: m.peer, DownAfter: 10 * time.Second}))
	events := event.Open(t.TempDir(), name, quiet)
	registrar := enrol.NewRegistrar(enrol.Config{
		Credentials: held, Catalog: mirror, Peers: mesh, Events: events, Lifetime: m.lifetime, Logger: quiet,
		Settings: credentials.Settings{Catalog: config.Endpoints, Domain: "apps.example"},
	})
	https := admin.NewServer(admin.Config{
		Credentials: held, Catalog: mirror, Registrar: registrar, Peers: mesh, Host: new(admintest.Host), Events: events,
		Metrics: prometheus.NewRegistry(), Logger: quiet,
	}).HTTPServer()
	listener := testkit.Must(net.Listen("tcp", m.admin))
	go func() { _ = https.ServeTLS(listener, "", "") }()
	stopMirror, stopRegistrar := testkit.Run(t, mirror.Run), testkit.Run(t, registrar.Run)
	return &node{registrar, m, testkit.Run(t, func(ctx context.Context) {
		followNodes(ctx, mirror, mesh)
		stopRegistrar()
		stopMirror()
		_, _ = https.Close(), mesh.Close()
		events.Close()
	})}
}

func followNodes(ctx context.Context, mirror *catalog.Catalog, mesh *peer.Mesh) {
	for ctx.Err() == nil {
		changed, addrs := mirror.Changed(), map[id.Node]string{}
		for _, n := range mirror.Nodes() {
			addrs[n.Name] = n.Addr
		}
		mesh.SetPeers(addrs)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func meet(t *testing.T, nodes ...*node) {
	t.Helper()
	for _, a := range nodes {
		for _, b := range nodes {
			await(t, string(a.Peers.Self()+" hears "+b.Peers.Self()), func() bool {
				_, known := a.Catalog.Node(b.Peers.Self())
				return known && a.Peers.Alive(b.Peers.Self())
			})
		}
	}
}

func invite(etcd *controltest.Cluster, name id.Node, ttl time.Duration, via ...string) enrol.Token {
	return testkit.Must(enrol.ParseToken(testkit.Must(enrol.Invite(etcd.Authority.Issuer, name, "oslo", time.Now().Add(ttl), via)).String()))
}
