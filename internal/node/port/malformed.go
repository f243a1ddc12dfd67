package port

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// Plain prepares a server that has no TLS, and whose listener is from [LimitClients].
//
// It turns the plain-text errors with which net/http refuses a
// malformed request, before any handler sees it, into Driftwell's problem JSON.
// server must serve the listener that is returned. If screen is not nil, it may refuse well-formed requests too.
//
// net/http has no hook for this. Its own errors are told from an app's answers
// by being written while no handler has the connection's current request.
//
// Plain requests reach server's handler by a [shortcut]. The context of such a request lasts as long as its connection,
// and its response cannot be hijacked, be informational, have trailers or choose its own Transfer-Encoding.
func (s *Servers) Plain(server *http.Server, listener net.Listener, screen Screen) net.Listener {
	type connKey struct{}
	handler, connContext, connState := server.Handler, server.ConnContext, server.ConnState
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, conn)
		}
		conn.(*explainingConn).shortcut = &shortcut{all: &s.shortcuts, conn: unwrap(conn), handler: handler, ctx: ctx}
		return context.WithValue(ctx, connKey{}, conn)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Context().Value(connKey{}).(*explainingConn).handled.Store(true)
		handler.ServeHTTP(w, r)
	})
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if connState != nil {
			connState(conn, state)
		}
		if state == http.StateIdle {
			conn.(*explainingConn).becomeIdle()
		}
	}
	return explainingListener{listener, screen, new(refusals), server.IdleTimeout}
}

type explainingListener struct {
	net.Listener
	screen      Screen
	refusals    *refusals
	idleTimeout time.Duration
}

func (l explainingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &explainingConn{Conn: conn, screen: l.screen, refusals: l.refusals, idleTimeout: l.idleTimeout}, nil
}

type explainingConn struct {
	net.Conn
	screen      Screen
	refusals    *refusals
	idleTimeout time.Duration
	// begun is set once the server has read for its current request, and handled once a handler has it.
	begun, handled atomic.Bool
	// bufferSize is how much the server's first read asked for.
	bufferSize int
	// deadlines counts those that the server has set for reading since its last request. The first is for
	// its wait for the next request, and the second for the rest of a head of which it has the start.
	deadlines atomic.Int32
	// idleSince is when the wait for a request was last begun anew, unless the server did that.
	idleSince time.Time
	// shortcut is used only once wasIdle is set, since a server that stops waits for a first request.
	shortcut *shortcut
	wasIdle  bool
}

func (c *explainingConn) becomeIdle() {
	c.handled.Store(false)
	c.begun.Store(false)
	c.deadlines.Store(0)
	c.wasIdle, c.idleSince = true, time.Time{}
}

func (c *explainingConn) SetReadDeadline(deadline time.Time) error {
	c.deadlines.Add(1)
	return c.Conn.SetReadDeadline(deadline)
}

func (c *explainingConn) Close() error { return c.shortcut.closeWhenIdle() }

func (c *explainingConn) Write(p []byte) (int, error) {
	if c.handled.Load() {
		return c.Conn.Write(p)
	}
	refusal, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(p)), nil)
	if err != nil || refusal.StatusCode < http.StatusBadRequest {
		return c.Conn.Write(p)
	}
	return len(p), writeProblem(c.Conn, refusal)
}

// NetConn returns the connection beneath, as that of a TLS connection does.
func (c *explainingConn) NetConn() net.Conn { return c.Conn }

// CloseWrite lets net/http half-close, so that a client that is still sending
// gets to read why it was refused.
func (c *explainingConn) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func writeProblem(w io.Writer, refusal *http.Response) error {
	status, code := refusal.StatusCode, "bad-request"
	if status >= http.StatusInternalServerError {
		status, code = http.StatusNotImplemented, "unsupported-protocol"
	}
	body, err := json.Marshal(map[string]any{
		"type": "urn:driftwell:error:" + code, "title": http.StatusText(status), "status": status, "code": code,
		"detail": "The request is not HTTP that Driftwell can read (" + refusal.Status + "). Nothing ran.",
	})
	if err != nil {
		return err
	}
	problem := http.Response{
		StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Close: true,
		Header:        http.Header{"Content-Type": {"application/problem+json"}, "Driftwell-Error": {code}},
		ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}
	buffered := bufio.NewWriter(w)
	if err := problem.Write(buffered); err != nil {
		return err
	}
	return buffered.Flush()
}
