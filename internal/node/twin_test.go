package node

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/testkit"
)

// joined returns a node that has got as far as the search for a twin.
func joined(t *testing.T, cluster *controltest.Cluster, name id.Node) *node {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	n := &node{name: name, adminListener: listener, Config: Config{
		Dir: t.TempDir(), Credentials: cluster.Load(name), Peer: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		Doubled: func(err error) { t.Error(err) },
	}}
	n.front.plain = listener
	testkit.Check(t, n.join())
	t.Cleanup(func() {
		for _, closer := range append(n.closers, listener.Close) {
			_ = closer()
		}
	})
	return n
}

// Its peers would take it for a program that lacks the method.
func TestANodeThatIsStartingDoesNotPassForAnOlderProgram(t *testing.T) {
	cluster := controltest.NewCluster(t, 0)
	a, b := joined(t, cluster, "a"), joined(t, cluster, "b")
	b.peers.SetPeers(map[id.Node]string{"a": a.peers.Addr()})
	testkit.Check(t, b.peers.Await(t.Context(), "a"))
	if _, err := b.peers.Call(t.Context(), "a", "later", nil); !errors.Is(err, peer.ErrNotSent) || errors.Is(err, peer.ErrUnhandled) {
		t.Errorf("while it starts: %v", err)
	}
	a.peers.Started()
	if _, err := b.peers.Call(t.Context(), "a", "later", nil); !errors.Is(err, peer.ErrUnhandled) {
		t.Errorf("once it has started: %v", err)
	}
}

func TestALoneNodeFindsNoTwin(t *testing.T) {
	cluster := controltest.NewCluster(t, 0)
	a, stranger := joined(t, cluster, "a"), joined(t, controltest.NewCluster(t, 0), "a")
	relay := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer relay.Close()
	go func() {
		for in, err := relay.Accept(); err == nil; in, err = relay.Accept() {
			if out, err := net.Dial("tcp", a.peers.Addr()); err == nil {
				go func() { _, _ = io.Copy(out, in); _ = out.Close() }()
				go func() { _, _ = io.Copy(in, out); _ = in.Close() }()
			}
		}
	}()
	for _, addr := range []string{a.peers.Addr(), relay.Addr().String(), joined(t, cluster, "b").peers.Addr(), stranger.peers.Addr(), ""} {
		a.yieldTo(t.Context(), addr)
	}
}

// The node's session with the catalog is unbroken, so it does not register again.
func TestARunningNodeFindsACopyThatTheCatalogComesToList(t *testing.T) {
	cluster := controltest.NewCluster(t, 1)
	a, twin := joined(t, cluster, "a"), joined(t, cluster, "a")
	list := func(n *node) *catalog.Catalog {
		c := catalog.Open(cluster.Config(catalog.Node{Name: "a", Site: "london", Addr: n.peers.Addr()}))
		testkit.Run(t, c.Run)
		testkit.Await(t, "it has registered", c.Connected)
		return c
	}
	var found atomic.Bool
	a.catalog, a.Advertise, a.Doubled = list(a), a.peers.Addr(), func(error) { found.Store(true) }
	testkit.Run(t, a.watchForTwin)
	list(twin)
	testkit.Await(t, "the node has found its copy", found.Load)
}
