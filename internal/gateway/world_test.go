package gateway

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

const shopSpec = `
name: shop
image: shop.tar
port: 80
state: /data
readers: snapshot
reads:
  - GET /
  - {match: GET /session, consistency: session}
  - {match: GET /eventual, consistency: eventual}
`

// memberFunc plays the member at one node.
type memberFunc func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error)

func (f memberFunc) Serve(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	return f(ctx, req)
}

// world is a gateway at node "self", and all that it depends on. The service
// "shop" has members a, b and c, of which the catalog takes a for the primary.
type world struct {
	suspected id.Node // set before the first request

	*Gateway
	spool *exchange.Spool

	mu        sync.Mutex
	svc       Service
	lookupErr error
	lookups   int
	draining  bool
	sites     map[id.Node]id.Site
	rtt       map[id.Node]time.Duration
	down      map[id.Node]bool
	members   map[id.Node]memberFunc
	attempts  []arrival
}

type arrival struct {
	node id.Node
	req  *exchange.Request
}

func newWorld(t testing.TB, adjust ...func(*Config)) *world {
	t.Helper()
	shop := testkit.Must(spec.Parse("shop.yaml", []byte(shopSpec)))
	w := &world{
		spool: testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()})),
		svc: Service{
			ID: id.Service{Name: "shop", Incarnation: 2}, Spec: &shop, Router: testkit.Must(shop.Router()),
			TokenKey: []byte("key"), Members: []id.Node{"a", "b", "c"}, Primary: "a",
		},
		rtt: map[id.Node]time.Duration{}, down: map[id.Node]bool{}, members: map[id.Node]memberFunc{},
	}
	cfg := Config{Self: "self", Directory: w, Peers: w, Forward: w.forward, Spool: w.spool}
	born := time.Now()
	cfg.Clock = func() time.Duration { return time.Since(born) }
	cfg.Local = memberFunc(func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		return w.forward(ctx, "self", req)
	})
	for _, fn := range adjust {
		fn(&cfg)
	}
	w.Gateway = New(cfg)
	t.Cleanup(func() {
		for _, state := range w.services {
			load := &state.load
			load.mu.Lock()
			if load.all != (amount{}) || len(load.byClient) > 0 {
				t.Errorf("%+v was never released, of %d clients", load.all, len(load.byClient))
			}
			load.mu.Unlock()
		}
		if stats := w.spool.Stats(); stats != (exchange.SpoolStats{}) {
			t.Errorf("the spool still holds %+v", stats)
		}
	})
	return w
}

// redeploy adds lines to the service's spec.
func (w *world) redeploy(lines string) {
	shop := testkit.Must(spec.Parse("shop.yaml", []byte(shopSpec+lines)))
	w.locked(func() { w.svc.Spec, w.svc.Router = &shop, testkit.Must(shop.Router()) })
}

// locked runs fn while nothing else looks at the world.
func (w *world) locked(fn func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	fn()
}

func (w *world) Lookup(host string) (Service, error) {
	svc, err := w.LookupAny(host)
	if err == nil && svc.Spec.Private {
		return Service{}, ErrUnknownService
	}
	return svc, err
}

func (w *world) LookupAny(host string) (svc Service, err error) {
	if host = spec.CanonicalHost(host); host != "shop" && !strings.HasPrefix(host, "shop.") {
		return Service{}, ErrUnknownService
	}
	w.locked(func() { svc, err, w.lookups = w.svc, w.lookupErr, w.lookups+1 })
	return svc, err
}

func (w *world) Sites() map[id.Node]id.Site { return w.sites }

func (w *world) Draining() bool { return w.draining }

func (w *world) Answers(node id.Node) bool { return w.Alive(node) && node != w.suspected }

func (w *world) Alive(node id.Node) (alive bool) {
	w.locked(func() { alive = !w.down[node] })
	return alive
}

func (w *world) RTT(node id.Node) time.Duration { return w.rtt[node] }

func (w *world) set(node id.Node, m memberFunc) { w.locked(func() { w.members[node] = m }) }

// forward takes a round trip, which only tests on synctest's clock give a length.
func (w *world) forward(ctx context.Context, node id.Node, req *exchange.Request) (*exchange.Answer, error) {
	if !w.Alive(node) {
		return nil, &exchange.Refused{Code: exchange.Unreachable}
	}
	time.Sleep(w.rtt[node] / 2)
	defer time.Sleep(w.rtt[node] / 2)
	var m memberFunc
	w.locked(func() {
		w.attempts = append(w.attempts, arrival{node, req})
		m = w.members[node]
	})
	if m == nil {
		return nil, &exchange.Refused{Code: exchange.NotMember}
	}
	return m(ctx, req)
}

// path returns the nodes that were tried since it was last called.
func (w *world) path() string {
	var nodes []string
	w.locked(func() {
		for _, a := range w.attempts {
			nodes = append(nodes, string(a.node))
		}
		w.attempts = nil
	})
	return strings.Join(nodes, " ")
}

func primaryAt(node id.Node, version id.Version) memberFunc {
	return func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
		site := id.Site(node)
		answer := &exchange.Answer{Status: 200, Version: version, ServedBy: site, Primary: site, PrimaryNode: node}
		if exchange.AsksForStreams.In(req.Header) {
			answer.Header = http.Header{}
			exchange.NoStreams.Set(answer.Header)
		}
		return answer, nil
	}
}

func failing(err error) memberFunc {
	return func(context.Context, *exchange.Request) (*exchange.Answer, error) { return nil, err }
}

// inTurn plays each member once, and the last from then on.
func inTurn(members ...memberFunc) memberFunc {
	return func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		m := members[0]
		if len(members) > 1 {
			members = members[1:]
		}
		return m(ctx, req)
	}
}

// request takes header fields as pairs of name and value.
func request(method, path, body string, header ...string) *http.Request {
	r := httptest.NewRequest(method, "http://shop"+path, strings.NewReader(body))
	for i := 0; i < len(header); i += 2 {
		r.Header.Add(header[i], header[i+1])
	}
	return r
}

func (w *world) do(r *http.Request) *http.Response {
	recorder := httptest.NewRecorder()
	w.ServeHTTP(recorder, r)
	return recorder.Result()
}

func (w *world) token(incarnation id.Incarnation, version id.Version) string {
	return consistency.Token{Service: id.Service{Name: "shop", Incarnation: incarnation}, Version: version}.Sign(w.svc.TokenKey)
}

// expect checks the status and, for one of Driftwell's errors, its whole form.
func expect(t testing.TB, resp *http.Response, status int, code exchange.Code) (p problem) {
	t.Helper()
	if resp.StatusCode != status || resp.Header.Get(headerError) != string(code) {
		body, _ := io.ReadAll(resp.Body)
		t.Fatalf("got %d %q, want %d %q: %s", resp.StatusCode, resp.Header.Get(headerError), status, code, body)
	}
	if code == "" {
		return p
	}
	err := json.NewDecoder(resp.Body).Decode(&p)
	if err != nil || p.Status != status || p.Code != code || resp.Header.Get("Content-Type") != "application/problem+json" {
		t.Errorf("the problem is %+v: %v", p, err)
	}
	if (resp.Header.Get("Retry-After") != "") != (status == 503) {
		t.Errorf("a %d has Retry-After %q", status, resp.Header.Get("Retry-After"))
	}
	return p
}
