package port

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/mholt/acmez/v3"

	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
)

// newPassing returns a port that passes the host "far" to next, if there is one. It answers with its name.
func newPassing(t *testing.T, name string, limits Limits, next *Diverter) *Diverter {
	server := &http.Server{TLSConfig: newCrowded(t, true).TLS.Clone()}
	server.TLSConfig.NextProtos = []string{"http/1.1", acmez.ACMETLS1Protocol}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, name+" "+r.RemoteAddr)
		if r.URL.Path == "/broken" {
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}
	})
	limits.Proxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	limited := LimitClients(server, testkit.Must(net.Listen("tcp", "127.0.0.1:0")), limits)
	listener := Divert(limited, server.TLSConfig.Clone(), Diversion{
		HandshakeTimeout: time.Minute, Wants: func(host string) bool { return host == "raw" },
		Serve: func(conn *tls.Conn, _ string) {
			client, end := BeginRaw(conn), stream.Socket(conn)
			sent, err := io.ReadAll(end)
			_, _ = fmt.Fprintln(end, name, client, string(sent), err)
			_, _ = end.CloseWrite(), end.Close()
		},
		PassesOn: func(host string) bool { return next != nil && (host == "far" || host == "raw") },
		PassOn: func(conn stream.Conn, _ string, client netip.AddrPort) {
			_ = stream.Join(t.Context(), conn, testkit.Must(next.Admit(client)))
		},
	})
	testkit.Run(t, func(ctx context.Context) {
		context.AfterFunc(ctx, func() { _ = server.Close() })
		_ = server.Serve(listener) // It ends only by being closed.
	})
	return listener
}

func dialAs(t *testing.T, at *Diverter, host string, protocols ...string) *tls.Conn {
	raw := testkit.Must(net.Dial("tcp", at.Addr().String()))
	t.Cleanup(func() { _ = raw.Close() })
	testkit.Must(io.WriteString(raw, "PROXY TCP4 203.0.113.9 10.0.0.1 4711 443\r\n"))
	conn := tls.Client(raw, &tls.Config{ServerName: host, NextProtos: protocols, InsecureSkipVerify: true})
	check(t, conn.HandshakeContext(t.Context()))
	return conn
}

func TestAConnectionThatIsPassedOnKeepsItsClientAndHowItEnds(t *testing.T) {
	abroad := newPassing(t, "abroad", ample, newPassing(t, "home", ample, nil))
	for _, c := range []struct{ host, path, server string }{
		{"far", "/", "home"}, {"far", "/broken", "home"}, {"near", "/", "abroad"}, {"", "/", "abroad"},
	} {
		conn := dialAs(t, abroad, c.host)
		testkit.Must(io.WriteString(conn, "GET "+c.path+" HTTP/1.0\r\n\r\n"))
		response := testkit.Must(http.ReadResponse(bufio.NewReader(conn), nil))
		got, err := io.ReadAll(response.Body)
		if string(got) != c.server+" 203.0.113.9:4711" || (err == nil) != (c.path == "/") {
			t.Errorf("%+v: the client read %q and %v", c, got, err)
		}
		_ = response.Body.Close()
	}
}

func TestAConnectionToAnExposedPortIsPassedOnAndCanBeHalfClosed(t *testing.T) {
	conn := dialAs(t, newPassing(t, "abroad", ample, newPassing(t, "home", ample, nil)), "raw")
	testkit.Must(io.WriteString(conn, "PING"))
	check(t, conn.CloseWrite())
	got, err := io.ReadAll(conn)
	if string(got) != "home 203.0.113.9 PING <nil>\n" || err != nil {
		t.Errorf("the client read %q and %v", got, err)
	}
}

func TestAnACMEChallengeIsNotPassedOn(t *testing.T) {
	home := newPassing(t, "home", ample, nil)
	dialAs(t, newPassing(t, "abroad", ample, home), "far", acmez.ACMETLS1Protocol)
	home.loopback.mu.Lock()
	defer home.loopback.mu.Unlock()
	if home.loopback.listener != nil {
		t.Error("it was passed on")
	}
}

func TestConnectionsThatArePassedOnCountAgainstTheReceiversBounds(t *testing.T) {
	for _, limits := range []Limits{
		{Connections: 4 * passedDescriptors, MemoryBytes: 1 << 30},
		{Connections: 1000, MemoryBytes: 5 * stream.WindowBytes},
	} {
		home := newPassing(t, "home", limits, nil)
		abroad := newPassing(t, "abroad", ample, home)
		for range 12 {
			dialAs(t, abroad, "far")
		}
		open := home.Listener.(*limitedListener).open.Load() / passedDescriptors
		if open == 0 || open > 4 {
			t.Errorf("with %+v, %d connections are open", limits, open)
		}
	}
}
