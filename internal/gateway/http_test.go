package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// listen serves w over TCP, and returns a function that sends it raw bytes.
func listen(t *testing.T, w *world) func(raw string) (*http.Response, string) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = w.Server()
	server.Start()
	t.Cleanup(server.Close)
	return func(raw string) (*http.Response, string) {
		conn := testkit.Must(net.Dial("tcp", server.Listener.Addr().String()))
		defer func() { _ = conn.Close() }()
		testkit.Must(io.WriteString(conn, strings.ReplaceAll(raw, "\n", "\r\n")))
		method, _, _ := strings.Cut(raw, " ")
		resp := testkit.Must(http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: method}))
		body := string(testkit.Must(io.ReadAll(resp.Body)))
		resp.Body = io.NopCloser(strings.NewReader(body))
		return resp, body
	}
}

func TestRequestReachesTheApp(t *testing.T) {
	w := newWorld(t)
	var got exchange.Request
	var body []byte
	w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		w.locked(func() { got, body = *req, testkit.Must(req.Body.Bytes()) })
		return primaryAt("a", 1)(ctx, req)
	})
	resp, _ := listen(t, w)(`POST //a/../b%2Fc?x=%7e&y HTTP/1.1
Host: Shop:8080
Connection: keep-alive, X-Hop, Idempotency-Key, Upgrade
Upgrade: h2c
X-Hop: 1
X-Many: 1
X-Many: 2
Idempotency-Key: order-17
Cookie: a="1"; Driftwell-Session.2.5=` + w.token(2, 5) + `; b=2
X-Forwarded-For: 203.0.113.9
X-Forwarded-Host: evil.example
Transfer-Encoding: chunked

5
hello
0

`)
	expect(t, resp, 200, "")
	want := http.Header{
		"X-Many": {"1", "2"}, "Idempotency-Key": {"order-17"}, "Cookie": {`a="1"; b=2`},
		"X-Real-Ip": {"127.0.0.1"},

		"X-Forwarded-For": {"127.0.0.1"}, "X-Forwarded-Host": {"Shop:8080"}, "X-Forwarded-Proto": {"http"},
	}
	exchange.TakesStream.Set(want)
	exchange.FromPublic.Set(want)
	w.locked(func() {
		if got.URI != "//a/../b%2Fc?x=%7e&y" || got.Host != "Shop:8080" || !got.Write || got.Key != "order-17" ||
			string(body) != "hello" || !reflect.DeepEqual(got.Header, want) {
			t.Errorf("the member got %+v with body %q", got, body)
		}
	})
}

func TestAnswerIsRelayedFaithfully(t *testing.T) {
	w := newWorld(t)
	page := "<html>" + strings.Repeat("x", 1<<20)
	w.set("a", func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
		a := &exchange.Answer{Status: 418, Version: 9, ServedBy: "paris", Primary: "tokyo", PrimaryNode: "a", Replayed: req.Write}
		a.Timing.App = 1500 * time.Microsecond
		a.Header = http.Header{
			"Content-Encoding": {"br"}, "Content-Length": {"1048582"}, "Vary": {"A", "B"}, "Server-Timing": {"db;dur=1"},
			"Connection": {"X-Hop"}, "X-Hop": {"1"}, "Keep-Alive": {"timeout=5"},
			"Set-Cookie":  {"a=1", "Driftwell-Session.9.9=x"},
			headerSession: {"x"}, headerReplayed: {"true"}, "driftwell-error": {"in-doubt"}, headerPrimary: {"mars"},
		}
		if req.Method != http.MethodHead {
			a.Body = testkit.Must(w.spool.Read(strings.NewReader(page), 1<<30))
		}
		return a, nil
	})
	send := listen(t, w)
	for method, wantBody := range map[string]string{"GET": page, "HEAD": "", "POST": page} {
		resp, body := send(method + " / HTTP/1.1\nHost: shop\n\n")
		timing := strings.Join(resp.Header[headerTiming], " | ")
		if !strings.HasPrefix(timing, "forwarding;dur=") || !strings.HasSuffix(timing, ", queue;dur=0, app;dur=1.5, commit;dur=0 | db;dur=1") {
			t.Errorf("%s: Server-Timing is %q", method, timing)
		}
		resp.Header.Del(headerTiming)
		want := http.Header{
			"Content-Encoding": {"br"}, "Content-Length": {"1048582"}, "Vary": {"A", "B"},
			"Set-Cookie":  {"a=1", "Driftwell-Session.2.9=" + w.token(2, 9) + "; Path=/; HttpOnly; SameSite=Lax"},
			headerSession: {w.token(2, 9)}, headerServedBy: {"paris"}, headerPrimary: {"tokyo"},
		}
		if method == "POST" {
			want.Set(headerReplayed, "true")
		}
		if resp.StatusCode != 418 || body != wantBody || !reflect.DeepEqual(resp.Header, want) {
			t.Errorf("%s: got %d, %d bytes and %v", method, resp.StatusCode, len(body), resp.Header)
		}
	}
}

