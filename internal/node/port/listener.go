package port

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/socket"
)

// maxWaitingStreams bounds the HTTP/2 streams of one port that wait for their clients.
const maxWaitingStreams = 1 << 14

// MaxClients leaves half of the node's descriptors for its logs, volumes, peers
// and apps. Without that, a crowd of clients would stop every member on the node.
func MaxClients() (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur/2, 1<<20)), err
}

// LimitClients keeps a server to limit connections, and always has room for a new one: it closes
// the one that a [fair.Crowd] chooses. It does the same for HTTP/2 streams. The server must serve
// the listener that is returned, which takes over a TCP one.
//
// Whatever a connection is doing, it counts as waiting for its client, unless a handler has said
// otherwise with [fair.Place.BeginServing]. So no path through the server needs a deadline to keep the port open.
func LimitClients(server *http.Server, listener net.Listener, limit int) net.Listener {
	l := &limitedListener{TCPListener: listener.(*net.TCPListener), limit: limit}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		for {
			if counted, ok := conn.(*countedConn); ok {
				return fair.WithPlace(ctx, counted.place)
			}
			conn = conn.(interface{ NetConn() net.Conn }).NetConn()
		}
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 1 {
			handler.ServeHTTP(w, r)
		} else {
			l.serveStream(w, r, handler)
		}
	})
	return l
}

type limitedListener struct {
	*net.TCPListener
	limit                int
	open                 atomic.Int64
	connections, streams fair.Crowd
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		tcp, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if l.open.Load() >= int64(l.limit) && !l.connections.Shed() {
			_ = tcp.Close() // Every connection is being served, which the handlers' own bounds should prevent.
			continue
		}
		l.open.Add(1)
		conn := &countedConn{Conn: socket.New(tcp), listener: l}
		conn.place = l.connections.Join(exchange.ClientAt(tcp.RemoteAddr().String()), func() { _ = conn.release() })
		return conn, nil
	}
}

// serveStream keeps a stream's place until the client has taken the end of its answer.
// Every error here means that the stream is over already.
func (l *limitedListener) serveStream(w http.ResponseWriter, r *http.Request, handler http.Handler) {
	l.streams.ShedOver(int64(min(l.limit, maxWaitingStreams)) - 1)
	control := http.NewResponseController(w)
	place := l.streams.JoinWithin(fair.PlaceOf(r.Context()), func() { _ = control.SetWriteDeadline(time.Unix(1, 0)) })
	defer place.Leave()
	handler.ServeHTTP(w, r.WithContext(fair.WithPlace(r.Context(), place)))
	_ = r.Body.Close() // or it would be buffered meanwhile
	_ = control.Flush()
}

// countedConn can be half closed, which netutil's limited connections cannot.
type countedConn struct {
	*socket.Conn
	listener *limitedListener
	place    *fair.Place
	released atomic.Bool
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.place.Moved(n)
	return n, err
}

func (c *countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.place.Moved(n)
	return n, err
}

func (c *countedConn) Close() error {
	c.place.Leave()
	return c.release()
}

func (c *countedConn) release() error {
	if c.released.Swap(true) {
		return nil
	}
	c.listener.open.Add(-1)
	return c.Conn.Close()
}
