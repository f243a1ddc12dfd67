package port

import (
	"cmp"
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

const (
	// placeBytes is about the memory of a connection or a stream whose request has a short head. Weights are in this unit.
	placeBytes = 32 << 10
	// A parsed field takes fieldBytes beside its text, so a head of tiny ones takes headGrowth times its length.
	fieldBytes, headGrowth = 100, 20
	// maxWaitingStreams bounds the weight of one port's HTTP/2 streams that wait for their clients.
	maxWaitingStreams = 1 << 14
)

// Limits are what the clients of one port may hold.
type Limits struct {
	Connections int
	// MemoryBytes is for the connections that wait for their clients, with the heads of their requests.
	MemoryBytes int64
}

// MaxClients leaves half of the node's descriptors for its logs, volumes, peers
// and apps. Without that, a crowd of clients would stop every member on the node.
func MaxClients() (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur/2, 1<<20)), err
}

// LimitClients keeps a server within limits, and always has room for a new connection: it closes
// those that a [fair.Crowd] chooses. It does the same for HTTP/2 streams. The server must serve
// the listener that is returned, which takes over a TCP one.
//
// Whatever a connection is doing, it counts as waiting for its client, unless a handler has said
// otherwise with [fair.Place.BeginServing]. So no path through the server needs a deadline to keep the port open.
func LimitClients(server *http.Server, listener net.Listener, limits Limits) net.Listener {
	l := &limitedListener{TCPListener: listener.(*net.TCPListener), limits: limits, maxHeadBytes: int64(cmp.Or(server.MaxHeaderBytes, http.DefaultMaxHeaderBytes))}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return fair.WithPlace(ctx, unwrap(conn).place)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		counted := unwrap(conn)
		if counted.active.Store(state == http.StateActive); state == http.StateIdle {
			counted.setHeadBytes(0)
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

func unwrap(conn net.Conn) *countedConn {
	for {
		if counted, ok := conn.(*countedConn); ok {
			return counted
		}
		conn = conn.(interface{ NetConn() net.Conn }).NetConn()
	}
}

type limitedListener struct {
	*net.TCPListener
	limits               Limits
	maxHeadBytes         int64
	open                 atomic.Int64
	connections, streams fair.Crowd
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		tcp, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if l.open.Load() >= int64(l.limits.Connections) && !l.connections.Shed() {
			_ = tcp.Close() // Every connection is being served, which the handlers' own bounds should prevent.
			continue
		}
		l.connections.ShedOver(l.limits.MemoryBytes/placeBytes - 1)
		l.open.Add(1)
		conn := &countedConn{Conn: socket.New(tcp), listener: l}
		conn.place = l.connections.Join(exchange.ClientAt(tcp.RemoteAddr().String()), func() { _ = conn.release() })
		return conn, nil
	}
}

// serveStream keeps a stream's place until the client has taken the end of its answer.
// Every error here means that the stream is over already.
func (l *limitedListener) serveStream(w http.ResponseWriter, r *http.Request, handler http.Handler) {
	weight := 1 + parsedBytes(r)/placeBytes
	l.streams.ShedOver(int64(min(l.limits.Connections, maxWaitingStreams)) - weight)
	control := http.NewResponseController(w)
	place := l.streams.JoinWithin(fair.PlaceOf(r.Context()), func() { _ = control.SetWriteDeadline(time.Unix(1, 0)) })
	defer place.Leave()
	place.Weigh(weight)
	handler.ServeHTTP(w, r.WithContext(fair.WithPlace(r.Context(), place)))
	_ = r.Body.Close() // or it would be buffered meanwhile
	_ = control.Flush()
}

func parsedBytes(r *http.Request) int64 {
	bytes := len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			bytes += fieldBytes + len(name) + len(value)
		}
	}
	return int64(bytes)
}

// countedConn can be half closed, which netutil's limited connections cannot.
type countedConn struct {
	*socket.Conn
	listener *limitedListener
	place    *fair.Place
	// active is set from the end of a request's head to the end of its answer.
	active, released atomic.Bool
	// headBytes is what has been read of the current request's head.
	headBytes atomic.Int64
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.place.Moved(n)
	if !c.active.Load() {
		c.setHeadBytes(min(c.headBytes.Load()+int64(n), c.listener.maxHeadBytes))
	}
	return n, err
}

func (c *countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.place.Moved(n)
	return n, err
}

// WriteNow sends a [Screen]'s refusal, which ends a request that the server has not seen.
func (c *countedConn) WriteNow(text []byte) bool {
	c.place.Moved(len(text))
	c.setHeadBytes(0)
	return c.Conn.WriteNow(text)
}

func (c *countedConn) setHeadBytes(bytes int64) {
	weight := func(headBytes int64) int64 { return 1 + headBytes*headGrowth/placeBytes }
	if weight(c.headBytes.Swap(bytes)) != weight(bytes) {
		c.place.Weigh(weight(bytes))
		c.listener.connections.ShedOver(c.listener.limits.MemoryBytes / placeBytes)
	}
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
