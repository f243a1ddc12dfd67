package exchange

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (d *Deliveries) owed() (owed [2]int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.current != nil {
		owed = [2]int64{d.current.reads.Load(), d.current.writes.Load()}
	}
	return owed
}

type pipeConn struct{ net.Conn }

func (pipeConn) CloseWrite() error { return nil }

func TestAStreamIsOwedUntilItsGatewayHasClosedIt(t *testing.T) {
	for name, tc := range map[string]struct {
		req  Request
		kind string
		want [2]int64
	}{
		"a read":                {Request{Method: http.MethodGet}, "text/csv", [2]int64{1, 0}},
		"a write":               {Request{Method: http.MethodPost, Write: true}, "text/event-stream", [2]int64{0, 1}},
		"a subscription is not": {Request{Method: http.MethodGet, Write: true}, "text/event-stream", [2]int64{}},
	} {
		t.Run(name, func(t *testing.T) {
			c, spool := peertest.New(t, "a", "b"), newSpool(t, SpoolConfig{})
			deliveries := Register(c.Mesh("b"), spool, serverFunc(func(context.Context, *Request) (*Answer, error) {
				app, member := net.Pipe()
				return &Answer{Header: http.Header{"Content-Type": {tc.kind}}, Stream: pipeConn{member}}, app.Close()
			}))
			answer := testkit.Must(Forward(t.Context(), c.Mesh("a"), spool, "b", &tc.req))
			testkit.Must(io.ReadAll(answer.Stream))
			if got := deliveries.owed(); got != tc.want {
				t.Errorf("%v reads and writes are owed", got)
			}
			answer.Close()
			deliveries.Await(t.Context(), t.Context())
		})
	}
}

func TestARelayOwesAWriteFromItsArrival(t *testing.T) {
	c, spool := peertest.New(t, "a", "b", "c"), newSpool(t, SpoolConfig{})
	relay := Register(c.Mesh("b"), spool, nil)
	primary := Register(c.Mesh("c"), spool, serverFunc(func(context.Context, *Request) (*Answer, error) {
		if got := relay.owed(); got != [2]int64{0, 1} {
			t.Errorf("%v reads and writes are owed", got)
		}
		return &Answer{Body: NewBody(noise(1 << 20))}, nil
	}))
	testkit.Must(Forward(t.Context(), c.Mesh("a"), spool, "b", &Request{Write: true, RelayTo: "c"})).Close()
	relay.Await(t.Context(), t.Context())
	primary.Await(t.Context(), t.Context())
}
