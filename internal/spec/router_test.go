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
