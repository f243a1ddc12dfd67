package port

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyALoadBalancerMayNameItsClientByThePROXYProtocol(t *testing.T) {
	const (
		version1  = "PROXY TCP4 203.0.113.9 10.0.0.1 4711 80\r\n"
		signature = "\r\n\r\n\x00\r\nQUIT\n"
		version2  = signature + "\x21\x11\x00\x0c\xcb\x00\x71\x09\x0a\x00\x00\x01\x12\x67\x00\x50"
	)
	for _, c := range []struct{ trusted, preamble, want string }{
		{"127.0.0.0/8", version1, "203.0.113.9"},
		{"127.0.0.0/8", version2, "203.0.113.9"},
		{"127.0.0.0/8", "PROXY TCP6 2001:db8::1 2001:db8::2 1 2\r\n", "2001:db8::1"},
		{"127.0.0.0/8", signature + "\x20\x00\x00\x00", "127.0.0.1"},
		{"127.0.0.0/8", "", "127.0.0.1"},
		{"127.0.0.0/8", "PROXY TCP4 nonsense\r\n", ""},
		{"127.0.0.0/8", version2 + version1, ""},
		{"10.0.0.0/8", version1, ""},
	} {
		for _, secure := range []bool{false, true} {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Client", exchange.ParseAddress(r.RemoteAddr).String())
			}))
			limits := ample
			limits.Proxies, server.Config.ErrorLog = []netip.Prefix{netip.MustParsePrefix(c.trusted)}, log.New(io.Discard, "", 0)
			server.Listener = LimitClients(server.Config, server.Listener, limits)
			if secure {
				server.StartTLS()
			} else {
				server.Listener = testkit.Must(new(Servers).Plain(server.Config, server.Listener, nil))
				server.Start()
			}
			t.Cleanup(server.Close)
			dialAndSend(t, server, "") // A silent connection holds up no other.
			conn := net.Conn(dialAndSend(t, server, c.preamble))
			if secure {
				conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
			}
			_, _ = io.WriteString(conn, plainGet)
			got := ""
			if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				got = answer.Header.Get("Client")
			}
			if got != c.want {
				t.Errorf("after %q, with TLS %v, the client is %q", c.preamble, secure, got)
			}
		}
	}
}

func TestACrowdFromOneAddressBehindALoadBalancerShedsOnlyItself(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	c := newLimited(t, false, Limits{Connections: slots, MemoryBytes: 1 << 30, Proxies: proxies})
	// Each KiB excuses a pause of a second.
	upload := func(client string, kib int) net.Conn {
		const text = "PROXY TCP4 %s 10.0.0.1 1 2\r\nPOST /upload HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s"
		conn := c.send(1, false, fmt.Sprintf(text, client, kib<<10, make([]byte, kib<<10)))
		c.expectAnswer(client, conn)
		return conn
	}
	modest := upload("203.0.113.1", 9)
	for range 3 * slots {
		upload("203.0.113.2", 16)
	}
	_, _ = io.WriteString(modest, plainGet)
	c.expectAnswer("a client with one connection", modest)
}