func TestAnOfferOfAnotherProtocolNeverReachesTheApp(t *testing.T) {
	w := newWorld(t)
	w.set("a", primaryAt("a", 1))
	for i, offer := range []string{"h2c", "TLS/1.2", "websocket, h2c"} {
		expect(t, w.do(request("GET", "/", "", "Connection", "Upgrade", "Upgrade", offer)), 200, "")
		if req := w.attempts[i].req; req.Upgrades() || req.Header["Upgrade"] != nil {
			t.Errorf("after an offer of %s the app got %v", offer, req.Header)
		}
	}
}

func TestALoadBalancerMayAskForHealthWithOPTIONS(t *testing.T) {
	w := newWorld(t)
	got, want := w.do(request("OPTIONS", HealthPath, "")), w.do(request("GET", HealthPath, ""))
	if got.StatusCode != want.StatusCode || w.path() != "" {
		t.Errorf("got %s, want %s from the gateway itself", got.Status, want.Status)
	}
}

func TestBadRequestsReachNoMemberAndKeepTheSession(t *testing.T) {
	w := newWorld(t)
	w.svc.Spec.Limits.BodyBytes = 4
	send := listen(t, w)
	for _, test := range []struct {
		head, body string
		status     int
		code       exchange.Code
	}{
		{"GET / HTTP/1.1\nHost: blog", "", 404, codeUnknownService},
		{"GET x:http://other/bump HTTP/1.1\nHost: shop", "", 400, codeBadRequest},
		{"GET http:bump HTTP/1.1\nHost: shop", "", 400, codeBadRequest},
		{"GET * HTTP/1.1\nHost: shop", "", 400, codeBadRequest},
		{"OPTIONS * HTTP/1.1\nHost: shop", "", 400, codeBadRequest},
		{"GET /bump#x HTTP/1.1\nHost: shop", "", 400, codeBadRequest},
		{"CONNECT shop:443 HTTP/1.1\nHost: shop:443", "", 501, codeUnsupported},
		{"CONNECT elsewhere:443 HTTP/1.1\nHost: elsewhere:443", "", 501, codeUnsupported},
		{"POST / HTTP/1.1\nHost: shop\nContent-Length: 5\nExpect: 100-continue", "", 413, codeBodyTooLarge},
		{"POST / HTTP/1.1\nHost: shop\nTransfer-Encoding: chunked", "5\nhello\n0\n\n", 413, codeBodyTooLarge},
		{"POST / HTTP/1.1\nHost: shop\nTransfer-Encoding: chunked", "zz\n", 400, codeBadRequest},
		{"POST / HTTP/1.1\nHost: shop\nIdempotency-Key: a\nIdempotency-Key: b", "", 400, codeBadRequest},
		{"POST / HTTP/1.1\nHost: shop\nIdempotency-Key: " + strings.Repeat("k", 256), "", 400, codeBadRequest},
		{"GET / HTTP/1.1\nHost: shop\nDriftwell-Session: forged", "", 400, codeForgedToken},
	} {
		resp, _ := send(test.head + "\nDriftwell-Session: " + w.token(2, 5) + "\n\n" + test.body)
		expect(t, resp, test.status, test.code)
		if resp.Header.Get(headerSession) != w.token(2, 5) || w.path() != "" {
			t.Errorf("%q lost its token or reached a member", test.head)
		}
	}
	w.locked(func() { w.lookupErr = errors.New("the service is being deployed") })
	expect(t, w.do(request("GET", "/", "")), 503, codeUnavailable)
}

