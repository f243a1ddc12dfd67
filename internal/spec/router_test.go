package spec_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"pgregory.net/rapid"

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
writes: [GET /oauth/callback, GET /jobs/]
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
		"GET /jobs":                     "session", // ServeMux would redirect it to /jobs/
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
			if got, want := router.Route(req).Write, !ok || matched.write; got != want {
				t.Fatalf("%s %s: write is %v, but ServeMux matched %q", req.Method, target, got, pattern)
			}
		}
	})
}
