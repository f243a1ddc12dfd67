package port

import (
	"crypto/tls"
	"regexp"
	"time"

	"github.com/driftwell/driftwell/internal/stream"
)

const (
	// requestLineWait is how long a client that may be waiting for an app to speak is kept from its reset.
	requestLineWait  = 2 * time.Second
	requestLineBytes = 4 << 10
)

var requestLine = regexp.MustCompile(`^[A-Z]+ \S+ HTTP/1\.[01]\r?\n`)

// offerIfHTTP resets a connection unless it begins with a request. Load balancers often offer no protocol, and check a
// node's health under a name that is no service's.
func (l *Diverter) offerIfHTTP(conn *tls.Conn) {
	_ = conn.SetReadDeadline(time.Now().Add(requestLineWait)) // fails only if the read will
	first := make([]byte, requestLineBytes)
	n, _ := conn.Read(first) // An error comes again with the next read.
	if !requestLine.Match(first[:n]) {
		_ = stream.Socket(conn).Close() // which resets it
		return
	}
	l.offer(&begunConn{conn, first[:n]}, nil)
}

// begunConn gives back what has already been read from it.
type begunConn struct {
	*tls.Conn
	unread []byte
}

func (c *begunConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		c.unread = nil
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}
