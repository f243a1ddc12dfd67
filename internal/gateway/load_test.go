package gateway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/node/port"
	"github.com/driftwell/driftwell/internal/testkit"
)

// listen serves the gateway at a port. send opens a connection to it from 127.0.0.host, and writes text.
func (w *world) listen(t *testing.T, slots int) (send func(host byte, text string) *bufio.Reader) {
	server, listener := w.Server(), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	clients := port.LimitClients(server, listener, port.Limits{Connections: slots, MemoryBytes: 1 << 30})
	go func() { _ = server.Serve(clients) }()
	t.Cleanup(func() {
		testkit.Check(t, server.Close())
		testkit.Await(t, "all requests are let go", func() bool {
			return w.spool.Stats() == exchange.SpoolStats{} && w.room.requests.Used()+w.room.headBytes.Used() == 0
		})
	})
	return func(host byte, text string) *bufio.Reader {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
		conn := testkit.Must(dialer.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(clientStallTimeout * 2 / 3))
		_, _ = io.WriteString(conn, text) // it may have been shed already
		return bufio.NewReader(conn)
	}
}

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
			send := w.listen(t, slots)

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

func TestStalledUploadsCannotTakeWhatAnotherTenantHasLeftOfTheSpool(t *testing.T) {
	spool := testkit.Must(exchange.NewSpool(exchange.SpoolConfig{
		Dir: t.TempDir(), MemoryBytes: 1, DiskBytes: 16 << 20, Owner: func(service string) id.Tenant { return id.Tenant(service) },
	}))
	defer testkit.Must(spool.For("mallory").Read(strings.NewReader(strings.Repeat("x", 12<<20)), 1<<30)).Close()
	w := newWorld(t, func(cfg *Config) { cfg.Spool, cfg.MaxBufferedBytes = spool, 8<<20 })
	w.svc.Spec.Limits.BodyBytes = 2 << 20
	w.set("a", primaryAt("a", 1))
	send := w.listen(t, 1000)
	post := func(host byte, length, sent int) *bufio.Reader {
		return send(host, fmt.Sprintf("POST / HTTP/1.1\r\nHost: shop\r\nContent-Length: %d\r\n\r\n%s", length, strings.Repeat("x", sent)))
	}
	for range 300 {
		post(2, 1<<20, 16<<10)
	}
	testkit.Await(t, "the stalled uploads have taken most of the rest", func() bool { return spool.Stats().DiskBytes > 14<<20 })
	testkit.Await(t, "an honest upload is served", func() bool {
		answer, err := http.ReadResponse(post(1, 1300<<10, 1300<<10), nil)
		return err == nil && answer.StatusCode == http.StatusOK
	})
}

func TestStalledUploadsAreFewEnoughToHaveAFileEach(t *testing.T) {
	w := newWorld(t, func(cfg *Config) { cfg.MaxNodeRequests = 20 })
	w.svc.Spec.Limits.BodyBytes = 1 << 20
	send, ended := w.listen(t, 1000), new(atomic.Int32)
	for range 30 {
		stalled := send(2, fmt.Sprintf("POST / HTTP/1.1\r\nHost: shop\r\nContent-Length: 9000\r\n\r\n%5000s", ""))
		go func() {
			if _, err := stalled.Peek(1); !errors.Is(err, os.ErrDeadlineExceeded) {
				ended.Add(1)
			}
		}()
	}
	testkit.Await(t, "all but ten are cut off", func() bool { return ended.Load() == 20 })
}

func TestAHeadOfManyFieldsIsRefused(t *testing.T) {
	r := request("GET", "/", "", slices.Repeat([]string{"A", "b"}, exchange.MaxHeadFields+1)...)
	expect(t, newWorld(t).do(r), http.StatusRequestHeaderFieldsTooLarge, codeBadRequest)
}

func TestOneTenantsRequestsAndLongHeadsLeaveRoomForAnother(t *testing.T) {
	for name, test := range map[string]struct {
		cookieBytes int
		fitting     int64
	}{"short heads": {1, 90}, "long heads": {60_000, 30}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, func(cfg *Config) { cfg.MaxNodeRequests, cfg.MaxNodeHeadBytes = 100, 32<<20 })
			arrived := make(chan bool, 1000)
			w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				arrived <- true
				if req.Service.Name != "honest" {
					<-t.Context().Done()
				}
				return primaryAt("a", 1)(ctx, req)
			})
			send := w.listen(t, 1000)
			admitted := func(tenant id.Tenant, service string) bool {
				w.locked(func() { w.svc.Tenant, w.svc.ID.Name = tenant, service })
				answer := send(1, fmt.Sprintf("GET / HTTP/1.1\r\nHost: shop\r\nCookie: %s\r\n\r\n", strings.Repeat("x", test.cookieBytes)))
				go func() {
					if response, err := http.ReadResponse(answer, nil); err == nil && response.StatusCode != http.StatusOK {
						arrived <- false
					}
				}()
				return <-arrived
			}
			for service := 0; service < 12; {
				if !admitted("mallory", fmt.Sprint("m", service)) {
					service++
				}
			}
			if held := w.room.requests.Used(); held > test.fitting || !admitted("alice", "honest") {
				t.Errorf("one tenant holds %d requests", held)
			}
		})
	}
}

// unread is a client that takes no byte of its answer until it is cut off.
type unread struct {
	*httptest.ResponseRecorder
	cutOff chan struct{}
}

func (unread) SetWriteDeadline(time.Time) error { return nil }
func (u unread) Flush()                         { <-u.cutOff }

func TestAnswersWithLongHeadsAreCutOffLikeLargeBodies(t *testing.T) {
	w := newWorld(t, func(cfg *Config) { cfg.MaxBufferedBytes = 256 << 10 })
	w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		answer, err := primaryAt("a", 1)(ctx, req)
		answer.Header = http.Header{"A": slices.Repeat([]string{"b"}, exchange.MaxHeadFields)}
		return answer, err
	})
	const clients, fitting = 20, 4
	var connections fair.Crowd
	var served sync.WaitGroup
	defer served.Wait()
	var cut atomic.Int64
	for range clients {
		client := unread{httptest.NewRecorder(), make(chan struct{})}
		place := connections.Join("a", sync.OnceFunc(func() { cut.Add(1); close(client.cutOff) }))
		defer place.End()
		served.Go(func() { w.ServeHTTP(client, request("GET", "/", "").WithContext(fair.WithPlace(t.Context(), place))) })
	}
	testkit.Await(t, "only the answers that fit are left", func() bool { return cut.Load() >= clients-fitting })
}