func TestTokenCoversWhatWasSentAndShown(t *testing.T) {
	w := newWorld(t)
	for name, test := range map[string]struct {
		sent    string
		member  memberFunc
		status  int
		code    exchange.Code
		want    string
		minimum id.Version
	}{
		"none":                {"", primaryAt("a", 7), 200, "", w.token(2, 7), 0},
		"older":               {w.token(2, 5), primaryAt("a", 7), 200, "", w.token(2, 7), 5},
		"newer":               {w.token(2, 9), primaryAt("a", 7), 200, "", w.token(2, 9), 9},
		"several":             {w.token(2, 9) + ", " + w.token(2, 3), primaryAt("a", 7), 200, "", w.token(2, 9), 9},
		"earlier incarnation": {w.token(1, 99), primaryAt("a", 7), 200, "", w.token(2, 7), 0},
		"later incarnation":   {w.token(3, 1), nil, 503, codeUnavailable, w.token(3, 1), 0},
		"forged":              {w.token(2, 5) + "A", nil, 400, codeForgedToken, w.token(2, 0), 0},
		"in doubt":            {w.token(2, 5), failing(&exchange.Final{Code: exchange.InDoubt, Version: 8}), 409, exchange.InDoubt, w.token(2, 8), 5},
	} {
		w.attempts = nil
		w.set("a", test.member)
		resp := w.do(request("POST", "/", "", headerSession, test.sent))
		expect(t, resp, test.status, test.code)
		if got := resp.Header.Get(headerSession); got != test.want || resp.Cookies()[0].Value != test.want {
			t.Errorf("%s: got token %q and cookies %v, want %q", name, got, resp.Cookies(), test.want)
		}
		if test.member == nil && len(w.attempts) > 0 || test.member != nil && w.attempts[0].req.Need.MinVersion != test.minimum {
			t.Errorf("%s: attempts were %+v", name, w.attempts)
		}
	}
}

func TestSlowAnswerCannotSetABrowserBack(t *testing.T) {
	w := newWorld(t)
	jar, site := testkit.Must(cookiejar.New(nil)), testkit.Must(url.Parse("http://shop/"))
	send := func(version id.Version) *http.Response {
		w.set("a", primaryAt("a", version))
		r := request("GET", "/session", "")
		for _, cookie := range jar.Cookies(site) {
			r.AddCookie(cookie)
		}
		return w.do(r)
	}
	slow, quick := send(5), send(9)
	jar.SetCookies(site, quick.Cookies())
	jar.SetCookies(site, slow.Cookies())
	jar.SetCookies(site, send(9).Cookies())
	if need := w.attempts[2].req.Need; need.MinVersion != 9 || len(jar.Cookies(site)) != 1 {
		t.Errorf("the next read needed %+v, and left the cookies %v", need, jar.Cookies(site))
	}

	jar.SetCookies(site, []*http.Cookie{{Name: "Driftwell-Session.7.7", Value: "of-another-cluster"}})
	replaced := send(9)
	expect(t, replaced, 200, "")
	jar.SetCookies(site, replaced.Cookies())
	expect(t, send(9), 200, "")
	if with, after := w.attempts[3].req.Need, w.attempts[4].req.Need; !with.Linearizable || after.Linearizable || after.MinVersion != 9 {
		t.Errorf("a read with a foreign cookie needed %+v, and the next %+v", with, after)
	}
}

func TestHealth(t *testing.T) {
	w := newWorld(t)
	check := func() *http.Response { return w.do(httptest.NewRequest("GET", "http://any"+HealthPath, nil)) }
	expect(t, check(), 503, codeIsolated)
	w.sites = map[id.Node]id.Site{"self": "paris"}
	expect(t, check(), 200, "")
	w.sites = map[id.Node]id.Site{"self": "paris", "a": "paris", "b": "tokyo", "c": "lima"}
	w.down["b"] = true
	expect(t, check(), 200, "")
	w.down["c"] = true
	expect(t, check(), 503, codeIsolated)
	w.down["c"] = false
	w.SetDiskHung(true)
	expect(t, check(), 503, codeDiskHung)
	w.SetDiskHung(false)
	w.draining = true
	expect(t, check(), 503, codeDraining)
	w.draining = false
	expect(t, check(), 200, "")
	w.Drain()
	expect(t, check(), 503, codeDraining)
}

