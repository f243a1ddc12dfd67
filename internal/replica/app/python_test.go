package app

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

// pythonApp reads as much of a body as its path says. It answers with the number of
// hidden requests that it has run, and then waits for the next request to be on its way.
const pythonApp = `
import http.server, select
hidden = 0
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        global hidden
        if self.path.startswith("/hidden"):
            hidden += 1
        else:
            self.rfile.read(int(self.path[1:] or 0))
        self.send_response(200)
        self.send_header("Content-Length", "1")
        self.end_headers()
        self.wfile.write(b"%d" % hidden)
        select.select([self.connection], [], [], 1)
    do_POST = do_GET
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
print(server.server_port, flush=True)
server.serve_forever()
`

// servePython returns a client of Python's http.server, and the count of its connections.
func servePython(t *testing.T) (c *client, dials *int) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Fatalf("scripts/setup --test installs Python: %v", err)
	}
	python := exec.CommandContext(t.Context(), "python3", "-c", pythonApp)
	output := testkit.Must(python.StdoutPipe())
	testkit.Check(t, python.Start())
	address := "127.0.0.1:" + strings.TrimSpace(testkit.Must(bufio.NewReader(output).ReadString('\n')))
	dials = new(int)
	c = &client{spool: testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()})), maxBodyBytes: 1 << 20}
	c.dial = func(ctx context.Context) (net.Conn, error) {
		*dials++
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	t.Cleanup(func() { c.close(); _ = python.Wait() })
	return c, dials
}

func TestPythonRunsNoHiddenRequestAndFailsNoOther(t *testing.T) {
	for name, attack := range map[string]struct {
		method, uri, body string
	}{
		"a GET":                 {http.MethodGet, "/", "POST /hidden HTTP/1.1\r\nContent-Length: 40\r\n\r\n"},
		"a POST":                {http.MethodPost, "/", "POST /hidden HTTP/1.1\r\nX: "},
		"HTTP/0.9":              {http.MethodPost, "/", "\xa0GET /hidden\n\n"},
		"behind what is read":   {http.MethodPost, "/4", "readGET /hidden\nX: "},
		"half a line":           {http.MethodPost, "/", "a=1"},
		"a line that is wrong":  {http.MethodPost, "/", "a=1\n"},
		"a line that is empty":  {http.MethodPost, "/", "\r\n"},
		"a body that is all in": {http.MethodPost, "/4", "a=1\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, dials := servePython(t)
			failures := 0
			for range 5 {
				request := &exchange.Request{Method: attack.method, URI: attack.uri, Host: "app", Body: exchange.NewBody([]byte(attack.body))}
				testkit.Must(c.do(request, time.Now().Add(time.Minute))).Body.Close()
				if got, _ := post(c, nil); got != "200 0" {
					failures++
				}
			}
			if failures > 0 {
				t.Errorf("%d of 5 other requests failed, on %d connections", failures, *dials)
			}
		})
	}
}

// strayApp has two common slips, neither of which harms a client that has a connection to itself:
// one function sends every answer, with its body, and a redirect does not read the request's body.
const strayApp = `
import http.server, sys
upload = b"HTTP/1.1 200 OK\r\nContent-Length: 17\r\n\r\nmade up by a user"
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def log_message(self, *args):
        pass
    def reply(self, status, body):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
    def do_GET(self):
        if self.path == "/upload":
            self.reply(200, upload)
        else:
            self.reply(200, b"the account of " + self.headers["Authorization"].encode())
    do_HEAD = do_GET
    def do_DELETE(self):
        self.reply(204, b"{}")
    def do_POST(self):
        self.reply(302, b"")
server = getattr(http.server, sys.argv[1])(("127.0.0.1", 0), Handler)
print(server.server_port, flush=True)
server.serve_forever()
`

// strayServe returns a function by which a user sends Python's http.server one request, such as "GET /path".
func strayServe(t *testing.T, server string) func(user, request, body string) string {
	python := exec.CommandContext(t.Context(), "python3", "-c", strayApp, server)
	output := testkit.Must(python.StdoutPipe())
	testkit.Check(t, python.Start())
	address := "127.0.0.1:" + strings.TrimSpace(testkit.Must(bufio.NewReader(output).ReadString('\n')))
	c := &client{spool: testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()})), maxBodyBytes: 1 << 20}
	c.dial = func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", address) }
	t.Cleanup(func() { c.close(); _ = python.Wait() })
	return func(user, request, body string) string {
		method, uri, _ := strings.Cut(request, " ")
		answer, err := c.do(&exchange.Request{
			Method: method, URI: uri, Host: "app", Header: http.Header{"Authorization": {user}}, Body: exchange.NewBody([]byte(body)),
		}, time.Now().Add(3*time.Second))
		if err != nil {
			return err.Error()
		}
		defer answer.Body.Close()
		return fmt.Sprintf("%d %s", answer.Status, testkit.Must(answer.Body.Bytes()))
	}
}

// Nagle's algorithm holds the body back until the next request acknowledges the head, so the connection looks silent.
func TestABodyAfterHeadOr204IsNotTheNextClientsAnswer(t *testing.T) {
	for _, first := range []string{"GET /upload", "HEAD /upload", "DELETE /item"} {
		t.Run(first, func(t *testing.T) {
			send, wrong := strayServe(t, "ThreadingHTTPServer"), 0
			for range 10 {
				for range 3 {
					send("mallory", "GET /account", "")
				}
				send("mallory", first, "")
				alice, mallory := send("alice", "GET /account", ""), send("mallory", "GET /account", "")
				if alice != "200 the account of alice" || mallory != "200 the account of mallory" {
					wrong++
					if wrong <= 2 {
						t.Logf("Alice got %q, and Mallory %q", alice, mallory)
					}
				}
			}
			if wrong > 0 {
				t.Errorf("in %d of 10 rounds a client got something other than its own answer", wrong)
			}
		})
	}
}

func TestABodyThatTheAppLeftUnreadIsNotShownToTheNextClient(t *testing.T) {
	send := strayServe(t, "ThreadingHTTPServer")
	if got := send("alice", "POST /login", "user=alice&password=hunter2"); got != "302 " {
		t.Fatalf("Alice got %q", got)
	}
	if got := send("mallory", "GET /account", ""); got != "200 the account of mallory" {
		t.Errorf("Mallory's answer has Alice's password: %v\n%s", strings.Contains(got, "hunter2"), got)
	}
}

// A server with one worker serves a connection until it is closed. Clients that hang up after each request get on well with it,
// but a pooled connection that is used every 500 ms is never closed. A write that waits behind it has the app restarted.
func TestAPooledConnectionStarvesNoOther(t *testing.T) {
	t.Parallel()
	send, until := strayServe(t, "HTTPServer"), time.Now().Add(5*time.Second)
	var users sync.WaitGroup
	for _, user := range []string{"alice", "bob", "carol"} {
		users.Go(func() {
			for ; time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
				if got := send(user, "GET /account", ""); got != "200 the account of "+user {
					t.Errorf("%s got %q", user, got)
				}
			}
		})
	}
	users.Wait()
}
