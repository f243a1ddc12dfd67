package load

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
)

const (
	dialTimeout  = 3 * time.Second
	idleTimeout  = 30 * time.Second
	maxIdleConns = 2048
)

// A pool is an HTTP/1.1 client of one address. It stands in for net/http's, which would
// resend some requests unrecorded, and would pass each through two more goroutines,
// whose waking would count as the service's wait.
type pool struct {
	url  string
	dial func(ctx context.Context, addr string) (net.Conn, error)

	mu   sync.Mutex
	idle []*conn // the most recently used last
}

// stream is a connection that can tell whether anything has arrived on it.
type stream interface {
	net.Conn
	Silent() bool
}

func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	tcp, err := (&net.Dialer{Timeout: dialTimeout, KeepAlive: -1}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return socket.New(tcp.(*net.TCPConn)), nil
}

type conn struct {
	net.Conn
	socket    stream
	answers   *bufio.Reader
	request   []byte
	idleSince time.Time
}

// A message is a request as it is sent.
type message struct {
	method, path, host string
	header             http.Header
	body               []byte
}

// exchange sends m once. It gives up at the deadline, or when ctx ends.
func (p *pool) exchange(ctx context.Context, m message, deadline time.Time) (*http.Response, []byte, error) {
	c, err := p.get(ctx, m.host, deadline)
	if err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = c.socket.Close() })
	resp, body, err := c.exchange(m, deadline)
	if !stop() && err != nil {
		err = context.Cause(ctx)
	}
	if err == nil && ctx.Err() == nil && !resp.Close && len(body) < maxAnswerBytes {
		p.put(c)
	} else {
		_ = c.socket.Close()
	}
	return resp, body, err
}

func (c *conn) exchange(m message, deadline time.Time) (*http.Response, []byte, error) {
	c.request = m.appendTo(c.request[:0])
	if err := c.SetDeadline(deadline); err != nil {
		return nil, nil, err
	}
	if _, err := c.Write(c.request); err != nil {
		return nil, nil, err
	}
	resp, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return nil, nil, err
	}
	if resp.ContentLength < 0 || resp.ContentLength > maxAnswerBytes {
		body, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswerBytes))
		return resp, body, err
	}
	body := make([]byte, resp.ContentLength)
	_, err = io.ReadFull(resp.Body, body)
	return resp, body, err
}

func (m message) appendTo(text []byte) []byte {
	text = fmt.Appendf(text, "%s %s HTTP/1.1\r\nHost: %s\r\n", m.method, m.path, m.host)
	if m.body != nil {
		text = fmt.Appendf(text, "Content-Length: %d\r\n", len(m.body))
	}
	for name, values := range m.header {
		for _, value := range values {
			text = fmt.Appendf(text, "%s: %s\r\n", name, value)
		}
	}
	return append(append(text, "\r\n"...), m.body...)
}

func (p *pool) get(ctx context.Context, host string, deadline time.Time) (*conn, error) {
	for c := p.take(); c != nil; c = p.take() {
		if time.Since(c.idleSince) < idleTimeout && c.socket.Silent() {
			return c, nil
		}
		_ = c.socket.Close()
	}
	address, err := url.Parse(p.url)
	if err != nil {
		return nil, err
	}
	port := address.Port()
	if port == "" {
		port = address.Scheme
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	dialled, err := p.dial(ctx, net.JoinHostPort(address.Hostname(), port))
	if err != nil {
		return nil, err
	}
	c := &conn{socket: dialled.(stream)}
	c.Conn = c.socket
	if address.Scheme == "https" {
		c.Conn = tls.Client(c.socket, &tls.Config{ServerName: host})
	}
	c.answers = bufio.NewReader(c.Conn)
	return c, nil
}

func (p *pool) take() (c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		c, p.idle = p.idle[last], p.idle[:last]
	}
	return c
}

func (p *pool) put(c *conn) {
	c.idleSince = time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, c)
	if len(p.idle) > maxIdleConns || c.idleSince.Sub(p.idle[0].idleSince) > idleTimeout {
		_ = p.idle[0].socket.Close()
		p.idle = p.idle[1:]
	}
}

func (p *pool) closeIdle() {
	for c := p.take(); c != nil; c = p.take() {
		_ = c.socket.Close()
	}
}
