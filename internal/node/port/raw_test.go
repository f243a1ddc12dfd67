package port

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyALoadBalancerMayNameTheClientOfARawPort(t *testing.T) {
	const header = "PROXY TCP4 203.0.113.9 10.0.0.1 4711 80\r\n"
	for _, c := range []struct{ trusted, first, client, bytes string }{
		{"127.0.0.0/8", header + "PING", "203.0.113.9", "PING later"},
		{"127.0.0.0/8", "", "127.0.0.1", " later"}, // The client waits for the server to speak.
		{"127.0.0.0/8", "PING", "127.0.0.1", "PING later"},
		{"10.0.0.0/8", header, "127.0.0.1", header + " later"},
	} {
		tcp := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		limits := ample
		limits.Proxies = []netip.Prefix{netip.MustParsePrefix(c.trusted)}
		listener := Beside(LimitClients(new(http.Server), tcp, limits), tcp)
		near := testkit.Must(net.Dial("tcp", tcp.Addr().String()))
		testkit.Must(io.WriteString(near, c.first))
		far := testkit.Must(listener.Accept())
		client := BeginRaw(far)
		testkit.Must(io.WriteString(near, " later"))
		testkit.Check(t, near.Close())
		if got, err := io.ReadAll(far); client != c.client || string(got) != c.bytes {
			t.Errorf("after %q, the client is %s and has sent %q, %v", c.first, client, got, err)
		}
		testkit.Check(t, far.Close(), listener.Close())
	}
}

func TestAnInnerResponseThatIsCutShortDoesNotLookWhole(t *testing.T) {
	server := new(http.Server)
	inner := NewInner(server, ample)
	go func() { _ = server.Serve(inner) }()
	defer func() { _ = server.Close() }()
	for _, whole := range []bool{true, false} {
		conn := inner.Connect("acme", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, "begun")
			if _ = http.NewResponseController(w).Flush(); !whole {
				panic(http.ErrAbortHandler)
			}
		}))
		testkit.Must(io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n"))
		response := testkit.Must(http.ReadResponse(bufio.NewReader(conn), nil))
		if got, err := io.ReadAll(response.Body); string(got) != "begun" || (err == nil) != whole {
			t.Errorf("whole: %v; the client read %q and %v", whole, got, err)
		}
		_, _ = response.Body.Close(), conn.Close()
	}
}

func TestAnInnerClientCannotTakeTheMemoryOrAnothersPlace(t *testing.T) {
	const preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	for name, unfinished := range map[string]string{
		"heads":  "GET / HTTP/1.1\r\n" + strings.Repeat("a: b\r\n", 10_000),
		"frames": preface + "\x10\x00\x00\x20\x00\x00\x00\x00\x00" + strings.Repeat("a", 100_000),
	} {
		testkit.Bubble(t, func(t *testing.T) {
			server := new(http.Server)
			inner := NewInner(server, Limits{Connections: 1000, MemoryBytes: 200 * fair.PlaceBytes})
			go func() { _ = server.Serve(inner) }()
			defer func() { _ = server.Close() }()
			modest, open := inner.Connect("modest", http.NotFoundHandler()), 0
			var greedy []stream.Conn
			for range 50 {
				conn := inner.Connect("greedy", http.NotFoundHandler())
				go func() { _, _ = io.Copy(io.Discard, conn) }()
				_, _ = io.WriteString(conn, unfinished)
				greedy = append(greedy, conn)
			}
			synctest.Wait()
			for _, conn := range greedy {
				if _, err := io.WriteString(conn, "a"); err == nil {
					open++
				}
			}
			if open > 5 {
				t.Errorf("%d connections hold long %s", open, name)
			}
			testkit.Must(io.WriteString(modest, "GET / HTTP/1.0\r\n\r\n"))
			if got, err := io.ReadAll(modest); !strings.Contains(string(got), "404") || err != nil {
				t.Errorf("beside long %s, another client read %q and %v", name, got, err)
			}
		})
	}
}

func TestAPROXYHeaderThatComesLateDoesNotReachTheApp(t *testing.T) {
	const version2 = "\r\n\r\n\x00\r\nQUIT\n\x21\x11\x00\x0c\xcb\x00\x71\x09\x0a\x00\x00\x01\x12\x67\x00\x50"
	const version1 = "PROXY TCP4 203.0.113.9 10.0.0.1 4711 80\r\n"
	for name, c := range map[string]struct{ header, data string }{
		"version 1":           {version1, "PING\r\n"},
		"version 2":           {version2, "PING\r\n"},
		"the client's header": {version1, version1},
		"none":                {"", "PING\r\n"},
		"an empty line":       {"", "\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tcp := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			limits := ample
			limits.Proxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
			listener := Beside(LimitClients(new(http.Server), tcp, limits), tcp)
			near := testkit.Must(net.Dial("tcp", tcp.Addr().String()))
			far := testkit.Must(listener.Accept())
			BeginRaw(far) // which gives up waiting for a header
			testkit.Must(io.WriteString(near, c.header+c.data))
			got := make([]byte, len(c.data))
			if _, err := io.ReadFull(far, got); string(got) != c.data {
				t.Errorf("the app got %q, %v", got, err)
			}
			testkit.Check(t, near.Close(), far.Close(), listener.Close())
		})
	}
}
