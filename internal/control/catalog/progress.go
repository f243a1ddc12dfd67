package catalog

import (
	"net"
	"sync/atomic"
)

// leastProgressBytes is more than a member sends in one probe's time, unless it is sending records.
const leastProgressBytes = 4 << 10

// countingConn adds up the bytes that arrive.
type countingConn struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.receivedBytes.Add(int64(n))
	return n, err
}
