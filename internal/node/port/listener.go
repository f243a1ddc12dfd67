package port

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/socket"
)

const (
	// headGrowth is how many times its length a head of tiny fields takes when it is parsed.
	headGrowth = 20
	// maxTrailers is how many trailers a request may announce. The server keeps a map of their names.
	maxTrailers = 32
	// Trailers arrive after a request has been weighed, so it is charged for the most that the server takes:
	// a read buffer of them after a chunked body, and as much as a head over HTTP/2 if any were announced.
	chunkedTrailerBytes, streamTrailerMemoryBytes = 4 << 10, 256 << 10
	// maxUnsentBytes keeps a download's progress visible. With the kernel's usual megabytes of
	// buffer, a client that reads steadily would let no write through for many seconds, and seem stalled.
	maxUnsentBytes = 64 << 10
)

// Limits are what the clients of one port may hold.
type Limits struct {
	Connections int
	// MemoryBytes is for the connections that wait for their clients, with the heads of their requests.
	MemoryBytes int64
	// Proxies are the networks of load balancers. Each of their connections counts as a client of its own,
	// unless it names its client by the PROXY protocol.
	Proxies []netip.Prefix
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
	settings := *cmp.Or(server.HTTP2, &http.HTTP2Config{})
	settings.MaxReadFrameSize, settings.MaxConcurrentStreams, server.HTTP2 = maxFrameBytes, maxConnStreams, &settings
	connContext := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, conn)
		}
		counted := unwrap(conn)
		return fair.WithPlace(context.WithValue(ctx, countedKey{}, counted), counted.place)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		counted := unwrap(conn)
		if counted.active.Store(state == http.StateActive || state == http.StateHijacked); state == http.StateIdle {
			counted.setHeadBytes(0)
		}
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(r.Trailer) > maxTrailers {
			// An answer, or the reset of one stream, would keep the names for as long as the client left it unread.
			connOf(r).expel()
			panic(http.ErrAbortHandler)
		}
		if r.ProtoMajor > 1 {
			l.serveStream(w, r, handler)
			return
		}
		if r.TransferEncoding != nil {
			conn := connOf(r)
			conn.setHeadBytes(conn.headBytes.Load() + chunkedTrailerBytes)
		}
		if !r.ProtoAtLeast(1, 1) {
			serveUnframed(w, r, handler)
			return
		}
		handler.ServeHTTP(w, r)
	})
	return l
}

// serveUnframed serves HTTP/1.0, in which an answer may end with its connection. So only a reset
// can tell the client that the handler has given up on an answer, or that the node has died.
func serveUnframed(w http.ResponseWriter, r *http.Request, handler http.Handler) {
	conn, whole := connOf(r), false
	conn.ResetAtClose(true)
	defer func() {
		if conn.ResetAtClose(!whole); !whole {
			_ = conn.Close() // before TLS can announce a clean end
		}
	}()
	handler.ServeHTTP(w, r)
	whole = true
}

type countedKey struct{}

func connOf(r *http.Request) *countedConn { return r.Context().Value(countedKey{}).(*countedConn) }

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

func (l *limitedListener) Accept() (net.Conn, error) { return l.acceptFrom(l.TCPListener, false) }

func (l *limitedListener) acceptFrom(listener *net.TCPListener, isRaw bool) (net.Conn, error) {
	for {
		tcp, err := listener.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if l.open.Load() >= int64(l.limits.Connections) && !l.connections.Shed() {
			_ = tcp.Close() // Every connection is being served, which the handlers' own bounds should prevent.
			continue
		}
		l.connections.ShedOver(l.limits.MemoryBytes/fair.PlaceBytes - 1)
		l.open.Add(1)
		client, isProxy := l.clientAt(tcp.RemoteAddr().String())
		conn := &countedConn{Conn: socket.New(tcp), listener: l}
		if conn.origin = conn.Conn; isProxy {
			conn.isShared.Store(true)
			conn.origin = &proxied{conn: conn.Conn, named: conn.belongTo, isRaw: isRaw}
		}
		conn.LimitUnsent(maxUnsentBytes)
		conn.place = l.connections.Join(client, func() { _ = conn.release() })
		conn.Charge(client, func() { _ = conn.Close() })
		return conn, nil
	}
}

func (l *limitedListener) clientAt(address string) (client string, isProxy bool) {
	ip := exchange.ParseAddress(address)
	if slices.ContainsFunc(l.limits.Proxies, func(network netip.Prefix) bool { return network.Contains(ip) }) {
		return address, true
	}
	return exchange.ClientAt(address), false
}

// countedConn can be half closed, which netutil's limited connections cannot.
type countedConn struct {
	*socket.Conn
	listener *limitedListener
	place    *fair.Place
	// isShared is set if a load balancer may send it the requests of many clients.
	isShared atomic.Bool
	// origin is the connection without a load balancer's header.
	origin interface {
		io.Reader
		RemoteAddr() net.Addr
	}
	// active is set from the end of a request's head to the end of its answer.
	active, released atomic.Bool
	// headBytes is what has been read of the current request's head.
	headBytes atomic.Int64
	// handlers counts those of its HTTP/2 streams, and abandoned those that have outlasted their stream.
	handlers, abandoned atomic.Int32
}

// belongTo makes a load balancer's connection count against the client that it has named.
func (c *countedConn) belongTo(address net.Addr) {
	client, isProxy := c.listener.clientAt(address.String())
	c.isShared.Store(isProxy)
	c.place.Reassign(client)
	if c.Charge(client, func() { _ = c.Close() }); c.released.Load() {
		_ = c.Conn.Close() // It was shed meanwhile, and the new charge must end too.
	}
}

func (c *countedConn) RemoteAddr() net.Addr { return c.origin.RemoteAddr() }

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.origin.Read(p)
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
	weight := func(headBytes int64) int64 { return 1 + headBytes*headGrowth/fair.PlaceBytes }
	if weight(c.headBytes.Swap(bytes)) != weight(bytes) {
		c.place.Weigh(weight(bytes))
		c.listener.connections.ShedOver(c.listener.limits.MemoryBytes / fair.PlaceBytes)
	}
}

// expel closes a connection because of one of its requests, unless it is a load balancer's and so carries others' too.
func (c *countedConn) expel() {
	if !c.isShared.Load() {
		_ = c.Close()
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