func TestOnlyAFitNodeThatALoadBalancerWatchesCanTakeANeighboursClients(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		check := func() *http.Response { return w.do(httptest.NewRequest("GET", "http://any"+HealthPath, nil)) }
		expectInRotation := func(when string, want bool) {
			if w.IsInRotation() != want {
				t.Errorf("%s, that it is in rotation is %v", when, !want)
			}
		}
		w.sites = map[id.Node]id.Site{"self": "paris", "b": "tokyo"}
		expectInRotation("before any check", false)
		expect(t, check(), 200, "")
		expectInRotation("after one", true)
		w.down["b"] = true
		expectInRotation("cut off", false)
		w.down["b"], w.draining = false, true
		expectInRotation("draining", false)
		w.draining = false
		time.Sleep(checkedWithin)
		expectInRotation("long after a check", false)
		w.cfg.IsCovered = func() bool { return true }
		expect(t, check(), 503, codeStrained)
	})
}

// Were it to cover sooner, its load balancer would have neither node.
func TestANodeCoversOnlyOnceALoadBalancerHasTakenItBack(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.sites = map[id.Node]id.Site{"self": "paris", "b": "tokyo"}
		for i, step := range []struct {
			checks        int
			every         time.Duration
			fails, covers bool
		}{
			{checks: 20, every: time.Millisecond},
			{checks: 1, every: risesAfter, covers: true},
			{checks: 1, every: time.Second, fails: true},
			{checks: risesAfterChecks - 1, every: risesAfter},
			{checks: 1, every: risesAfter, covers: true},
		} {
			w.cfg.IsCovered = func() bool { return step.fails }
			for range step.checks {
				time.Sleep(step.every)
				w.do(httptest.NewRequest("GET", "http://any"+HealthPath, nil))
			}
			if w.MayCover() != step.covers {
				t.Errorf("after step %d, that it may cover is %t", i, !step.covers)
			}
		}
	})
}

// A browser whose request has crossed a GOAWAY sends it again on a new connection, but only twice.
func TestAStoppingNodeLeavesANewHTTP2ConnectionAlone(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.set("a", primaryAt("a", 1))
		w.Drain()
		conn := w.Server().ConnContext(t.Context(), nil)
		dismissed := func(protocol int) bool {
			r := request(http.MethodGet, "/session", "").WithContext(conn)
			r.ProtoMajor = protocol
			return w.do(r).Header.Get("Connection") == "close"
		}
		if !dismissed(1) || dismissed(2) {
			t.Errorf("a new connection is dismissed: %v in HTTP/1, %v in HTTP/2", dismissed(1), dismissed(2))
		}
		<-time.After(youngFor)
		if !dismissed(2) {
			t.Error("an older one is kept")
		}
	})
}

func TestLoadIsBounded(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t, func(cfg *Config) { cfg.MaxRequests, cfg.MaxBufferedBytes = 2, 10 })
		w.svc.Spec.Limits.BodyBytes = 10
		release := make(chan struct{})
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			<-release
			return primaryAt("a", 1)(ctx, req)
		})
		go w.do(request("POST", "/", "8 bytes."))
		synctest.Wait()
		expect(t, w.do(request("POST", "/", "8 bytes.")), 503, exchange.Overloaded)
		go w.do(request("GET", "/", ""))
		synctest.Wait()
		expect(t, w.do(request("GET", "/", "")), 503, exchange.Overloaded)
		close(release)
		synctest.Wait()
		expect(t, w.do(request("POST", "/", "8 bytes.")), 200, "")
	})
}

func FuzzServeHTTP(f *testing.F) {
	w := newWorld(f)
	w.set("a", primaryAt("a", 7))
	f.Add("POST /x HTTP/1.1\r\nHost: shop\r\nContent-Length: 2\r\nIdempotency-Key: k\r\nConnection: a, b\r\n\r\nhi")
	f.Add("GET /session HTTP/1.1\r\nHost: shop\r\nCookie: a=1; Driftwell-Session.2.5=" + w.token(2, 5) + "\r\n\r\n")
	f.Fuzz(func(t *testing.T, raw string) {
		r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(raw)))
		if err != nil || isHealthCheck(r) {
			return
		}
		resp := w.do(r)
		if reached, refused := w.path() != "", resp.Header.Get(headerError) != ""; reached == refused {
			t.Errorf("status %d: reached a member: %v; refused: %v", resp.StatusCode, reached, refused)
		}
		if _, err := w.Lookup(r.Host); err == nil && resp.Header.Get(headerSession) == "" {
			t.Errorf("status %d came without a token", resp.StatusCode)
		}
	})
}

