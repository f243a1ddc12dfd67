package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/queue"
	"github.com/driftwell/driftwell/internal/testkit"
)

const pageOrigin, allowOrigin, allowCredentials = "https://page.example", "Access-Control-Allow-Origin", "Access-Control-Allow-Credentials"

func TestAPageAtAnotherOriginReadsNothingOfTheApps(t *testing.T) {
	t.Parallel()
	const secret = "the app's words"
	for name, c := range map[string]struct {
		method, path string
		member       memberFunc
		status       int
		readable     bool
	}{
		"queued":             {"POST", "/always", nil, 202, true},
		"queued at last":     {"POST", "/fallback", refusing(exchange.NoQuorum), 202, true},
		"refused":            {"POST", "/", failing(&exchange.Refused{Code: exchange.Full, Reason: secret}), 503, true},
		"unknown":            {"POST", "/", failing(&exchange.Unknown{Reason: secret}), 504, true},
		"the app's answer":   {"POST", "/fallback", primaryAt("a", 1), 200, false},
		"the app's failure":  {"GET", "/", refusing(exchange.AppFailed), 503, false},
		"the app's silence":  {"POST", "/", failing(&exchange.Final{Code: exchange.NoAnswer}), 409, false},
		"a large answer":     {"POST", "/", failing(&exchange.Final{Code: exchange.AnswerGone}), 409, false},
		"another's key":      {"POST", "/", failing(&exchange.Final{Code: exchange.KeyReused}), 422, false},
		"another's cookies":  {"POST", "/", failing(&exchange.Final{Code: exchange.CallerChanged}), 409, false},
		"another's Location": {"GET", locationPrefix + "x", nil, 404, false},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			w := queueingWorld(t, new(fakeQueue))
			w.set("a", c.member)
			resp := w.do(request(c.method, c.path, "", "Origin", pageOrigin))
			h := resp.Header
			if resp.StatusCode != c.status || (h.Get(allowOrigin) == pageOrigin) != c.readable || (h.Get(allowCredentials) == "true") != c.readable {
				t.Fatalf("%s: got %d with %v", name, resp.StatusCode, h)
			}
			if c.readable && c.status != http.StatusAccepted {
				if p := expect(t, resp, c.status, exchange.Code(h.Get(headerError))); strings.Contains(p.Detail, secret) || p.Key != h.Get(headerKey) {
					t.Errorf("%s: the page is told %+v", name, p)
				}
			}
			if h := w.do(request(c.method, c.path, "", "Origin", "http://shop")).Header; h[allowOrigin] != nil {
				t.Errorf("%s: the service's own page got %v", name, h)
			}
		})
	}
}

// A page could get one Location without its visitor's cookies, and compare it with a second or send it with them.
func TestALocationTellsAPageNothingOfItsVisitorsCookies(t *testing.T) {
	t.Parallel()
	testkit.Bubble(t, func(t *testing.T) {
		w := queueingWorld(t, &fakeQueue{state: queue.Waiting})
		w.set("a", refusing(exchange.NoRecord))
		post := func() string {
			return w.do(request("POST", "/always", "x", "Origin", pageOrigin, headerKey, "k")).Header.Get("Location")
		}
		first, second := post(), post()
		if first == second {
			t.Errorf("both writes got %s", first)
		}
		for _, location := range []string{first, second} {
			resp := w.do(request("GET", location, "", "Origin", pageOrigin))
			if h := resp.Header; resp.StatusCode != http.StatusAccepted || h.Get(allowOrigin) != pageOrigin || h[allowCredentials] != nil {
				t.Errorf("got %d with %v", resp.StatusCode, h)
			}
		}
	})
}

func TestOnlyTheAppAnswersAPreflight(t *testing.T) {
	t.Parallel()
	testkit.Bubble(t, func(t *testing.T) {
		q := new(fakeQueue)
		w := queueingWorld(t, q)
		w.redeploy("writes: [{match: OPTIONS /events, consistency: eventual, queue: always}]")
		for status, member := range map[int]memberFunc{200: primaryAt("a", 1), 503: refusing(exchange.Full)} {
			w.set("a", member)
			resp := w.do(request("OPTIONS", "/events", "", "Origin", pageOrigin, "Access-Control-Request-Method", "POST"))
			if resp.StatusCode != status || resp.Header[allowOrigin] != nil || len(q.keys) > 0 {
				t.Errorf("got %d with %v, and %v were queued", resp.StatusCode, resp.Header, q.keys)
			}
		}
	})
}
