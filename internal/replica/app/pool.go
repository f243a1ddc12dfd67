package app

import (
	"bufio"
	"context"
	"net"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
)

const (
	// maxIdle is far below any server's keep-alive timeout. A write that crossed
	// the app's closing of an idle connection would be left in doubt.
	maxIdle      = 500 * time.Millisecond
	maxIdleConns = 256
	// A connection is looked at again if its write has waited for recheckAfter since it was taken.
	recheckAfter = time.Millisecond
)

func (c *client) get(timeout time.Duration) (*conn, error) {
	for cn := c.takeIdle(); cn != nil; cn = c.takeIdle() {
		if cn.isFresh() {
			return cn, nil
		}
		_ = cn.Close()
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	raw, err := c.dial(ctx)
	if err != nil {
		return nil, err
	}
	if tcp, ok := raw.(*net.TCPConn); ok {
		raw = socket.New(tcp)
	}
	cn := &conn{socket: raw, idleSince: time.Now()}
	cn.r, cn.w = readers.Get().(*bufio.Reader), writers.Get().(*bufio.Writer)
	cn.r.Reset(&cn.limit) // which drops all that the last connection left in it
	cn.w.Reset(&cn.timeLimit)
	return cn, nil
}

// Without keep_alive each request has a connection of its own, whose buffers would be much of its garbage.
var (
	readers = sync.Pool{New: func() any { return bufio.NewReader(nil) }}
	writers = sync.Pool{New: func() any { return bufio.NewWriter(nil) }}
)

// retire closes a connection whose exchange is over, so that no stream or upload refers to its buffers.
func (cn *conn) retire() {
	_ = cn.Close()
	readers.Put(cn.r)
	writers.Put(cn.w)
	cn.r, cn.w = nil, nil
}

// isFresh reports whether the app has neither written to an idle connection nor closed it, and is not about to.
func (cn *conn) isFresh() bool {
	tcp, ok := cn.socket.(*socket.Conn)
	return ok && time.Since(cn.idleSince) < maxIdle && tcp.Silent()
}

func (cn *conn) acknowledge() {
	if tcp, ok := cn.socket.(*socket.Conn); ok {
		tcp.Acknowledge()
	}
}

func (c *client) takeIdle() *conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.idle) == 0 {
		return nil
	}
	cn := c.idle[len(c.idle)-1]
	c.idle = c.idle[:len(c.idle)-1]
	return cn
}

// put keeps a connection only if the spec vouches for the server. Nothing in two requests shows that they are one
// client's: see journal/one-clients-connection.md.
func (c *client) put(cn *conn) {
	if !c.keepAlive {
		cn.retire()
		return
	}
	cn.idleSince, cn.isUsed = time.Now(), true
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || len(c.idle) >= maxIdleConns {
		_ = cn.Close()
		return
	}
	c.idle = append(c.idle, cn)
	if !c.sweeping {
		c.sweeping = true
		time.AfterFunc(maxIdle, c.sweep)
	}
}

// sweep closes the connections that will not be used again, each of which may
// be tying up one of the app's workers.
func (c *client) sweep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.idle) > 0 && time.Since(c.idle[0].idleSince) >= maxIdle {
		_ = c.idle[0].Close()
		c.idle = c.idle[1:]
	}
	c.sweeping = len(c.idle) > 0
	if c.sweeping {
		time.AfterFunc(maxIdle, c.sweep)
	}
}

func (c *client) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cn := range c.idle {
		_ = cn.Close()
	}
	c.idle, c.closed = nil, true
}