func TestAnAnswerForAnUnknownHostAlwaysCarriesAUsableToken(t *testing.T) {
	w := newWorld(t)
	send := listen(t, w)
	for sent, want := range map[string]string{"": blankToken, "\nCookie: a=b; Driftwell-Session.2.5=" + w.token(2, 5): w.token(2, 5)} {
		resp, _ := send("GET / HTTP/1.1\nHost: blog" + sent + "\n\n")
		if got := resp.Header.Get(headerSession); got != want {
			t.Errorf("the token is %q, want %q", got, want)
		}
		if s := readSession(w.svc, &http.Request{Header: resp.Header}); s.problem() != nil {
			t.Errorf("the token %q is refused", want)
		}
	}
}

// HTTP/2 lets a path end in a space, which no route has. In the request line that the app is sent it is only a separator.
func TestASpaceInAnHTTP2PathDoesNotPassByTheRoutes(t *testing.T) {
	w := newWorld(t)
	w.svc.Spec.Writes = []string{"GET /bump"}
	w.svc.Router = testkit.Must(w.svc.Spec.Router())
	w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		if !req.Write {
			t.Errorf("the app is sent %q as a read", req.Method+" "+req.URI+" HTTP/1.1")
		}
		return primaryAt("a", 5)(ctx, req)
	})
	server := httptest.NewUnstartedServer(w)
	server.EnableHTTP2, server.TLS = true, &tls.Config{}
	server.StartTLS()
	defer server.Close()
	for _, path := range []string{"/bump", "/bump "} {
		r := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil))
		r.Host, r.URL.Opaque = "shop", path
		testkit.Check(t, testkit.Must(server.Client().Do(r)).Body.Close())
	}
}

// A cache that gave this answer to a later request would hand its client an earlier token, which the client would then send.
func TestACacheIsToldThatAnAnswerDependsOnTheTokenSent(t *testing.T) {
	w := newWorld(t)
	w.set("a", func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
		query := testkit.Must(url.ParseRequestURI(req.URI)).Query()
		return &exchange.Answer{Status: 200, Version: 9, Header: http.Header{"Cache-Control": {"max-age=3600"}, "Vary": query["vary"]}}, nil
	})
	send := listen(t, w)
	for request, want := range map[string]string{
		"GET /": "Driftwell-Session", "HEAD /": "Driftwell-Session", "GET /?vary=*": "*",
		"GET /?vary=Cookie&vary=Origin": "Cookie, Origin, Driftwell-Session", // Some caches heed only one line.
	} {
		if resp, _ := send(request + " HTTP/1.1\nHost: shop\n\n"); !reflect.DeepEqual(resp.Header["Vary"], []string{want}) {
			t.Errorf("%s varies by %q", request, resp.Header["Vary"])
		}
	}
}

// An app can tell browsers to keep nothing, and a CDN otherwise.
func TestACDNIsToldTooThatAnAnswerDependsOnTheTokenSent(t *testing.T) {
	w := newWorld(t)
	w.set("a", func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
		return &exchange.Answer{Status: 200, Version: 9, Header: http.Header{"Cache-Control": {"no-store"}, req.URI[1:]: {"max-age=3600"}}}, nil
	})
	send := listen(t, w)
	for field, want := range map[string]string{
		"CDN-Cache-Control": headerSession, "Cloudflare-CDN-Cache-Control": headerSession, "Surrogate-Control": headerSession, "X-Accel-Expires": headerSession, "X-Other": "",
	} {
		if resp, _ := send("GET /" + field + " HTTP/1.1\nHost: shop\n\n"); resp.Header.Get("Vary") != want {
			t.Errorf("with %s the answer varies by %q", field, resp.Header["Vary"])
		}
	}
}

// Rails takes the last name in X-Forwarded-Host for the request's host.
func TestAPortCannotNameAnotherHost(t *testing.T) {
	w := newWorld(t)
	w.set("a", primaryAt("a", 1))
	send := listen(t, w)
	resp, _ := send("GET / HTTP/1.1\nHost: shop:80,admin.example\n\n")
	expect(t, resp, 400, codeBadRequest)
	for _, host := range []string{"shop", "shop:", "shop:80"} {
		resp, _ = send("GET / HTTP/1.1\nHost: " + host + "\n\n")
		expect(t, resp, 200, "")
	}
}
