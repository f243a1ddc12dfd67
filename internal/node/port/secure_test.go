package port

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/testkit"
)

// securePort is a port for HTTPS, put together in the order that a node uses.
type securePort struct {
	Servers
	address   string
	transport *http.Transport
}

func startSecure(t *testing.T, server *http.Server) *securePort {
	model := httptest.NewTLSServer(nil)
	model.Close()
	p := &securePort{transport: model.Client().Transport.(*http.Transport)}
	server.Handler = p.Count(server.Handler)
	server.TLSConfig = &tls.Config{Certificates: model.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}}
	limited := LimitClients(server, testkit.Must(net.Listen("tcp", "127.0.0.1:0")), ample)
	diverter := Divert(limited, server.TLSConfig.Clone(), Diversion{
		Wants: func(string) bool { return false }, HandshakeTimeout: time.Minute,
		MayWant: func(host string) bool { return host == "unplaced" },
	})
	p.Add(server)
	listener := testkit.Must(p.Plain(server, diverter, nil))
	p.address = listener.Addr().String()
	testkit.Run(t, func(ctx context.Context) {
		context.AfterFunc(ctx, func() { _ = server.Close() })
		_ = server.Serve(listener) // It ends only by being closed.
	})
	return p
}

// send returns a new connection for HTTP/1.1.
func (p *securePort) send(t *testing.T, text string) (*tls.Conn, *bufio.Reader) {
	conn := testkit.Must(tls.Dial("tcp", p.address, p.transport.TLSClientConfig))
	t.Cleanup(func() { _ = conn.NetConn().Close() })
	check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	testkit.Must(io.WriteString(conn, text))
	return conn, bufio.NewReader(conn)
}

func TestUnderTLSRequestsKeepTheirOrderAndMayEndInAnUpgrade(t *testing.T) {
	p := startSecure(t, &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header["Upgrade"] == nil {
			_, _ = fmt.Fprintf(w, "%s %s", r.URL, testkit.Must(io.ReadAll(r.Body)))
			return
		}
		conn, buffered, err := http.NewResponseController(w).Hijack()
		check(t, err)
		defer func() { _ = conn.Close() }()
		_, _ = io.WriteString(conn, "upgraded\n")
		_, _ = conn.Write(testkit.Must(io.ReadAll(buffered)))
	})})
	get := func(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: a\r\n\r\n" }
	conn, answers := p.send(t, "")
	hidden := get("/hidden") // Each write is a record, and so a read of its own.
	for _, text := range []string{
		get("/1"), get("/2") + get("/3"), get("/4")[:9], get("/4")[9:],
		fmt.Sprintf("POST /5 HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", len(hidden)), hidden,
		get("/6") + "GET /7 HTTP/1.1\r\nA: ", "b\r\nHost: a\r\n\r\n", get("/8"),
		"GET / HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n",
	} {
		testkit.Must(io.WriteString(conn, text))
	}
	for _, want := range []string{"/1 ", "/2 ", "/3 ", "/4 ", "/5 " + hidden, "/6 ", "/7 ", "/8 "} {
		if _, got := read(t, answers); got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
	testkit.Must(answers.ReadString('\n'))
	testkit.Must(io.WriteString(conn, hidden))
	check(t, conn.CloseWrite())
	if echo := testkit.Must(io.ReadAll(answers)); string(echo) != hidden {
		t.Errorf("after the upgrade came %q", echo)
	}
}

func TestUnderTLSAClientThatStallsIsGivenUp(t *testing.T) {
	const short = 50 * time.Millisecond
	for _, server := range []*http.Server{{IdleTimeout: short}, {ReadHeaderTimeout: short}} {
		server.Handler = http.NotFoundHandler()
		conn, answers := startSecure(t, server).send(t, "")
		_, _ = io.WriteString(conn, plainGet) // It may have been given up already.
		if server.IdleTimeout == 0 {
			_, _ = io.WriteString(conn, "GET / HT")
		}
		if _, err := io.ReadAll(answers); os.IsTimeout(err) {
			t.Errorf("with %v for being idle, the connection stayed open", server.IdleTimeout)
		}
	}
	failed := make(chan error)
	startSecure(t, &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		err := w.(*response).SetWriteDeadline(time.Now().Add(short))
		for err == nil {
			_, err = w.Write(make([]byte, 1<<16))
		}
		failed <- err
	})}).send(t, plainGet)
	if err := <-failed; !os.IsTimeout(err) {
		t.Errorf("a write to a client that takes nothing ended with %v", err)
	}
}

func TestUnderTLSARequestEndsWithItsClientOrItsNode(t *testing.T) {
	began, ended := make(chan struct{}), make(chan struct{}, 2)
	p := startSecure(t, &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		began <- struct{}{}
		<-r.Context().Done()
		_, _ = fmt.Fprint(w, context.Cause(r.Context()))
		ended <- struct{}{}
	})})
	conn, _ := p.send(t, plainGet)
	<-began
	check(t, conn.Close())
	<-ended

	_, answers := p.send(t, plainGet)
	<-began
	over, end := context.WithCancel(t.Context())
	end()
	if err := p.Stop(over); err == nil {
		t.Error("a stop that gave up on a request reported nothing")
	}
	if _, body := read(t, answers); body != http.ErrServerClosed.Error() {
		t.Errorf("its last word was %q", body)
	}
}

func TestALeanConnectionCarriesManyStreamsOfAnySize(t *testing.T) {
	p := startSecure(t, &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !connOf(r).isLean.Load() || r.TLS == nil || fair.PlaceOf(r.Context()) == nil {
			t.Errorf("a request over %s is lean: %v, and has TLS: %v", r.Proto, connOf(r).isLean.Load(), r.TLS != nil)
		}
		_, _ = w.Write(testkit.Must(io.ReadAll(r.Body)))
	})})
	transport := p.transport.Clone()
	transport.ForceAttemptHTTP2, transport.TLSNextProto, transport.MaxConnsPerHost = true, nil, 1
	defer transport.CloseIdleConnections()
	var clients sync.WaitGroup
	for client := range 8 {
		clients.Go(func() {
			for _, size := range []int{0, 1, 100, leanBytes - 1, leanBytes, 3000, 3000, leanBytes + 1, 100_000, 1} {
				sent := strings.Repeat(fmt.Sprint(client), size)
				request := testkit.Must(http.NewRequest(http.MethodPost, "https://"+p.address, strings.NewReader(sent)))
				answer := testkit.Must(transport.RoundTrip(request))
				if got := testkit.Must(io.ReadAll(answer.Body)); !bytes.Equal(got, []byte(sent)) {
					t.Errorf("%d bytes came back as %d others", size, len(got))
				}
				check(t, answer.Body.Close())
			}
		})
	}
	clients.Wait()
	check(t, p.Stop(t.Context()))
}
