package app

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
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

func TestAnUnreadBodyFailsNoRequest(t *testing.T) {
	c := serve(t, func(*http.Request) (string, bool) { return ok, false })
	failures := 0
	for range 10 {
		if got, _ := post(c, []byte(`{"unread": true}`)); got != "200 ok" {
			failures++
		}
	}
	if failures > 0 {
		t.Errorf("%d of 10 requests failed", failures)
	}
}

// countDials returns the count of the connections that c makes from now on.
func countDials(c *client) *atomic.Int32 {
	dials, dial := new(atomic.Int32), c.dial
	c.dial = func(ctx context.Context) (net.Conn, error) { dials.Add(1); return dial(ctx) }
	return dials
}

func TestOrdinaryWritesKeepTheirConnection(t *testing.T) {
	c := serve(t, func(r *http.Request) (string, bool) {
		if _, err := io.Copy(io.Discard, r.Body); err != nil || r.Close {
			return "", true
		}
		return ok, false
	})
	c.keepAlive = true
	for _, body := range []string{`{"link": "http://example.com/a"}`, "a=1&b=2", "two lines\nof text", "GET / HTTP/1.1"} {
		if got, err := post(c, []byte(body)); got != "200 ok" {
			t.Errorf("%q: got %q, %v", body, got, err)
		}
	}
}

func TestWhichExchangesEndTheirConnection(t *testing.T) {
	for _, tc := range []struct {
		method            string
		status            int
		keepAlive, reused bool
	}{
		{http.MethodGet, http.StatusOK, false, false},
		{http.MethodGet, http.StatusOK, true, true},
		{http.MethodHead, http.StatusOK, true, false},
		{http.MethodDelete, http.StatusNoContent, true, false},
		{http.MethodGet, http.StatusNotModified, true, false},
	} {
		c := serve(t, func(r *http.Request) (string, bool) {
			if r.Close {
				t.Error("a request without a body asks for a close, after which some servers send no chunks")
			}
			return fmt.Sprintf("HTTP/1.1 %d Yes\r\nContent-Length: 0\r\n\r\n", tc.status), false
		})
		c.keepAlive = tc.keepAlive
		dials := countDials(c)
		const requests = 10 // Not all need come soon enough after the last.
		for range requests {
			testkit.Must(c.do(&exchange.Request{Method: tc.method, URI: "/", Host: "app"}, time.Now().Add(time.Minute))).Close()
		}
		if reused := dials.Load() < requests; reused != tc.reused {
			t.Errorf("%+v: %d requests took %d connections", tc, requests, dials.Load())
		}
	}
}

// A container's network has 28,000 ports, and the kernel would keep each for a minute after its use.
func TestAConnectionForEachRequestUsesUpNoPorts(t *testing.T) {
	a := startDeaf(t, 1<<30)
	const clients, requests, mostKept = 8, 1500, 5000
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			for range requests {
				answer, err := a.Do(&exchange.Request{Method: http.MethodGet, URI: "/reads", Host: "deaf"})
				if err != nil {
					t.Error(err)
					return
				}
				answer.Close()
			}
		})
	}
	all.Wait()
	answer := testkit.Must(a.Do(&exchange.Request{Method: http.MethodGet, URI: "/sockets", Host: "deaf"}))
	defer answer.Close()
	if kept := bytes.Count(testkit.Must(answer.Body.Bytes()), []byte("\n")); kept > mostKept {
		t.Errorf("the kernel keeps %d sockets after %d requests", kept, clients*requests)
	}
}

// Chunks are all that shows whether an answer without a length is whole.
func TestAServerThatSendsNoChunksOnALastRequestKeepsThemForAnOrdinaryBody(t *testing.T) {
	c := serve(t, func(r *http.Request) (string, bool) {
		if r.Close {
			return "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nhalf", true
		}
		return "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n", true
	})
	for _, body := range []string{"", "a=1&b=2", `{"link": "http://example.com/a"}`, "two lines\nof text"} {
		if got, err := post(c, []byte(body)); err == nil {
			t.Errorf("after the body %q, %q passed for a whole answer", body, got)
		}
	}
}

// NanoHTTPD leaves a body unread, and takes a request line that names no protocol for HTTP/1.1, whatever its method.
func TestABodyWithARequestThatNamesNoProtocolAsksForAClose(t *testing.T) {
	c := serve(t, func(r *http.Request) (string, bool) {
		if !r.Close {
			return "HTTP/1.1 500 Would Run It\r\nContent-Length: 0\r\n\r\n", true
		}
		return ok, true
	})
	for _, body := range []string{"DELETE /orders/1\r\n\r\n", "readPOST\t%2Forders", "put orders\n\n", "MKCOL /new\n\n"} {
		if got, err := post(c, []byte(body)); got != "200 ok" {
			t.Errorf("with the body %q: %q, %v", body, got, err)
		}
	}
}

