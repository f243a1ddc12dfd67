package app

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// loneNode is all that a gateway needs of a node which has one service, and is its primary.
type loneNode struct {
	svc gateway.Service
	app *client
}

func (n loneNode) Lookup(string) (gateway.Service, error)    { return n.svc, nil }
func (n loneNode) LookupAny(string) (gateway.Service, error) { return n.svc, nil }
func (loneNode) Sites() map[id.Node]id.Site                  { return nil }
func (loneNode) Draining() bool                              { return false }
func (loneNode) Answers(id.Node) bool                        { return true }
func (loneNode) Alive(id.Node) bool                          { return true }
func (loneNode) RTT(id.Node) time.Duration                   { return 0 }

func (n loneNode) Serve(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
	answer, err := n.app.do(req, time.Now().Add(time.Minute))
	if err == nil {
		answer.Version, answer.PrimaryNode = 1, "self"
	}
	return answer, err
}

// behindBalancer returns the URL of a load balancer that adds no address, and has one connection to a gateway.
func behindBalancer(t *testing.T, app *client) string {
	const text = "{name: shop, image: shop.tar, port: 80, reads: [GET /]}"
	shop := testkit.Must(spec.Parse("shop.yaml", []byte(text)))
	node := loneNode{app: app, svc: gateway.Service{
		ID: id.Service{Name: "shop", Incarnation: 1}, Spec: &shop, Router: testkit.Must(shop.Router()),
		TokenKey: []byte("key"), Members: []id.Node{"self"}, Primary: "self",
	}}
	front := httptest.NewUnstartedServer(nil)
	front.Config = gateway.New(gateway.Config{
		Self: "self", Directory: node, Peers: node, Local: node, Spool: app.spool,
		Clock: func() time.Duration { return 0 },
	}).Server()
	front.Start()
	t.Cleanup(front.Close)
	to := testkit.Must(url.Parse(front.URL))
	balancer := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(to) },
		Transport: &http.Transport{MaxConnsPerHost: 1},
	})
	t.Cleanup(balancer.Close)
	return balancer.URL
}

// answerTwice sends a response again once the next request has come, so that no look at the socket can find it.
func answerTwice(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	for in, last := bufio.NewReader(conn), ""; ; {
		r, err := http.ReadRequest(in)
		if err != nil {
			return
		}
		const form = "HTTP/1.1 200 OK\r\nCache-Control: private\r\nContent-Length: %d\r\n\r\n%s"
		stray := last
		if last = fmt.Sprintf(form, len(r.RequestURI), r.RequestURI); stray == "" {
			stray = last
		}
		_, _ = io.WriteString(conn, stray) // If that fails, so does the next read.
	}
}

// Nothing in a request shows that it is from the same person as the last. See journal/one-clients-connection.md.
func TestUsersWhoLookAlikeBehindABalancerGetOnlyTheirOwnResponses(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go answerTwice(conn)
		}
	}()
	for name, shared := range map[string]http.Header{
		"an office's password": {"Authorization": {"Basic c3RhZmY6c3RhZ2luZw=="}},
		"a page's public key":  {"Authorization": {"Bearer the-same-in-every-browser"}},
		"a harmless cookie":    {"Cookie": {"session_timezone=America/New_York"}},
	} {
		t.Run(name, func(t *testing.T) {
			app := serve(t, nil)
			app.dial = func(ctx context.Context) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
			}
			site := behindBalancer(t, app)
			for _, link := range []string{"/order/ada", "/order/bob", "/order/cy", "/order?n=di"} {
				request := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, site+link, nil))
				request.Header, request.Close = shared, true // Each user has a connection of their own.
				response := testkit.Must(http.DefaultClient.Do(request))
				if got := string(testkit.Must(io.ReadAll(response.Body))); got != link {
					t.Errorf("the user with %s got %s", link, got)
				}
				testkit.Check(t, response.Body.Close())
			}
		})
	}
}
