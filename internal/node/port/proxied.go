package port

import (
	"bufio"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/pires/go-proxyproto"
)

// preambleTimeout is how long a load balancer's new connection may stay silent.
const preambleTimeout = 30 * time.Second

// proxied is a load balancer's connection, which may begin with the PROXY protocol's header, of version 1 or 2.
type proxied struct {
	conn net.Conn
	// named is told the client's address, if there is a header that has one.
	named func(client net.Addr)
	// isRaw is set if the client may be waiting for the server to speak first.
	isRaw bool

	begun sync.Once
	// rest has what follows the header, and client is the address that the header names, or else the load balancer's.
	rest   *bufio.Reader
	client net.Addr
	err    error
}

// begin reads the header, if there is one. The server asks for the address before it sets any deadline of its own.
func (p *proxied) begin() {
	wait := preambleTimeout
	if p.isRaw {
		wait = rawPreambleWait
	}
	_ = p.conn.SetReadDeadline(time.Now().Add(wait)) // fails only if the read will
	defer func() { _ = p.conn.SetReadDeadline(time.Time{}) }()
	p.rest, p.client = bufio.NewReader(p.conn), p.conn.RemoteAddr()
	switch header, err := proxyproto.Read(p.rest); {
	case errors.Is(err, proxyproto.ErrNoProxyProtocol), p.isRaw && errors.Is(err, os.ErrDeadlineExceeded):
	case err != nil:
		p.err = &net.OpError{Op: "read", Net: "tcp", Addr: p.client, Err: err}
	case header.Command.IsProxy(): // The other command is for the load balancer's own health checks.
		if source, _, isTCP := header.TCPAddrs(); isTCP {
			p.client = source
			p.named(source)
		}
	}
}

// RemoteAddr waits for the header, so a listener must not call it.
func (p *proxied) RemoteAddr() net.Addr {
	p.begun.Do(p.begin)
	return p.client
}

func (p *proxied) Read(b []byte) (int, error) {
	if p.begun.Do(p.begin); p.err != nil {
		return 0, p.err
	}
	return p.rest.Read(b)
}
