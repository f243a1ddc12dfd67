package app

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnUnreadBodyIsNeverTakenForARequest(t *testing.T) {
	const smuggled = "POST /smuggled HTTP/1.1\r\nHost: app\r\nContent-Length: 40\r\n\r\n"
	for name, attack := range map[string]struct{ method, body string }{
		"a GET":            {http.MethodGet, smuggled},
		"a POST":           {http.MethodPost, smuggled},
		"an unended head":  {http.MethodPost, "POST /smuggled HTTP/1.1\r\nX: "},
		"half a line":      {http.MethodPut, "GET /smuggled?"},
		"a large body":     {http.MethodPost, smuggled + strings.Repeat("x", maxInlineBytes)},
		"a DELETE's bytes": {http.MethodDelete, "X"},
	} {
		t.Run(name, func(t *testing.T) {
			var mu sync.Mutex
			var seen []string
			c := serve(t, func(r *http.Request) (string, bool) {
				mu.Lock()
				defer mu.Unlock()
				seen = append(seen, r.Method+" "+r.RequestURI)
				return ok, false
			})
			request := &exchange.Request{Method: attack.method, URI: "/attack", Host: "app", Body: exchange.NewBody([]byte(attack.body))}
			testkit.Must(c.do(request, time.Now().Add(time.Minute))).Body.Close()
			got, err := post(c, nil)
			mu.Lock()
			defer mu.Unlock()
			if want := "[" + attack.method + " /attack POST /]"; got != "200 ok" || fmt.Sprint(seen) != want {
				t.Errorf("the next client got %q, %v, and the app saw %v", got, err, seen)
			}
		})
	}
}

func TestAnAppThatMisreadsABodyDoesSoOnlyOnce(t *testing.T) {
	c := serve(t, func(*http.Request) (string, bool) { return ok, false })
	failures := 0
	for range 10 {
		if got, _ := post(c, []byte(`{"unread": true}`)); got != "200 ok" {
			failures++
		}
	}
	if failures > 1 {
		t.Errorf("%d of 10 requests failed", failures)
	}
}

func TestOrdinaryWritesKeepTheirConnection(t *testing.T) {
	c := serve(t, func(r *http.Request) (string, bool) {
		if _, err := io.Copy(io.Discard, r.Body); err != nil || r.Close {
			return "", true
		}
		return ok, false
	})
	for _, body := range []string{`{"link": "http://example.com/a"}`, "a=1&b=2", "two lines\nof text"} {
		if got, err := post(c, []byte(body)); got != "200 ok" {
			t.Errorf("%q: got %q, %v", body, got, err)
		}
	}
}
