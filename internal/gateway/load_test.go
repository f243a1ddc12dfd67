package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/node/port"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestStalledClientsGetNobodyElseRefused(t *testing.T) {
	const slots, bufferedBytes = 32, 64 << 10
	for name, stall := range map[string]string{
		"an unsent body":   "POST / HTTP/1.1\r\nHost: shop\r\nContent-Length: 9\r\n\r\n",
		"half of a body":   "POST / HTTP/1.1\r\nHost: shop\r\nContent-Length: 60000\r\n\r\n" + strings.Repeat("x", 30000),
		"an unread answer": "GET /large HTTP/1.1\r\nHost: shop\r\n\r\n",
		"an unread refusal": "POST / HTTP/1.1\r\nHost: none\r\nConnection: close\r\nContent-Length: 9\r\nDriftwell-Session: " +
			strings.Repeat("x", 60000) + "\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, func(cfg *Config) { cfg.MaxRequests, cfg.MaxBufferedBytes = slots/2, bufferedBytes })
			w.svc.Spec.Limits.BodyBytes = bufferedBytes
			large, arrived, finish := make([]byte, 16<<20), make(chan struct{}), make(chan struct{})
			w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				answer, err := primaryAt("a", 1)(ctx, req)
				switch req.URI {
				case "/large":
					answer.Body = exchange.NewBody(large)
				case "/wait":
					close(arrived)
					<-finish
				}
				return answer, err
			})
			server, listener := w.Server(), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
			clients := port.LimitClients(server, listener, port.Limits{Connections: slots, MemoryBytes: 1 << 30})
			go func() { _ = server.Serve(clients) }()
			defer func() {
				testkit.Check(t, server.Close())
				testkit.Await(t, "all bodies are let go", func() bool { return w.spool.Stats() == exchange.SpoolStats{} })
			}()
			send := func(host byte, text string) *bufio.Reader {
				dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
				conn := testkit.Must(dialer.Dial("tcp", listener.Addr().String()))
				t.Cleanup(func() { _ = conn.Close() })
				_ = conn.SetDeadline(time.Now().Add(clientStallTimeout * 2 / 3))
				_, _ = io.WriteString(conn, text) // it may have been shed already
				return bufio.NewReader(conn)
			}

			served := send(2, "GET /wait HTTP/1.1\r\nHost: shop\r\n\r\n")
			<-arrived
			for range 2 * slots {
				if stalled := send(2, stall); strings.HasPrefix(stall, "GET") {
					_, _ = stalled.Peek(1) // so that it has been delivered
				}
			}
			honest := send(1, fmt.Sprintf("POST / HTTP/1.1\r\nHost: shop\r\nContent-Length: 9000\r\n\r\n%9000s", ""))
			expect(t, testkit.Must(http.ReadResponse(honest, nil)), 200, "")
			testkit.Await(t, "stalled bodies are within their bound", func() bool { return w.spool.Stats().MemoryBytes <= 4*bufferedBytes })
			close(finish)
			expect(t, testkit.Must(http.ReadResponse(served, nil)), 200, "")
		})
	}
}

func TestAHeadOfManyFieldsIsRefused(t *testing.T) {
	r := request("GET", "/", "", slices.Repeat([]string{"A", "b"}, maxHeaderFields+1)...)
	expect(t, newWorld(t).do(r), http.StatusRequestHeaderFieldsTooLarge, codeBadRequest)
}
