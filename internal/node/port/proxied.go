package port

import (
	"bufio"
	"bytes"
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
	// mayBeLate is set while a raw connection that has outlasted the wait for a header has still sent nothing.
	mayBeLate bool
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
	if p.isRaw {
		if _, err := p.rest.Peek(1); err != nil {
			p.mayBeLate = errors.Is(err, os.ErrDeadlineExceeded)
			if !p.mayBeLate {
				p.err = err
			}
			return
		}
	}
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
	p.begun.Do(p.begin)
	if p.err != nil {
		return 0, p.err
	}
	if p.mayBeLate {
		if err := p.skipLateHeader(); err != nil {
			return 0, err
		}
	}
	return p.rest.Read(b)
}

// skipLateHeader drops a header that has come too late to name the client. It judges by the first bytes that arrive
// together, as a header's do, since to wait for more would hang a client whose short message begins like one.
func (p *proxied) skipLateHeader() error {
	if _, err := p.rest.Peek(1); err != nil {
		return err
	}
	p.mayBeLate = false
	first, _ := p.rest.Peek(p.rest.Buffered()) // which cannot fail
	if bytes.HasPrefix(first, []byte("PROXY ")) || bytes.HasPrefix(first, proxyproto.SIGV2) {
		if _, err := proxyproto.Read(p.rest); err != nil {
			p.err = &net.OpError{Op: "read", Net: "tcp", Addr: p.client, Err: err}
		}
	}
	return p.err
}
