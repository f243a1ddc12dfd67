package port

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
)

// Plain prepares a server for a port's HTTP/1 connections. The server must serve the listener that is returned, which
// takes over one from [LimitClients] or [Divert]. Beneath the server it answers the simplest requests with the server's
// handler, explains the server's own refusals, and lets screen refuse requests. That may be nil, and must be for TLS.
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
		c := plainOf(conn)
		if c == nil {
			return ctx
		}
		open, hungUp := context.WithCancel(ctx)
		unwrap(conn).OnHangUp(hangUps, hungUp)
		c.open = open
		return context.WithValue(ctx, connKey{}, c)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c, ok := r.Context().Value(connKey{}).(*plainConn); ok {
			c.handled.Store(true)
		}
		port.handler.ServeHTTP(w, r)
	})
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		connState(conn, state)
		if c := plainOf(conn); c != nil && state == http.StateIdle {
			c.handled.Store(false)
			c.begun.Store(false)
			c.deadlines.Store(0)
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
	secure, isSecure := conn.(interface{ ConnectionState() tls.ConnectionState })
	if !isSecure {
		return &plainConn{Conn: conn, port: p}, nil
	}
	state := secure.ConnectionState()
	isHTTP1 := state.NegotiatedProtocol == "" || state.NegotiatedProtocol == "http/1.1"
	if !isHTTP1 || !state.HandshakeComplete {
		return conn, nil
	}
	_ = conn.SetDeadline(time.Time{}) // the handshake's; this fails only if the next read will
	return secureConn{&plainConn{Conn: conn, port: p, tlsState: &state}}, nil
}

// secureConn is a plainConn above TLS.
type secureConn struct{ *plainConn }

// ConnectionState is where the server finds [http.Request.TLS].
func (c secureConn) ConnectionState() tls.ConnectionState { return *c.tlsState }

// plainOf returns nil for a connection that is left to the server.
func plainOf(conn net.Conn) *plainConn {
	if secure, ok := conn.(secureConn); ok {
		return secure.plainConn
	}
	plain, _ := conn.(*plainConn)
	return plain
}

func (p *plainPort) Close() error {
	p.markClosed()
	return errors.Join(p.Listener.Close(), p.hangUps.Close())
}

type plainConn struct {
	net.Conn
	port    *plainPort
	address string
	// tlsState is nil without TLS.
	tlsState *tls.ConnectionState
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
func (c *plainConn) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }
