package port

import (
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/socket"
)

// maxUnsentBytes keeps a download's progress visible. With the kernel's usual megabytes of
// buffer, a client that reads steadily would let no write through for many seconds, and seem stalled.
const maxUnsentBytes = 64 << 10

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
	serveLeanly(server)
	return &limitedListener{TCPListener: listener.(*net.TCPListener), limiter: newLimiter(server, limits)}
}

func unwrap(conn net.Conn) *countedConn { return tallyOf(conn).conn.(*countedConn) }

type limitedListener struct {
	*net.TCPListener
	*limiter
	open atomic.Int64
}

func (l *limitedListener) Accept() (net.Conn, error) { return l.acceptFrom(l.TCPListener, false) }

func (l *limitedListener) acceptFrom(listener *net.TCPListener, isRaw bool) (net.Conn, error) {
	for {
		tcp, err := listener.AcceptTCP()
		if err != nil {
			return nil, err
		}
		conn := l.admit(tcp, tcp.RemoteAddr(), 1)
		if conn == nil {
			continue
		}
		_, isProxy := l.clientAt(tcp.RemoteAddr().String())
		if isProxy {
			conn.origin = &proxied{conn: conn.Conn, named: conn.belongTo, isRaw: isRaw}
		}
		return conn, nil
	}
}

// admit counts a new connection against whoever is at an address. If there is no room it closes it, and returns nil.
func (l *limitedListener) admit(tcp *net.TCPConn, from net.Addr, descriptors int64) *countedConn {
	for range descriptors {
		isFull := l.open.Load()+descriptors > int64(l.limits.Connections)
		if isFull && !l.connections.Shed() {
			_ = tcp.Close() // Every connection is being served, which the handlers' own bounds should prevent.
			return nil
		}
	}
	l.open.Add(descriptors)
	client, _ := l.clientAt(from.String())
	conn := &countedConn{Conn: socket.New(tcp), listener: l, descriptors: descriptors}
	conn.origin = conn.Conn
	conn.LimitUnsent(maxUnsentBytes)
	l.join(conn, client, func() { _ = conn.release() })
	conn.Charge(client, func() { _ = conn.Close() })
	return conn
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
	tally
	listener *limitedListener
	// origin is the connection without a load balancer's header.
	origin      source
	descriptors int64
	released    atomic.Bool
}

// source has a client's bytes, and its address.
type source interface {
	io.Reader
	RemoteAddr() net.Addr
}

// belongTo makes a load balancer's connection count against the client that it has named.
func (c *countedConn) belongTo(address net.Addr) {
	client, _ := c.listener.clientAt(address.String())
	c.place.Reassign(client)
	c.Charge(client, func() { _ = c.Close() })
	if c.released.Load() {
		_ = c.Conn.Close() // It was shed meanwhile, and the new charge must end too.
	}
}

func (c *countedConn) RemoteAddr() net.Addr { return c.origin.RemoteAddr() }

func (c *countedConn) Read(p []byte) (int, error) {
	c.noteBuffer(len(p))
	n, err := c.origin.Read(p)
	c.countRead(n)
	return n, err
}

// Write goes piece by piece, so that a slow client's progress counts as it is made.
func (c *countedConn) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, maxUnsentBytes/2) {
		n, err := c.Conn.Write(piece)
		c.place.Moved(n)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// WriteNow sends a [Screen]'s refusal, which ends a request that the server has not seen.
func (c *countedConn) WriteNow(text []byte) bool {
	c.place.Moved(len(text))
	c.setHeadBytes(0)
	return c.Conn.WriteNow(text)
}

func (c *countedConn) Close() error {
	c.place.Leave()
	return c.release()
}

func (c *countedConn) release() error {
	if c.released.Swap(true) {
		return nil
	}
	c.listener.open.Add(-c.descriptors)
	return c.Conn.Close()
}
