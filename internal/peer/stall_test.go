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
	"github.com/driftwell/driftwell/internal/notify"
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
	// starved delays every connection by more than handshakeTimeout.
	starved atomic.Bool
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
	if n.starved.Load() && !notify.Sleep(ctx, 3*handshakeTimeout) {
		return nil, &net.OpError{Op: "dial", Err: ctx.Err()}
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

func startMesh(t *testing.T, authority *pki.Authority, name, addr string, network Network) *Mesh {
	m := testkit.Must(New(Config{
		Credentials: testkit.Must(authority.Issue(pki.Node, name)), Listen: addr, Network: network,
		Logger: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(func() { _ = m.Close() })
	return m
}

// startPair returns two meshes, of which a dials through the given network.
func startPair(t *testing.T, ofA *memoryNetwork) (a, b *Mesh) {
	authority := testkit.Must(pki.NewAuthority())
	ofA.listeners = map[string]*bufconn.Listener{"a": bufconn.Listen(1 << 20), "b": bufconn.Listen(1 << 20)}
	a = startMesh(t, authority, "a", "a", ofA)
	b = startMesh(t, authority, "b", "b", &memoryNetwork{listeners: ofA.listeners})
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

func TestAPeerThatAlwaysGreetsLateIsReached(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		network := &memoryNetwork{}
		a, _ := startPair(t, network)
		network.starved.Store(true)
		a.SetPeers(nil)
		a.SetPeers(map[id.Node]string{"b": "b"})
		time.Sleep(handshakeTimeout + time.Second)
		if a.Stats()[0].Problem == "" {
			t.Error("nothing says why the peer is down")
		}
		time.Sleep(busyTimeout)
		if !a.Alive("b") {
			t.Errorf("the peer is %+v", a.Stats()[0])
		}
	})
}

// Both ask at the same interval, so what happens once would happen at every turn.
func TestATwinIsFoundThoughTheOriginalAsksJustAfterIt(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const handshake = 100 * time.Millisecond
		authority, listeners := testkit.Must(pki.NewAuthority()), map[string]*bufconn.Listener{}
		for _, addr := range []string{"original", "twin", "third"} {
			listeners[addr] = bufconn.Listen(1 << 20)
		}
		original := startMesh(t, authority, "a", "original", &memoryNetwork{listeners: listeners})
		twin := startMesh(t, authority, "a", "twin", &memoryNetwork{listeners: listeners})
		third := startMesh(t, authority, "c", "third", &memoryNetwork{listeners: listeners, lateBy: handshake})
		third.SetPeers(map[id.Node]string{"a": "original"})
		original.SetPeers(map[id.Node]string{"c": "third"})
		twin.SetPeers(map[id.Node]string{"c": "third"})
		time.Sleep(time.Second)
		found := make(chan bool)
		time.AfterFunc(handshake/2, func() { found <- original.HasTwinFrom(t.Context(), "c", "original") })
		if byTwin, byOriginal := twin.HasTwinFrom(t.Context(), "c", "original"), <-found; !byTwin || byOriginal {
			t.Errorf("the twin ends: %t, and the original: %t", byTwin, byOriginal)
		}
		time.Sleep(2 * time.Second) // until the goroutines that have answered end
	})
}
