package app

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// patientConn is a connection whose deadline does not count the time for which
// the app's writes were held back. That is Driftwell's doing, and no sign that the app hangs.
type patientConn struct {
	net.Conn
	heldFor func() time.Duration

	mu       sync.Mutex
	deadline time.Time
	excused  time.Duration // of heldFor, what the deadline already allows for
}

func (c *patientConn) SetDeadline(deadline time.Time) error {
	return c.set(deadline, c.Conn.SetDeadline)
}

func (c *patientConn) SetReadDeadline(deadline time.Time) error {
	return c.set(deadline, c.Conn.SetReadDeadline)
}

func (c *patientConn) set(deadline time.Time, apply func(time.Time) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline, c.excused = deadline, c.heldFor()
	return apply(deadline)
}

// extended reports whether err was a timeout that has now been put off.
func (c *patientConn) extended(err error, apply func(time.Time) error) bool {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	held := c.heldFor()
	c.deadline, c.excused = c.deadline.Add(held-c.excused), held
	return time.Now().Before(c.deadline) && apply(c.deadline) == nil
}

func (c *patientConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); !c.extended(err, c.Conn.SetReadDeadline) {
			return n, err
		}
	}
}

func (c *patientConn) Write(p []byte) (written int, err error) {
	for {
		n, err := c.Conn.Write(p[written:])
		if written += n; !c.extended(err, c.SetWriteDeadline) {
			return written, err
		}
	}
}
