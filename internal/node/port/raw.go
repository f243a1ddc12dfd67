package port

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"time"

	"github.com/mholt/acmez/v3"

	"github.com/driftwell/driftwell/internal/exchange"
)

// rawPreambleWait is how long a load balancer's connection to a raw port may take to begin the PROXY protocol's header.
// After that it is taken to have none, since in many protocols the client waits for the server to speak.
const rawPreambleWait = time.Second

// Beside returns a listener whose connections count with those of one from [LimitClients].
func Beside(limited net.Listener, listener *net.TCPListener) net.Listener {
	return sideListener{listener, limited.(*limitedListener)}
}

type sideListener struct {
	*net.TCPListener
	main *limitedListener
}

func (l sideListener) Accept() (net.Conn, error) { return l.main.acceptFrom(l.TCPListener, true) }

// BeginRaw is for a connection from [Beside] or [Divert], on which silence is then no stall. It returns the client.
func BeginRaw(conn net.Conn) (client string) {
	counted := unwrap(conn)
	counted.active.Store(true)
	counted.setHeadBytes(0)
	counted.place.BeginStreaming()
	return exchange.ClientAt(counted.RemoteAddr().String())
}

// Diversion says which of a TLS port's connections are not for its HTTP server.
type Diversion struct {
	// Wants is asked about the name that a client has sent. It must not block.
	Wants func(host string) bool
	// Serve takes over such a connection, on a goroutine of its own.
	Serve            func(conn *tls.Conn, host string)
	HandshakeTimeout time.Duration
}

// Divert does the TLS handshakes of a listener's connections. The listener that it returns has those that
// are not diverted, even if the handshake has failed, since the server explains that to a client without TLS.
func Divert(listener net.Listener, config *tls.Config, to Diversion) net.Listener {
	shared := config.Clone()
	shared.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offered := hello.SupportedProtos
		if !to.Wants(hello.ServerName) || slices.Contains(offered, acmez.ACMETLS1Protocol) {
			return shared, nil
		}
		// Some clients insist that the server names a protocol. They list last the one that asks least of it.
		raw := config.Clone()
		raw.NextProtos = offered[max(len(offered)-1, 0):]
		return raw, nil
	}
	l := &divertingListener{Listener: listener, queue: newQueue()}
	go func() {
		for l.ctx.Err() == nil {
			if conn, err := listener.Accept(); err != nil {
				l.offer(nil, err) // The server decides whether to go on, and paces that.
			} else {
				go l.shakeHands(tls.Server(conn, shared), to)
			}
		}
	}()
	return l
}

type divertingListener struct {
	net.Listener
	*queue
}

func (l *divertingListener) shakeHands(conn *tls.Conn, to Diversion) {
	_ = conn.SetDeadline(time.Now().Add(to.HandshakeTimeout)) // fails only if the handshake will
	err := conn.HandshakeContext(l.ctx)
	state := conn.ConnectionState()
	isChallenge := state.NegotiatedProtocol == acmez.ACMETLS1Protocol
	if err != nil || isChallenge || !to.Wants(state.ServerName) {
		l.offer(conn, nil)
		return
	}
	_ = conn.SetDeadline(time.Time{}) // fails only if the next read will
	to.Serve(conn, state.ServerName)
}

func (l *divertingListener) Accept() (net.Conn, error) { return l.take() }

func (l *divertingListener) Close() error {
	l.end()
	return l.Listener.Close()
}

// queue hands connections to a server's calls of Accept.
type queue struct {
	ctx      context.Context
	end      context.CancelFunc
	arrivals chan arrival
}

type arrival struct {
	conn net.Conn
	err  error
}

func newQueue() *queue {
	q := &queue{arrivals: make(chan arrival)}
	q.ctx, q.end = context.WithCancel(context.Background())
	return q
}

// offer closes the connection, if there is one, should the queue end first.
func (q *queue) offer(conn net.Conn, err error) {
	select {
	case q.arrivals <- arrival{conn, err}:
	case <-q.ctx.Done():
		if conn != nil {
			_ = conn.Close()
		}
	}
}

func (q *queue) take() (net.Conn, error) {
	select {
	case next := <-q.arrivals:
		return next.conn, next.err
	case <-q.ctx.Done():
		return nil, net.ErrClosed
	}
}
