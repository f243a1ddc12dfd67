package geodns

import (
	"net"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
)

const maxTCPClients = 256

// sheddingListener always has room for a new connection: it closes the one that a [fair.Crowd] chooses.
type sheddingListener struct {
	net.Listener
	open fair.Crowd
}

func (l *sheddingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.open.ShedOver(maxTCPClients - 1)
	return placedConn{conn, l.open.Join(exchange.ClientAt(conn.RemoteAddr().String()), func() { _ = conn.Close() })}, nil
}

type placedConn struct {
	net.Conn
	place *fair.Place
}

func (c placedConn) Close() error {
	c.place.Leave()
	return c.Conn.Close()
}
