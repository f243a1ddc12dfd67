package app

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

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
