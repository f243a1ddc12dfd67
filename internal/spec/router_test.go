package spec_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/spec"
)

func TestRoute(t *testing.T) {
	router, err := parse(t, minimal+`
consistency: session
reads:
  - GET /
  - {match: GET /search, consistency: eventual}
  - POST /query/{id}
  - api.example/
  - GET /tasks
  - {match: GET /prices, consistency: bounded-staleness}
writes: [GET /oauth/callback, GET /jobs/, GET /cron.php, GET /tasks/]
`).Router()
	if err != nil {
		t.Fatal(err)
	}
	for request, want := range map[string]string{
		"GET /":                         "session",
		"HEAD /stalls/7":                "session",
		"GET /search?q=figs":            "eventual",
		"GET /search/":                  "session",
		"POST /query/7":                 "session",
		"POST /query/":                  "write",
		"POST /search":                  "write",
		"OPTIONS *":                     "write",
		"PUT http://API.example:8080/x": "session",
		"GET /oauth/callback":           "write",
		"GET /oauth/%63allback":         "write",
		"GET /jobs":                     "write", // Express takes it for /jobs/
		"GET /jobsite":                  "session",
		"GET /SEARCH":                   "session",
		"GET /OAuth/Callback/":          "write",
		"GET /oauth/callback.json":      "write",
		"GET /oauth/callback/more":      "session",
		"GET /oauth/callback%A0":        "write",
		"GET /oauth/callbac%E2%84%AA":   "write",
		`GET /oauth\callback;x`:         "write",
		"GET /cron.php/now":             "write",
		"GET /tasks":                    "session",
		"GET /Tasks/1":                  "write",
		"GET /Prices/":                  "linearizable",
		"GET /prices":                   "bounded-staleness",
		"GET /jobs/1":                   "write",
		"GET //stalls/../7":             "session",
		"GET /stalls/../oauth/callback": "write",
		"GET //other/oauth/callback":    "write",
		"GET ///other/oauth/callback":   "write",
		`GET /\other/oauth/callback`:    "write",
		`GET /stalls\..\jobs\1`:         "write",
		"GET /oauth/callback;x=1":       "write",
		"GET /stalls/..;/jobs/1":        "write",
		"GET /stalls/7;x=1":             "session",
		"GET /oauth%2Fcallback":         "write",
		"GET /jobs/../stalls":           "write",
	} {
		method, target, _ := strings.Cut(request, " ")
		route := router.Route(httptest.NewRequest(method, target, nil))
		got := string(route.Level)
		if route.Write {
			got = "write"
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", request, got, want)
		}
	}
}

type routeHandler struct {
	http.Handler
	write bool
}

func TestRouterAgreesWithServeMux(t *testing.T) {
	pick := func(t *rapid.T, choices ...string) string { return rapid.SampledFrom(choices).Draw(t, "part") }
	rapid.Check(t, func(t *rapid.T) {
		s, mux := spec.Default(), http.NewServeMux()
		matches := func(pattern string, req *http.Request) bool {
			alone := http.NewServeMux()
			alone.Handle(pattern, routeHandler{})
			handler, _ := alone.Handler(req)
			_, ok := handler.(routeHandler)
			return ok
		}
		for range 12 {
			pattern := pick(t, "", "GET ", "HEAD ", "POST ") + pick(t, "", "", "h") +
				pick(t, "", "/a", "/b", "/{x}") + pick(t, "", "/a", "/{y}") + pick(t, "/", "/a", "/{z}", "/{$}", "/{r...}")
			next, write := s, rapid.Bool().Draw(t, "write")
			if write {
				next.Writes = append(next.Writes, pattern)
			} else {
				next.Reads = append(next.Reads, spec.Read{Match: pattern})
			}
			func() {
				defer func() { _ = recover() }() // which is how ServeMux refuses a conflict
				mux.Handle(pattern, routeHandler{write: write})
				s = next
			}()
		}
		router, err := s.Router()
		if err != nil {
			t.Fatal(err)
		}
		for range 50 {
			target := "http://" + pick(t, "h", "other") + pick(t, "", "/a", "/b") + pick(t, "", "/a", "/b") + pick(t, "/", "/a", "/b")
			req := httptest.NewRequest(pick(t, "GET", "HEAD", "POST"), target, nil)
			handler, pattern := mux.Handler(req)
			matched, ok := handler.(routeHandler)
			if redirected := !ok && pattern != ""; redirected {
				continue
			}
			// Many apps mind no final slash. So a write's pattern that matches the other spelling may make
			// this a write, and must if it carves that spelling out of the pattern that matches this one.
			other := httptest.NewRequest(req.Method, strings.TrimSuffix(target+"/", "//"), nil)
			otherHandler, _ := mux.Handler(other)
			otherMatched, _ := otherHandler.(routeHandler)
			must := !ok || matched.write || otherMatched.write && matches(pattern, other)
			may := must || slices.ContainsFunc(s.Writes, func(write string) bool { return matches(write, other) && !matches(write, req) })
			// ServeMux lets any pattern with a host win. Here a write for every host still counts beside it.
			may = may || strings.Contains(pattern, "h/") && slices.ContainsFunc(s.Writes, func(write string) bool {
				return !strings.Contains(write, "h/") && (matches(write, req) || matches(write, other))
			})
			if got := router.Route(req).Write; got && !may || !got && must {
				t.Fatalf("%s %s: write is %v, but ServeMux matched %q", req.Method, target, got, pattern)
			}
		}
	})
}

