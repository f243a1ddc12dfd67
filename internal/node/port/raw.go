package port

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/mholt/acmez/v3"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/stream"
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
	// MayWant, if set, also holds for a name that cannot be placed yet. Unless its client speaks HTTP, it is reset,
	// since it would take the server's error and clean end for an app's.
	MayWant func(host string) bool
	// Serve takes over such a connection, on a goroutine of its own.
	Serve            func(conn *tls.Conn, host string)
	HandshakeTimeout time.Duration
	// PassesOn, if set, is asked first, and must not block either. PassOn then takes over before the handshake.
	PassesOn func(host string) bool
	PassOn   func(conn stream.Conn, host string, client netip.AddrPort)
}

// Divert does the TLS handshakes of a listener's connections. The listener that it returns has those that
// are not diverted, even if the handshake has failed, since the server explains that to a client without TLS.
func Divert(listener net.Listener, config *tls.Config, to Diversion) *Diverter {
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
	l := &Diverter{Listener: listener, queue: newQueue(), config: shared, to: to}
	go func() {
		for l.ctx.Err() == nil {
			if conn, err := listener.Accept(); err != nil {
				l.offer(nil, err) // The server decides whether to go on, and paces that.
			} else {
				go l.sort(conn)
			}
		}
	}()
	return l
}

// Diverter is the listener that [Divert] makes.
type Diverter struct {
	net.Listener
	*queue
	config   *tls.Config
	to       Diversion
	loopback loopback
}

func (l *Diverter) sort(conn net.Conn) {
	// This waits for a load balancer's header, under a deadline of its own.
	conn.RemoteAddr()
	_ = conn.SetDeadline(time.Now().Add(l.to.HandshakeTimeout)) // fails only if the handshake will
	if l.to.PassesOn != nil {
		host := peekHost(unwrap(conn))
		if host != "" && l.to.PassesOn(host) {
			l.passOn(unwrap(conn), host)
			return
		}
	}
	l.shakeHands(conn)
}

func (l *Diverter) shakeHands(raw net.Conn) {
	conn, to := tls.Server(raw, l.config), l.to
	err := conn.HandshakeContext(l.ctx)
	state := conn.ConnectionState()
	isChallenge := state.NegotiatedProtocol == acmez.ACMETLS1Protocol
	switch {
	case err != nil || isChallenge:
		l.offer(conn, nil)
	case to.Wants(state.ServerName):
		_ = conn.SetDeadline(time.Time{}) // fails only if the next read will
		to.Serve(conn, state.ServerName)
	case state.NegotiatedProtocol == "" && to.MayWant != nil && to.MayWant(state.ServerName):
		l.offerIfHTTP(conn)
	default:
		l.offer(conn, nil)
	}
}

// Accept implements [net.Listener].
func (l *Diverter) Accept() (net.Conn, error) { return l.take() }

// Close implements [net.Listener].
func (l *Diverter) Close() error {
	l.end()
	return errors.Join(l.Listener.Close(), l.loopback.close())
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
