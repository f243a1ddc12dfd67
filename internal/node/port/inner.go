package port

import (
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/stream"
)

// innerAddress is where an [Inner]'s requests seem to come from.
var innerAddress = &net.TCPAddr{IP: exchange.InnerAddress.AsSlice()}

// Inner is a listener with no socket, for connections that have reached the node in some other way.
// Each has a handler of its own.
type Inner struct {
	*queue
	limiter *limiter
}

// NewInner takes over a server's handler, and bounds its clients' memory as [LimitClients] does.
// The server must then serve the listener.
func NewInner(server *http.Server, limits Limits) Inner {
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true) // for gRPC
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := connOf(r).conn.(*innerServer)
		conn.ResetAtClose(r.ProtoMajor == 1) // It stays so if the handler gives up, which it does by a panic.
		conn.handler.ServeHTTP(w, r)
		conn.ResetAtClose(false)
	})
	l := Inner{newQueue(), newLimiter(server, limits)}
	connState := server.ConnState
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		connState(conn, state)
		if state == http.StateHijacked { // Its protocol says how it ends.
			tallyOf(conn).conn.ResetAtClose(false)
		}
	}
	return l
}

// Connect returns the client's end of a new connection, which counts against that client.
func (l Inner) Connect(client string, handler http.Handler) stream.Conn {
	shared := &innerConn{handler: handler}
	near, far := &innerEnd{innerConn: shared}, &innerEnd{innerConn: shared}
	near.out, far.in = net.Pipe()
	far.out, near.in = net.Pipe()
	server := &innerServer{innerEnd: far}
	l.limiter.join(server, client, func() { shared.wasShed.Store(true); _ = far.Close() })
	l.offer(server, nil)
	return innerClient{near}
}

// Accept implements [net.Listener].
func (l Inner) Accept() (net.Conn, error) { return l.take() }

// Addr implements [net.Listener].
func (Inner) Addr() net.Addr { return innerAddress }

// Close implements [net.Listener].
func (l Inner) Close() error {
	l.end()
	return nil
}

type innerConn struct {
	handler http.Handler
	// unfinished is set while the end of the connection would cut a response short.
	unfinished atomic.Bool
	// wasShed is set if the connection had to make way for others.
	wasShed atomic.Bool
}

// innerEnd has a pipe for each direction, so that one can end before the other.
type innerEnd struct {
	*innerConn
	in, out net.Conn
}

func (e *innerEnd) Read(p []byte) (int, error)         { return e.in.Read(p) }
func (e *innerEnd) Write(p []byte) (int, error)        { return e.out.Write(p) }
func (e *innerEnd) CloseWrite() error                  { return e.out.Close() }
func (e *innerEnd) Close() error                       { return errors.Join(e.in.Close(), e.out.Close()) }
func (e *innerEnd) LocalAddr() net.Addr                { return innerAddress }
func (e *innerEnd) RemoteAddr() net.Addr               { return innerAddress }
func (e *innerEnd) SetReadDeadline(t time.Time) error  { return e.in.SetReadDeadline(t) }
func (e *innerEnd) SetWriteDeadline(t time.Time) error { return e.out.SetWriteDeadline(t) }

func (e *innerEnd) SetDeadline(t time.Time) error {
	return errors.Join(e.SetReadDeadline(t), e.SetWriteDeadline(t))
}

type innerServer struct {
	*innerEnd
	tally
}

func (s *innerServer) ResetAtClose(reset bool) { s.unfinished.Store(reset) }

func (s *innerServer) Read(p []byte) (int, error) {
	n, err := s.innerEnd.Read(p)
	s.countRead(n)
	s.framing.scan(p[:n])
	return n, err
}

func (s *innerServer) Write(p []byte) (int, error) {
	n, err := s.innerEnd.Write(p)
	s.place.Moved(n)
	return n, err
}

func (s *innerServer) Close() error {
	s.place.Leave()
	return s.innerEnd.Close()
}

type innerClient struct{ *innerEnd }

func (c innerClient) Read(p []byte) (int, error) {
	n, err := c.innerEnd.Read(p)
	if errors.Is(err, io.EOF) && (c.unfinished.Load() || c.wasShed.Load()) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}