// Apps may take each of these for /balance.
func TestAnotherSpellingOfAPathDoesNotWeakenItsLevel(t *testing.T) {
	declared := spec.Spec{Consistency: consistency.Eventual, Reads: []spec.Read{
		{Match: "GET /", Consistency: consistency.Eventual}, {Match: "GET /balance", Consistency: consistency.Linearizable},
	}}
	router, err := declared.Router()
	if err != nil {
		t.Fatal(err)
	}
	for _, target := range []string{"/balance", "//balance", "/./balance", "/api/../balance", "/balance;jsessionid=1", "/Balance", "/balance/"} {
		if route := router.Route(httptest.NewRequest(http.MethodGet, target, nil)); !route.Write && route.Level != consistency.Linearizable {
			t.Errorf("GET %s is read at %s", target, route.Level)
		}
	}
}

// WordPress and Express's method-override run these as DELETE.
func TestAReadThatNamesAnotherMethodIsAWrite(t *testing.T) {
	declared := spec.Spec{Consistency: consistency.Session, Reads: []spec.Read{{Match: "GET /", Consistency: consistency.Eventual}},
		Writes: []string{"POST /orders/"}, Queues: map[string]spec.Queue{"POST /orders/": spec.QueueAlways}}
	router, err := declared.Router()
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		query, field string
		write        bool
	}{
		{"_method=DELETE", "Accept", true}, {"a=1&%5Fmethod=delete", "Accept", true}, {"a=1;_method=PUT", "Accept", true},
		{".method=DELETE", "Accept", true}, {"+%20_method=DELETE", "Accept", true}, {"_method%00x=DELETE", "Accept", true}, {"method=card", "Accept", false}, // as PHP reads names
		{"", "X-HTTP-Method-Override", true}, {"", "X_HTTP_METHOD_OVERRIDE", true}, {"", "X-HTTP-Method", true}, {"", "X-Method-Override", true},
		{"payment_method=card&q=_method", "Access-Control-Request-Method", false},
	} {
		req := httptest.NewRequest(http.MethodGet, "/posts/1?"+test.query, nil)
		req.Header.Set(test.field, "DELETE")
		if router.Route(req).Write != test.write {
			t.Errorf("with ?%s and %s the route is %+v", test.query, test.field, router.Route(req))
		}
	}
	if route := router.Route(httptest.NewRequest(http.MethodPost, "/orders/1?_method=PUT", nil)); route.Queue != spec.QueueAlways {
		t.Errorf("a write lost its queue: %+v", route)
	}
}

func TestAHostInAPatternHidesNoWrite(t *testing.T) {
	for _, c := range []struct {
		read, write, host string
		want              bool
	}{
		{"GET shop.example/", "GET /add", "shop.example", true},
		{"shop.example/add", "GET /", "shop.example", true},
		{"GET shop.example/", "GET /Add/", "shop.example", true},
		{"GET /", "GET shop.localhost/add", "shop", true},
		{"GET shop.localhost/", "GET shop/add", "shop.localhost", true},
		{"GET /", "GET shop.example:8080/add", "shop.example:8080", true},
		{"GET /", "GET shop.example./add", "shop.example", true},
		{"GET /", "GET shop.example/add", "shop", false},
		{"GET shop.example/add", "/", "shop.example", false},
		{"GET shop.example/add", "GET /add", "shop.example", false},
		{"GET shop.example/", "GET /other", "shop.example", false},
	} {
		s := spec.Spec{Name: "shop", Hosts: []string{"shop.example"}, Reads: []spec.Read{{Match: c.read}}, Writes: []string{c.write}}
		router, err := s.Router()
		if err != nil {
			t.Fatal(err)
		}
		if got := router.Route(httptest.NewRequest(http.MethodGet, "http://"+c.host+"/add", nil)).Write; got != c.want {
			t.Errorf("with the read %q and the write %q, a write at %s: %v", c.read, c.write, c.host, got)
		}
	}
}

// Nodes of different versions compare it.
func TestTheRoutingDigestKeepsItsForm(t *testing.T) {
	s := spec.Spec{
		Consistency: consistency.Linearizable, Readers: spec.ReadersLive, Staleness: 5e9, Hosts: []string{"shop.example"},
		Reads: []spec.Read{{Match: "GET /", Consistency: consistency.Eventual}}, Writes: []string{"GET /logout"},
	}
	if got := s.RoutingDigest(); got != "4061f51930c1db0e" {
		t.Errorf("the digest is %s", got)
	}
}
