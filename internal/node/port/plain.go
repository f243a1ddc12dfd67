package port

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
)

// Plain prepares a server for a port without TLS. The server must serve the listener that is returned, which
// takes over one from [LimitClients]. Beneath the server it answers the simplest requests with the server's
// handler, explains the server's own refusals, and lets screen refuse requests, unless that is nil.
func (s *Servers) Plain(server *http.Server, listener net.Listener, screen Screen) (net.Listener, error) {
	hangUps, err := socket.WatchHangUps()
	if err != nil {
		return nil, err
	}
	port := &plainPort{Listener: listener, servers: s, server: server, handler: server.Handler}
	port.screen, port.hangUps = screen, hangUps
	port.open, port.markClosed = context.WithCancel(context.Background())
	type connKey struct{}
	connContext, connState := server.ConnContext, server.ConnState
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		ctx = connContext(ctx, conn)
		open, hungUp := context.WithCancel(ctx)
		unwrap(conn).OnHangUp(hangUps, hungUp)
		conn.(*plainConn).open = open
		return context.WithValue(ctx, connKey{}, conn)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Context().Value(connKey{}).(*plainConn).handled.Store(true)
		port.handler.ServeHTTP(w, r)
	})
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		connState(conn, state)
		if state == http.StateIdle {
			conn.(*plainConn).handled.Store(false)
			conn.(*plainConn).begun.Store(false)
			conn.(*plainConn).deadlines.Store(0)
		}
	}
	return port, nil
}

type plainPort struct {
	net.Listener
	servers  *Servers
	server   *http.Server
	handler  http.Handler
	screen   Screen
	refusals refusals
	hangUps  *socket.HangUps
	// open ends when the listener is closed.
	open       context.Context
	markClosed func()
}

func (p *plainPort) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &plainConn{Conn: conn, port: p}, nil
}

func (p *plainPort) Close() error {
	p.markClosed()
	return errors.Join(p.Listener.Close(), p.hangUps.Close())
}

type plainConn struct {
	net.Conn
	port    *plainPort
	address string
	// open ends when the client hangs up.
	open context.Context
	// begun is set once the server has read for its current request, and handled once a handler has it.
	begun, handled atomic.Bool
	// used is set once the present read has refused or served a request.
	used atomic.Bool
	// deadlines counts those that the server has set for reading since its last request. The first is for
	// its wait for the next request, and the second for the rest of a head of which it has the start.
	deadlines atomic.Int32
	// idleSince is when the present read last moved its deadline.
	idleSince time.Time
	// bufferSize is how much the server's first read asked for.
	bufferSize int
	// refusal is the text of the screen's latest, which is kept for its room.
	refusal []byte
}

func (c *plainConn) SetReadDeadline(deadline time.Time) error {
	c.deadlines.Add(1)
	return c.Conn.SetReadDeadline(deadline)
}

// NetConn returns the connection beneath, as that of a TLS connection does.
func (c *plainConn) NetConn() net.Conn { return c.Conn }

// CloseWrite lets net/http half-close, so that a client that is still sending
// gets to read why it was refused.
func (c *plainConn) CloseWrite() error { return unwrap(c).CloseWrite() }
