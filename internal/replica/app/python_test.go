package app

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"os/exec"
	"strings"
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

func TestPythonRunsNoHiddenRequestAndFailsAtMostOneOther(t *testing.T) {
	for name, attack := range map[string]struct {
		method, uri, body string
		mayFail           int
	}{
		"a GET":                 {http.MethodGet, "/", "POST /hidden HTTP/1.1\r\nContent-Length: 40\r\n\r\n", 0},
		"a POST":                {http.MethodPost, "/", "POST /hidden HTTP/1.1\r\nX: ", 0},
		"HTTP/0.9":              {http.MethodPost, "/", "\xa0GET /hidden\n\n", 0},
		"behind what is read":   {http.MethodPost, "/4", "readGET /hidden\nX: ", 0},
		"half a line":           {http.MethodPost, "/", "a=1", 1},
		"a line that is wrong":  {http.MethodPost, "/", "a=1\n", 1},
		"a line that is empty":  {http.MethodPost, "/", "\r\n", 1},
		"a body that is all in": {http.MethodPost, "/4", "a=1\n", 0},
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
			if failures > attack.mayFail || c.misreadsBodies.Load() && attack.mayFail == 0 {
				t.Errorf("%d of 5 other requests failed, on %d connections", failures, *dials)
			}
		})
	}
}
