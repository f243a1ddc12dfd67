package app

import (
	"bufio"
	"context"
	"net"
	"slices"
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

func (c *client) get(sender string, timeout time.Duration) (*conn, error) {
	for cn := c.takeIdle(sender); cn != nil; cn = c.takeIdle(sender) {
		if cn.isFresh() {
			return cn, nil
		}
		c.closeUnused(cn)
	}
	cn := &conn{sender: sender}
	if served := c.watchNew(); served != nil {
		cn.served.Store(&served)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	raw, err := c.dial(ctx)
	if err != nil {
		cn.noteServed()
		return nil, err
	}
	if tcp, ok := raw.(*net.TCPConn); ok {
		raw = socket.New(tcp)
	}
	if sender != "" {
		c.lending.open.Add(1)
		cn.lent.Store(&c.lending)
	}
	cn.socket, cn.idleSince = raw, time.Now()
	cn.r, cn.w = readers.Get().(*bufio.Reader), writers.Get().(*bufio.Writer)
	cn.r.Reset(&cn.limit) // which drops all that the last connection left in it
	cn.w.Reset(&cn.timeLimit)
	return cn, nil
}

// Without keep_alive most requests have a connection of their own, whose buffers would be much of their garbage.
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

// closeUnused closes a connection that was idle, and notes whether the app has written to it since.
func (c *client) closeUnused(cn *conn) {
	if tcp, ok := cn.socket.(*socket.Conn); ok && cn.sender != "" && !tcp.Silent() {
		if n, _ := tcp.Read(make([]byte, 1)); n > 0 {
			c.lending.isUnfit.Store(true)
		}
	}
	_ = cn.Close()
}

func (c *client) takeIdle(sender string) *conn {
	if !c.keepAlive && sender == "" {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, cn := range slices.Backward(c.idle) {
		if cn.sender == sender {
			c.idle = slices.Delete(c.idle, i, i+1)
			return cn
		}
	}
	return nil
}

func (c *client) put(cn *conn) {
	if !c.keepAlive && cn.sender == "" {
		cn.retire()
		return
	}
	if cn.sender != "" {
		cn.acknowledge() // Any stray bytes that Nagle's algorithm holds back then come before the next look.
	}
	cn.noteServed()
	cn.idleSince, cn.isUsed = time.Now(), true
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || len(c.idle) >= maxIdleConns || !c.keepAlive && !c.lending.isOn() {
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
		c.closeUnused(c.idle[0])
		c.idle = c.idle[1:]
	}
	c.sweeping = len(c.idle) > 0
	if c.sweeping {
		time.AfterFunc(maxIdle, c.sweep)
	}
}

func (c *client) closeIdle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cn := range c.idle {
		_ = cn.Close()
	}
	c.idle = nil
}

func (c *client) close() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	c.closeIdle()
}
