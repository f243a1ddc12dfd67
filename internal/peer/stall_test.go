package peer

// These tests turn on how long something takes, so they run on a fake clock and network.

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

// memoryNetwork is one node's side of a network in memory. Its faults strike the connections that this node dials.
type memoryNetwork struct {
	listeners map[string]*bufconn.Listener
	stalled   atomic.Bool
	// lateBy delays all connections but the first.
	lateBy time.Duration
	dials  atomic.Int32
	// lossy makes each connection report that every packet has been held up.
	lossy atomic.Bool
}

func (n *memoryNetwork) Listen(addr string) (net.Listener, error) { return n.listeners[addr], nil }

func (n *memoryNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr != "a" && n.dials.Add(1) > 1 {
		select {
		case <-time.After(n.lateBy):
		case <-ctx.Done():
		}
	}
	conn, err := n.listeners[addr].DialContext(ctx)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Err: err}
	}
	return &lossyConn{Conn: stallingConn{conn, &n.stalled}, lossy: &n.lossy}, nil
}

type stallingConn struct {
	net.Conn
	stalled *atomic.Bool
}

func (c stallingConn) Write(p []byte) (int, error) {
	if c.stalled.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// startPair returns two meshes, of which a dials through the given network.
func startPair(t *testing.T, ofA *memoryNetwork) (a, b *Mesh) {
	authority := testkit.Must(pki.NewAuthority())
	ofA.listeners = map[string]*bufconn.Listener{"a": bufconn.Listen(1 << 20), "b": bufconn.Listen(1 << 20)}
	start := func(name string, network Network) *Mesh {
		m := testkit.Must(New(Config{Credentials: testkit.Must(authority.Issue(pki.Node, name)), Listen: name, Network: network, Logger: slog.New(slog.DiscardHandler)}))
		t.Cleanup(func() { _ = m.Close() })
		return m
	}
	a, b = start("a", ofA), start("b", &memoryNetwork{listeners: ofA.listeners})
	a.SetPeers(map[id.Node]string{"b": "b"})
	b.SetPeers(map[id.Node]string{"a": "a"})
	time.Sleep(time.Second)
	if !a.Alive("b") || !b.Alive("a") {
		t.Fatal("the nodes have not met")
	}
	return a, b
}

func TestAStalledHeartbeatIsMadeUpForByThePeersOwn(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		network := &memoryNetwork{}
		a, _ := startPair(t, network)
		network.stalled.Store(true)
		time.Sleep(7 * a.downAfter)
		if !a.Alive("b") || a.Stats()[0].Downs > 0 {
			t.Fatal("a peer that can be heard, and hears, is down")
		}
		time.Sleep(stalledAfter)
		if a.Alive("b") {
			t.Error("a connection that never moves again is not given up")
		}
	})
}

func TestALateGreetingEndsNoSession(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		a, b := startPair(t, &memoryNetwork{lateBy: 2 * handshakeTimeout})
		var received atomic.Bool
		b.OnMessage(func(id.Node, string, []byte) { received.Store(true) })
		time.Sleep(3 * handshakeTimeout)
		a.Send("b", "topic", []byte("message"))
		time.Sleep(time.Second)
		if stats := a.Stats()[0]; stats.Downs > 0 || !received.Load() {
			t.Errorf("the message has arrived: %v, and the peer is %+v", received.Load(), stats)
		}
	})
}
