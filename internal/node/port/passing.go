package port

// A TLS connection can be passed from one node's port to another's, still encrypted. The first node reads only the
// ClientHello. The second serves the connection over a loopback socket, so that its bounds, its deadlines and the
// ways in which it can end are those of any other.

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/mholt/acmez/v3"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/stream"
)

const (
	// maxHelloBytes is twice the longest ClientHello that TLS takes, for the headers of its records.
	maxHelloBytes = 128 << 10
	// linkPlaces is what the link between the two nodes may hold at each of them.
	linkPlaces = stream.WindowBytes / fair.PlaceBytes
	// passedDescriptors are the two ends of a loopback connection.
	passedDescriptors = 2
	// lingerTimeout is how long a client may keep its side open after the HTTP server has closed.
	lingerTimeout = 10 * time.Second
	pairTimeout   = time.Second
)

var (
	errPeeked = errors.New("only the ClientHello is wanted")
	errFull   = errors.New("the port has no room for another connection")
)

// peekHost returns the name that a client asks for, and leaves its bytes to be read again.
// A challenge by an ACME authority has none, since any node answers that.
func peekHost(conn *countedConn) (host string) {
	var read bytes.Buffer
	config := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedProtos, acmez.ACMETLS1Protocol) {
			host = hello.ServerName
		}
		return nil, errPeeked
	}}
	from := io.TeeReader(io.LimitReader(conn, maxHelloBytes), &read)
	_ = tls.Server(mutedConn{conn, from}, config).Handshake() //nolint:noctx // The real handshake meets any fault again.
	conn.origin = &rewound{source: conn.origin, unread: read.Bytes()}
	conn.setHeadBytes(0)
	return host
}

// mutedConn keeps TLS's alerts from the client.
type mutedConn struct {
	net.Conn
	from io.Reader
}

func (c mutedConn) Read(p []byte) (int, error) { return c.from.Read(p) }
func (mutedConn) Write(p []byte) (int, error)  { return len(p), nil }

// rewound gives some bytes before the rest of a source.
type rewound struct {
	source
	unread []byte
}

func (r *rewound) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		return r.source.Read(p)
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	if len(r.unread) == 0 {
		r.unread = nil
	}
	return n, nil
}

// passOn gives a connection away, with all that its client has sent.
func (l *Diverter) passOn(conn *countedConn, host string) {
	_ = conn.SetDeadline(time.Time{}) // fails only if the next read will
	BeginRaw(conn)
	conn.addLink()
	end := stream.Socket(conn)
	if !l.to.Wants(host) {
		end = lingering{end, conn}
	}
	client, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // It is TCP's.
	l.to.PassOn(end, host, client)
}

// lingering is a client that cannot hold a link for long after its server has gone.
type lingering struct {
	stream.Conn
	socket net.Conn
}

func (c lingering) Unwrap() stream.Conn { return c.Conn }

func (c lingering) CloseWrite() error {
	return errors.Join(c.Conn.CloseWrite(), c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)))
}

// Admit takes a connection that another node has passed on, and returns the end for the client's bytes.
func (l *Diverter) Admit(client netip.AddrPort) (stream.Conn, error) {
	near, far, err := l.loopback.pair()
	if err != nil {
		return nil, err
	}
	conn := l.Listener.(*limitedListener).admit(far, net.TCPAddrFromAddrPort(client), passedDescriptors)
	if conn == nil {
		return nil, errors.Join(errFull, near.Close())
	}
	conn.addLink()
	conn.origin = passed{conn.Conn, net.TCPAddrFromAddrPort(client)}
	_ = conn.SetDeadline(time.Now().Add(l.to.HandshakeTimeout)) // fails only if the handshake will
	go l.shakeHands(conn)
	_, _ = near.SetReadBuffer(stream.SocketBytes), near.SetWriteBuffer(stream.SocketBytes) // It is open.
	return stream.Socket(socket.New(near)), nil
}

// passed is the source of a connection that [Diverter.Admit] has made.
type passed struct {
	io.Reader
	client net.Addr
}

func (p passed) RemoteAddr() net.Addr { return p.client }

// loopback makes pairs of connected TCP sockets. Unix sockets cannot be reset. It listens from its first use.
type loopback struct {
	mu       sync.Mutex
	listener *net.TCPListener
	isClosed bool
}

func (l *loopback) pair() (near, far *net.TCPConn, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.isClosed:
		err = net.ErrClosed
	case l.listener == nil:
		l.listener, err = net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	}
	if err != nil {
		return nil, nil, err
	}
	dialled, err := net.DialTimeout("tcp", l.listener.Addr().String(), pairTimeout)
	if err != nil {
		return nil, nil, err
	}
	_ = l.listener.SetDeadline(time.Now().Add(pairTimeout)) // fails only if the next call will
	for {
		far, err = l.listener.AcceptTCP()
		if err != nil {
			return nil, nil, errors.Join(err, dialled.Close())
		}
		if far.RemoteAddr().String() == dialled.LocalAddr().String() {
			return dialled.(*net.TCPConn), far, nil
		}
		_ = far.Close() // Another process has found the port.
	}
}

func (l *loopback) close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	wasOpen := l.listener != nil && !l.isClosed
	l.isClosed = true
	if !wasOpen {
		return nil
	}
	return l.listener.Close()
}
