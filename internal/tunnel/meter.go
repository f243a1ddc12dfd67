package tunnel

import (
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/stream"
)

// Meter is told of one connection's traffic, at the node where it enters the cluster. Its methods must not block.
type Meter interface {
	// Sent and Received count the bytes to and from the app.
	Sent(bytes int)
	Received(bytes int)
	// Turn is called when the app's bytes follow the client's. That is as near to a request as a tunnel can see.
	Turn()
}

// meteredConn is the end of a connection that leads to the app.
type meteredConn struct {
	stream.Conn
	meter       Meter
	clientSpoke atomic.Bool
}

func (c *meteredConn) Unwrap() stream.Conn { return c.Conn }

func (c *meteredConn) Write(p []byte) (int, error) {
	c.clientSpoke.Store(true)
	c.meter.Sent(len(p))
	return c.Conn.Write(p)
}

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.meter.Received(n)
	if n > 0 && c.clientSpoke.Swap(false) {
		c.meter.Turn()
	}
	return n, err
}
