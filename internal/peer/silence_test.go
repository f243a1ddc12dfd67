package peer

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

// lateNetwork holds up all that comes back on the connections that it has dialled, until a time.
type lateNetwork struct {
	memoryNetwork
	until *atomic.Pointer[time.Time]
}

func (n *lateNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.memoryNetwork.Dial(ctx, addr)
	return lateConn{conn, n.until}, err
}

type lateConn struct {
	net.Conn
	until *atomic.Pointer[time.Time]
}

func (c lateConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if until := c.until.Load(); until != nil && err == nil {
		time.Sleep(time.Until(*until))
	}
	return n, err
}

func TestALatePeerIsDownOnTimeAndComesUpOnTheSameConnections(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for the idle workers to end
		authority, until := testkit.Must(pki.NewAuthority()), new(atomic.Pointer[time.Time])
		listeners := map[string]*bufconn.Listener{"a": bufconn.Listen(1 << 20), "b": bufconn.Listen(1 << 20)}
		a := startMesh(t, authority, "a", "a", &lateNetwork{memoryNetwork{listeners: listeners}, until})
		b := startMesh(t, authority, "b", "b", &lateNetwork{memoryNetwork{listeners: listeners}, until})
		var received atomic.Int32
		b.OnMessage(func(id.Node, string, []byte) { received.Add(1) })
		b.Handle("echo", func(_ context.Context, _ id.Node, req []byte) ([]byte, error) { return req, nil })
		a.SetPeers(map[id.Node]string{"b": "b"})
		b.SetPeers(map[id.Node]string{"a": "a"})
		time.Sleep(time.Second)

		// Each step has a silence, and how many sessions each node has begun after it.
		for i, step := range []struct {
			silence  time.Duration
			sessions uint64
		}{{2 * a.downAfter, 1}, {3 * a.downAfter, 1}, {6 * a.downAfter, 2}} {
			until.Store(new(time.Now().Add(step.silence)))
			time.Sleep(a.downAfter * 3 / 2)
			if a.Alive("b") || b.Alive("a") {
				t.Fatalf("silence %d: a silent peer is alive", i)
			}
			time.Sleep(step.silence + time.Second)
			a.Send("b", "topic", nil)
			_, err := a.Call(t.Context(), "b", "echo", nil)
			time.Sleep(time.Millisecond)
			if err != nil || int(received.Load()) != i+1 || !b.Alive("a") || int(a.Stats()[0].Downs) != i+1 {
				t.Fatalf("silence %d: a call gave %v, %d messages came, and a has %+v", i, err, received.Load(), a.Stats())
			}
			if a.sessions.Load() != step.sessions || b.sessions.Load() != step.sessions {
				t.Fatalf("silence %d: the nodes have begun %d and %d sessions", i, a.sessions.Load(), b.sessions.Load())
			}
		}
	})
}