// Jetty is such a server. It refuses a request line that names no protocol, so no prose can be run as one.
func TestAStrictServerKeepsItsChunksForProse(t *testing.T) {
	c := serve(t, func(r *http.Request) (string, bool) {
		if r.Close {
			return "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nhalf", true
		}
		return "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n", true
	})
	questions := countDials(c)
	c.needsProtocol = (&parser{dial: c.dial}).needsProtocol
	bodies := []string{`{"text": "my post about input devices"}`, "I get it.\n\nLook in /etc.", "DELETE /orders/1\r\n\r\n"}
	for _, body := range bodies {
		if got, err := post(c, []byte(body)); err == nil {
			t.Errorf("after the body %q, %q passed for a whole answer", body, got)
		}
	}
	if asked := int(questions.Load()) - len(bodies); asked != 3 {
		t.Errorf("the server was asked %d questions", asked)
	}
}

func TestOnlyAServerThatRefusesALineForItsLackOfAProtocolIsStrict(t *testing.T) {
	const found, malformed = "HTTP/1.1 404 Not Found\r\n\r\n", "HTTP/1.1 400 Bad Request\r\n\r\n"
	for _, server := range []struct {
		without, with string
		strict        bool
	}{
		{malformed, found, true}, {"HTTP/1.1 505 No\r\n\r\n", ok, true},
		{found, found, false}, {malformed, malformed, false}, {"<html>", found, false}, {"", found, false}, {malformed, "", false},
	} {
		p := &parser{dial: func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer func() { _ = far.Close() }()
				answer := server.without
				if line, _ := bufio.NewReader(far).ReadString('\n'); strings.Contains(line, "HTTP/") {
					answer = server.with
				}
				_, _ = io.WriteString(far, answer)
			}()
			return near, nil
		}}
		if p.needsProtocol() != server.strict {
			t.Errorf("%+v is taken for the opposite", server)
		}
	}
}

// askOf returns a parser of a server that gives the answer for each request line's words, and hangs up.
func askOf(answer func(words []string) string) *parser {
	return &parser{dial: func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer func() { _ = far.Close() }()
			line, _ := bufio.NewReader(far).ReadString('\n')
			_, _ = io.WriteString(far, answer(strings.Fields(line)))
		}()
		return near, nil
	}}
}

// Many small servers split the line in three, and never look at the last part.
func TestABodyCannotHideARequestFromAServerThatTakesAnyProtocol(t *testing.T) {
	c := &client{needsProtocol: askOf(func(words []string) string {
		if len(words) != 3 {
			return "HTTP/1.1 400 Bad Request\r\n\r\n"
		}
		return ok
	}).needsProtocol}
	if !c.announcesClose(&exchange.Request{Method: http.MethodPost, Body: exchange.NewBody([]byte("DELETE /orders/1 x\r\n\r\n"))}) {
		t.Error("the server may go on to run the body")
	}
}

// Otherwise each body with prose would end such an app, however often it was started.
func TestAServerThatDiesOfTheQuestionIsNotAskedAtItsNextStart(t *testing.T) {
	var memory Parsers
	var deaths atomic.Int32
	for _, release := range []id.Release{1, 1, 1, 2} {
		p := askOf(func([]string) string { deaths.Add(1); return "" })
		p.memory, p.release = &memory, release
		if p.needsProtocol() {
			t.Error("it is taken for strict")
		}
	}
	if deaths.Load() != 2 {
		t.Errorf("two releases died %d times", deaths.Load())
	}
}

// Nothing that a server does can talk the client out of it.
func TestOnlyTheSpecKeepsAServerFromBeingToldToClose(t *testing.T) {
	for _, body := range []string{"GET /admin", strings.Repeat("x", maxInlineBytes+1)} {
		for _, declared := range []bool{false, true} {
			c := &client{keepAlive: declared, needsProtocol: func() bool { return true }}
			req := &exchange.Request{Method: http.MethodPut, Body: exchange.NewBody([]byte(body))}
			if told := c.announcesClose(req); told == declared {
				t.Errorf("with keep_alive: %v, a server that gets %.10q is told: %v", declared, body, told)
			}
		}
	}
}
