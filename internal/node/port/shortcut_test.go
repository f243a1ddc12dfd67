package port

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/testkit"
)

const plainGet = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"

var roomy = Limits{Connections: 10, MemoryBytes: 1 << 30}

// onShortcut is a client whose request has reached its handler by the shortcut.
type onShortcut struct {
	*net.TCPConn
	responses *bufio.Reader
	servers   Servers
}

func takeShortcut(t *testing.T, idleTimeout time.Duration, handler http.HandlerFunc) *onShortcut {
	c, took := &onShortcut{}, make(chan bool)
	server := &http.Server{IdleTimeout: idleTimeout}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, isShort := w.(*response); r.URL.Path == "/second" {
			took <- isShort
			handler(w, r)
		}
	})
	c.servers.Add(server)
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	listener = c.servers.Plain(server, LimitClients(server, listener, roomy), nil)
	go func() { _ = server.Serve(listener) }()
	c.TCPConn = testkit.Must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	t.Cleanup(func() { _, _ = c.Close(), server.Close() })
	_ = c.SetDeadline(time.Now().Add(time.Minute))
	c.responses = bufio.NewReader(c)
	_, _ = io.WriteString(c, plainGet)
	c.next()
	if _, _ = io.WriteString(c, "GET /second HTTP/1.1\r\nHost: a\r\n\r\n"); !<-took {
		t.Fatal("a connection's second request did not take the shortcut")
	}
	return c
}

func (c *onShortcut) next() *http.Response { return testkit.Must(http.ReadResponse(c.responses, nil)) }

func TestRequestOnTheShortcutEndsWithItsConnection(t *testing.T) {
	for name, end := range map[string]func(*onShortcut, *fair.Place){
		"closed":      func(c *onShortcut, _ *fair.Place) { _ = c.Close() },
		"half closed": func(c *onShortcut, _ *fair.Place) { _ = c.CloseWrite() },
		"reset":       func(c *onShortcut, _ *fair.Place) { _, _ = c.SetLinger(0), c.Close() },
		"shed":        func(_ *onShortcut, place *fair.Place) { place.End() },
	} {
		t.Run(name, func(t *testing.T) {
			places, ended := make(chan *fair.Place), make(chan struct{})
			c := takeShortcut(t, 0, func(_ http.ResponseWriter, r *http.Request) {
				places <- fair.PlaceOf(r.Context())
				<-r.Context().Done()
				close(ended)
			})
			end(c, <-places)
			<-ended
		})
	}
}

func TestStoppingLetsARequestOnTheShortcutHaveItsLastWord(t *testing.T) {
	c := takeShortcut(t, 0, func(w http.ResponseWriter, r *http.Request) {
		if <-r.Context().Done(); errors.Is(context.Cause(r.Context()), http.ErrServerClosed) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	ctx, cancel := context.WithCancel(t.Context())
	if cancel(); c.servers.Stop(ctx) == nil {
		t.Error("Stop did not report the request that it gave up")
	}
	if response := c.next(); response.StatusCode != http.StatusServiceUnavailable || !response.Close {
		t.Errorf("got %s, closing %v", response.Status, response.Close)
	}
}

func TestWriteOnTheShortcutKeepsItsDeadline(t *testing.T) {
	failed := make(chan error)
	takeShortcut(t, 0, func(w http.ResponseWriter, _ *http.Request) {
		err := http.NewResponseController(w).SetWriteDeadline(time.Now())
		for err == nil {
			_, err = w.Write(make([]byte, 1<<16))
		}
		failed <- err
	})
	if err := <-failed; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a write to a client that takes nothing ended with %v", err)
	}
}

func TestConnectionThatIsIdleAfterTheShortcutIsClosed(t *testing.T) {
	t.Parallel()
	c := takeShortcut(t, 2*time.Second, func(http.ResponseWriter, *http.Request) {})
	c.next()
	if _, err := c.responses.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("the connection ended with %v", err)
	}
}
