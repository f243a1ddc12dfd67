package app

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

// serveConns returns a client of a server that has so many workers, each of which serves one connection at a time.
func serveConns(t *testing.T, workers int, handle func(conn net.Conn, next func() *http.Request)) *client {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	for range workers {
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				in := bufio.NewReader(conn)
				handle(conn, func() *http.Request { r, _ := http.ReadRequest(in); return r })
				_ = conn.Close()
			}
		}()
	}
	c := serve(t, nil)
	c.dial = func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}
	return c
}

func readAs(c *client, sender, uri string) string {
	req := &exchange.Request{Method: http.MethodGet, URI: uri, Host: "app", Header: http.Header{"X-Who": {sender}}}
	if sender != "" {
		req.SetSender(sender)
	}
	answer, err := c.do(req, time.Now().Add(time.Minute))
	if err != nil {
		return err.Error()
	}
	defer answer.Close()
	return string(testkit.Must(answer.Body.Bytes()))
}

func responseWith(fields, body string) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\n%sContent-Length: %d\r\n\r\n%s", fields, len(body), body)
}

// The stray response comes only once the next request has, so no look at the socket can find it.
func TestAStrayResponseReachesNoOtherSender(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random, strays := rand.New(rand.NewPCG(seed, 0)), 0
	for range 50 {
		c := serveConns(t, 8, func(conn net.Conn, next func() *http.Request) {
			for r := next(); r != nil; {
				who := r.Header.Get("X-Who")
				_, _ = io.WriteString(conn, responseWith("", who))
				if r = next(); r != nil {
					_, _ = io.WriteString(conn, responseWith("", who+"!"))
					next()
					return
				}
			}
		})
		for range 5 {
			who := []string{"alice", "bob", ""}[random.IntN(3)]
			got, isStray := strings.CutSuffix(readAs(c, who, "/"), "!")
			if got != who || isStray && who == "" {
				t.Fatalf("%q got the response of %q", who, got)
			} else if isStray {
				strays++
			}
		}
		c.close()
	}
	if strays == 0 {
		t.Error("no connection was used again")
	}
}

func TestAServerThatCannotKeepConnectionsFailsNoRead(t *testing.T) {
	for name, afterFirst := range map[string]func(net.Conn, func() *http.Request){
		"hangs up at the next request": func(_ net.Conn, next func() *http.Request) { next() },
		"reads on in silence":          func(conn net.Conn, _ func() *http.Request) { _, _ = io.Copy(io.Discard, conn) },
		"sends the rest of a body": func(conn net.Conn, next func() *http.Request) {
			next()
			_, _ = io.WriteString(conn, "the rest\r\n"+responseWith("", "shifted"))
		},
		"sends a stray that caches keep": func(conn net.Conn, next func() *http.Request) {
			next()
			_, _ = io.WriteString(conn, responseWith("Cache-Control: max-age=60\r\n", "poison"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := serveConns(t, 4, func(conn net.Conn, next func() *http.Request) {
				if r := next(); r != nil {
					_, _ = io.WriteString(conn, responseWith("", r.RequestURI))
					afterFirst(conn, next)
				}
			})
			for i := range 5 {
				if uri := fmt.Sprint("/", i); readAs(c, "alice", uri) != uri {
					t.Errorf("%s did not get its response", uri)
				}
			}
		})
	}
}

func TestOneSendersReadsHoldNoServersOnlyWorker(t *testing.T) {
	c := serveConns(t, 1, func(conn net.Conn, next func() *http.Request) {
		for r := next(); r != nil; r = next() {
			_, _ = io.WriteString(conn, responseWith("", r.Header.Get("X-Who")))
		}
	})
	readAs(c, "alice", "/")
	bobs := make(chan string, 1)
	go func() { bobs <- readAs(c, "bob", "/") }()
	for len(bobs) == 0 {
		if got := readAs(c, "alice", "/"); got != "alice" {
			t.Fatalf("Alice got %q", got)
		}
	}
	if got := <-bobs; got != "bob" {
		t.Errorf("Bob got %q", got)
	}
}
